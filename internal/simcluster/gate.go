package simcluster

import (
	"context"
	"sync"

	"github.com/shoal-fs/shoal/internal/bucket"
)

// obstacle is a reason for a machine not to reach the bucket.
type obstacle uint8

const (
	paused obstacle = iota
	cut
)

// gate stands between a machine and the bucket.
type gate struct {
	mu      sync.Mutex
	blocked [cut + 1]bool
	changed chan struct{} // closed when blocked does
}

func newGate() *gate { return &gate{changed: make(chan struct{})} }

func (g *gate) set(why obstacle, blocked bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.blocked[why] = blocked
	close(g.changed)
	g.changed = make(chan struct{})
}

// gatedBucket is the bucket as one process reaches it.
type gatedBucket struct {
	bucket.Bucket
	gate    *gate
	process context.Context
}

func (b gatedBucket) pass(ctx context.Context) error {
	for {
		b.gate.mu.Lock()
		open, changed := !b.gate.blocked[paused] && !b.gate.blocked[cut], b.gate.changed
		b.gate.mu.Unlock()
		if open && b.process.Err() == nil {
			return nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

func (b gatedBucket) Put(ctx context.Context, key string, data []byte, only bucket.Condition) (bucket.ETag, error) {
	if err := b.pass(ctx); err != nil {
		return "", err
	}
	return b.Bucket.Put(ctx, key, data, only)
}

func (b gatedBucket) Get(ctx context.Context, key string, part bucket.Range) ([]byte, bucket.ETag, error) {
	if err := b.pass(ctx); err != nil {
		return nil, "", err
	}
	return b.Bucket.Get(ctx, key, part)
}

func (b gatedBucket) Delete(ctx context.Context, keys []string) error {
	if err := b.pass(ctx); err != nil {
		return err
	}
	return b.Bucket.Delete(ctx, keys)
}

func (b gatedBucket) List(ctx context.Context, prefix, after string) ([]bucket.Object, bool, error) {
	if err := b.pass(ctx); err != nil {
		return nil, false, err
	}
	return b.Bucket.List(ctx, prefix, after)
}
