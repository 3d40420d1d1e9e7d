package simcluster

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shoal-fs/shoal/internal/base/bucket"
	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/proto/config"
)

// obstacle is a reason for a machine not to reach the bucket.
type obstacle uint8

const (
	paused obstacle = iota
	cut
	bucketCut
	configurationHidden // which lets all other keys through
	keysRefused         // which fails each request at once
	obstacles
)

// ErrSwallowed, from a proxy, leaves the request without an answer.
var ErrSwallowed = errors.New("swallowed")

// gate stands between a machine and the bucket.
type gate struct {
	mu      sync.Mutex
	blocked [obstacles]bool
	changed chan struct{} // closed when blocked does
	delay   atomic.Int64  // added to each request
	proxy   atomic.Pointer[func(bodyBytes int) error]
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
	step    func(StepKind)
}

func (b gatedBucket) pass(ctx context.Context, key string) error {
	for {
		b.gate.mu.Lock()
		blocked, changed := b.gate.blocked, b.gate.changed
		b.gate.mu.Unlock()
		blocked[configurationHidden] = blocked[configurationHidden] && key == config.Key
		if blocked[keysRefused] {
			return bucket.ErrDenied
		}
		if blocked == [obstacles]bool{} && b.process.Err() == nil {
			return nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

// request lets a request out through the gate, and its reply back in.
func (b gatedBucket) request(ctx context.Context, key string, bodyBytes int, send func() error) error {
	b.step(BucketRequest)
	if delay := time.Duration(b.gate.delay.Load()); delay > 0 {
		if err := clock.Sleep(ctx, delay); err != nil {
			return err
		}
	}
	if err := b.pass(ctx, key); err != nil {
		return err
	}
	if refuse := b.gate.proxy.Load(); refuse != nil {
		if err := (*refuse)(bodyBytes); errors.Is(err, ErrSwallowed) {
			<-ctx.Done()
			return context.Cause(ctx)
		} else if err != nil {
			return err
		}
	}
	outcome := send()
	b.step(BucketReply)
	return cmp.Or(b.pass(ctx, key), outcome)
}

func (b gatedBucket) Put(ctx context.Context, key string, data []byte, only bucket.Condition) (etag bucket.ETag, _ error) {
	err := b.request(ctx, key, len(data), func() (err error) {
		etag, err = b.Bucket.Put(ctx, key, data, only)
		return err
	})
	return etag, err
}

func (b gatedBucket) Get(ctx context.Context, key string, part bucket.Range) (data []byte, etag bucket.ETag, _ error) {
	err := b.request(ctx, key, 0, func() (err error) {
		data, etag, err = b.Bucket.Get(ctx, key, part)
		return err
	})
	return data, etag, err
}

func (b gatedBucket) Delete(ctx context.Context, keys []string) error {
	return b.request(ctx, "", 0, func() error { return b.Bucket.Delete(ctx, keys) })
}

func (b gatedBucket) List(ctx context.Context, prefix, after string) (page []bucket.Object, more bool, _ error) {
	err := b.request(ctx, prefix, 0, func() (err error) {
		page, more, err = b.Bucket.List(ctx, prefix, after)
		return err
	})
	return page, more, err
}
