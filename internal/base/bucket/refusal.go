package bucket

import "errors"

// Refusal is an answer that a store will give again until somebody mends its cause. Its words name the cause and the cure.
// A command ends on one that persists. A node keeps its data, and waits for the cure.
type Refusal string

func (r Refusal) Error() string { return string(r) }

// These are the refusals that have a name.
const (
	ErrDenied    Refusal = "the store refuses the keys: check them and the bucket's policy"
	ErrArchived  Refusal = "the object is archived: restore it, and keep lifecycle rules from archiving this bucket's objects"
	ErrTooLarge  Refusal = "the store, or a proxy before it, refuses a body of this size: raise its limit"
	ErrClass     Refusal = "the store lacks the storage class: give another --storage-class, or none"
	ErrFull      Refusal = "the store is full, or the bucket has reached its quota: make room there, or raise the quota"
	ErrUnordered Refusal = "the store does not list its keys in order, which Shoal needs for its safety: use another store"
)

// FaultError is any other failure with which the store has answered. A repeat may change it, but some stores have no other way
// to say that they are full.
type FaultError struct{ Answer error }

func (e FaultError) Error() string { return e.Answer.Error() }
func (e FaultError) Unwrap() error { return e.Answer }

// IsRefusal reports whether err has a Refusal.
func IsRefusal(err error) bool {
	_, refused := errors.AsType[Refusal](err)
	return refused
}
