package config

import (
	"context"
	"errors"
	"fmt"

	"github.com/shoal-fs/shoal/internal/base/bucket"
)

// A copy of a bucket has the same objects, and its address proves nothing either way. So two processes show that they
// share a bucket by a token: one stores an object under a number that nobody has used, and the other finds it at once.

// Token is such a number.
type Token uint64

func (t Token) key() string { return fmt.Sprintf("config/token-%016x", uint64(t)) }

// Deposit stores a token until withdraw is called. One that is left behind does no harm.
func (s *Store) Deposit(ctx context.Context, token Token) (withdraw func(context.Context), _ error) {
	if err := s.Put(ctx, token.key(), []byte("Shoal needs this object for a few seconds.\n"), bucket.Always); err != nil {
		return nil, err
	}
	return func(ctx context.Context) {
		ctx, cancel := context.WithTimeout(ctx, requestTimeout)
		defer cancel()
		_ = s.bucket.Delete(ctx, []string{token.key()})
	}, nil
}

// Holds reports whether the bucket has a token.
func (s *Store) Holds(ctx context.Context, token Token) (bool, error) {
	_, _, err := s.Get(ctx, token.key())
	if errors.Is(err, bucket.ErrNotFound) {
		return false, nil
	}
	return err == nil, err
}
