package config

import (
	"context"
	"errors"

	"github.com/shoal-fs/shoal/internal/base/bucket"
)

// RestoringKey is the object with which a restore claims its target, until it has written the configuration.
const RestoringKey = "config/restoring"

// ProbePrefix begins the keys of the objects with which the bucket is tested. They mean nothing once the test is over.
const ProbePrefix = "config/probe-"

// ErrRestoring means that the bucket holds part of a file system, which neither a format nor a salvage may build on.
var ErrRestoring = errors.New("a restore to this bucket has not finished: wait for it, or repeat its `shoal restore`")

// checkNotRestoring is for a bucket that has no configuration.
func (s *Store) checkNotRestoring(ctx context.Context) error {
	page, _, err := s.List(ctx, RestoringKey, "")
	if err == nil && len(page) > 0 {
		return ErrRestoring
	}
	return err
}

// Put stores a small object, and repeats the PUT until it has an answer. After a lost reply that answer may be
// bucket.ErrCondition, although the object was stored.
func (s *Store) Put(ctx context.Context, key string, data []byte, only bucket.Condition) error {
	for try := 1; ; try++ {
		_, err := s.put(ctx, key, data, only)
		if err == nil || errors.Is(err, bucket.ErrCondition) && only != bucket.Always {
			return err
		}
		if err := s.pause(ctx, try, err); err != nil {
			return err
		}
	}
}
