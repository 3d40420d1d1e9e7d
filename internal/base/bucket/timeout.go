package bucket

import (
	"context"
	"time"
)

// WithReadTimeout returns a bucket that gives each Get and each List so much time, for work that makes several in a row.
func WithReadTimeout(b Bucket, each time.Duration) Bucket { return timed{b, each} }

type timed struct {
	Bucket
	each time.Duration
}

func (b timed) Get(ctx context.Context, key string, part Range) ([]byte, ETag, error) {
	ctx, cancel := context.WithTimeout(ctx, b.each)
	defer cancel()
	return b.Bucket.Get(ctx, key, part)
}

func (b timed) List(ctx context.Context, prefix, after string) ([]Object, bool, error) {
	ctx, cancel := context.WithTimeout(ctx, b.each)
	defer cancel()
	return b.Bucket.List(ctx, prefix, after)
}
