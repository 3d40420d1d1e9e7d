package watermark

import (
	"context"
	"errors"
	"time"

	"github.com/shoal-fs/shoal/internal/base/bucket"
	"github.com/shoal-fs/shoal/internal/base/retry"
)

const firstPause, longestPause = 50 * time.Millisecond, 400 * time.Millisecond

// patient repeats each throttled read or write until its context ends. Work that began again instead would need all its
// requests to pass in a row, and a busy store may never allow that.
type patient struct{ bucket.Bucket }

func untilTaken(ctx context.Context, request func() error) error {
	backoff := retry.Backoff{First: firstPause, Longest: longestPause}
	for {
		if err := request(); !errors.Is(err, bucket.ErrThrottled) || backoff.Wait(ctx) != nil {
			return err
		}
	}
}

func (b patient) Get(ctx context.Context, key string, part bucket.Range) (data []byte, etag bucket.ETag, _ error) {
	err := untilTaken(ctx, func() (err error) {
		data, etag, err = b.Bucket.Get(ctx, key, part)
		return err
	})
	return data, etag, err
}

func (b patient) List(ctx context.Context, prefix, after string) (page []bucket.Object, more bool, _ error) {
	err := untilTaken(ctx, func() (err error) {
		page, more, err = b.Bucket.List(ctx, prefix, after)
		return err
	})
	return page, more, err
}

func (b patient) Put(ctx context.Context, key string, data []byte, only bucket.Condition) (etag bucket.ETag, _ error) {
	err := untilTaken(ctx, func() (err error) {
		etag, err = b.Bucket.Put(ctx, key, data, only)
		return err
	})
	return etag, err
}
