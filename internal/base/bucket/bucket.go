// Package bucket is Shoal's view of an object store.
package bucket

import (
	"context"
	"errors"
	"time"
)

// ETag names one state of an object.
type ETag string

// Range picks bytes of an object. The zero Range is the whole object.
type Range struct{ Offset, Length int64 }

// Object is one entry of a listing.
type Object struct {
	Key  string
	Size int64
	// Archived is set if its class is one from which it must be thawed before it can be read.
	Archived bool
	// Stored is when the store took it, by the store's clock, or zero if that does not say.
	Stored time.Time
}

// Errors that callers tell apart, beside each Refusal. After any other error a Put or Delete may have happened, or may still happen.
var (
	ErrNotFound  = errors.New("no such object")
	ErrCondition = errors.New("the object store refused the conditional write") // 412, or If-Match on no object
	// ErrConflict is a 409. The other write may yet fail, so it says nothing of the object.
	ErrConflict  = errors.New("the object store is busy with another conditional write to that key")
	ErrThrottled = errors.New("the object store asks us to slow down")
	ErrSlow      = errors.New("time ran out while the bytes were still moving")
	ErrShort     = errors.New("the object ends before the range does")
	ErrChecksum  = errors.New("the body does not match the object's checksum")
)

// KeptError is the failure of a Delete that has removed all its keys but these.
type KeptError struct {
	Keys  []string
	Cause error // for the first
}

func (e *KeptError) Error() string { return e.Cause.Error() }
func (e *KeptError) Unwrap() error { return e.Cause }

// MaxDeleteKeys is the most that one Delete takes.
const MaxDeleteKeys = 1000

// Bucket makes one request for each call, and never retries. Only the call's context limits how long a body may take.
type Bucket interface {
	// Put stores data with a checksum that the store verifies. It refuses an empty Condition.
	Put(ctx context.Context, key string, data []byte, only Condition) (ETag, error)
	// Get returns exactly the bytes of the range, or an error. With ErrChecksum it also returns the bytes that came, and their ETag.
	Get(ctx context.Context, key string, part Range) ([]byte, ETag, error)
	// Delete removes up to MaxDeleteKeys keys. It fails if any may remain; a missing key is no failure.
	Delete(ctx context.Context, keys []string) error
	// List returns, in order, the next page of keys under prefix that sort after the given key.
	List(ctx context.Context, prefix, after string) (page []Object, more bool, err error)
}
