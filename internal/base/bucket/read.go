package bucket

import (
	"context"
	"errors"
	"fmt"

	"github.com/zeebo/xxh3"
)

const (
	// ReadsOfDamage is how often a body must fail its check before the object, and not the network, is blamed.
	ReadsOfDamage = 4
	// mostReads ends the reading of an object whose replies never agree.
	mostReads = 4 * ReadsOfDamage
)

// ErrDamaged means that the store has given the same unusable bytes again and again.
var ErrDamaged = errors.New("the object is damaged")

// Repeats tells damage in the bucket from damage on the way, for a reader who will act on it for good. Damage on the way
// may strike every reply, and may well strike the same bit twice.
type Repeats map[uint64]int

// Settled counts one reply that is not sound, and reports whether the same has come so often that the object must be so.
func (r Repeats) Settled(body []byte) bool {
	sum := xxh3.Hash(body)
	r[sum]++
	return r[sum] >= ReadsOfDamage
}

// Fetch gets a whole object. It fails with ErrNotFound only if a listing agrees, since a proxy can answer 404 by itself.
func Fetch(ctx context.Context, b Bucket, key string) ([]byte, ETag, error) {
	for range mostReads {
		body, etag, err := b.Get(ctx, key, Range{})
		if !errors.Is(err, ErrNotFound) {
			return body, etag, err
		}
		if page, _, failure := b.List(ctx, key, ""); failure != nil {
			return nil, "", failure
		} else if len(page) == 0 || page[0].Key != key {
			return nil, "", err
		}
	}
	return nil, "", fmt.Errorf("the store lists %s, but says that it has no such object: check any proxy in front of it", key)
}

// Read decodes a whole object, for a caller who may overwrite or give up something if the object is missing or damaged.
// No single reply proves either: ErrNotFound is that of Fetch, and ErrDamaged needs Repeats. With those errors,
// as with none, unchanged is the condition on which to replace what was found. With any other it is empty.
func Read[T any](ctx context.Context, b Bucket, key string, decode func([]byte) (T, error)) (_ T, unchanged Condition, _ error) {
	var none T
	seen := Repeats{}
	for range mostReads {
		body, etag, err := Fetch(ctx, b, key)
		if errors.Is(err, ErrNotFound) {
			return none, IfAbsent, err
		} else if err != nil && !errors.Is(err, ErrChecksum) {
			return none, "", err
		}
		value, err := decode(body)
		if err == nil {
			return value, IfMatch(etag), nil
		} else if seen.Settled(body) {
			return none, IfMatch(etag), fmt.Errorf("%s: %w: %w", key, ErrDamaged, err)
		}
	}
	return none, "", fmt.Errorf("each reply for %s is damaged in another way: check the network, and any proxy", key)
}

// IsUnusable reports whether Read has proved its object missing or damaged.
func IsUnusable(err error) bool { return errors.Is(err, ErrNotFound) || errors.Is(err, ErrDamaged) }
