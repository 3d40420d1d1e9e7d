package shard

import (
	"context"
	"sync"
	"time"

	"github.com/shoal-fs/shoal/internal/base/bucket"
	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/proto/chunk"
	"github.com/shoal-fs/shoal/internal/proto/config"
)

// fenceReadEvery bounds the reads of the configuration that all of a node's deleters make.
const fenceReadEvery = time.Second

// fenceLasts is for how long a read lets deletes set out. Neither a restore nor a salvage gets past a silent node sooner.
const fenceLasts = clock.LeaseTerm

// fenceReads lets the shards of a node share a read of the configuration that has yet to begin.
type fenceReads struct {
	mu      sync.Mutex
	next    *fenceRead
	allowed clock.Instant // when the next may begin
}

type fenceRead struct {
	done   chan struct{}
	config *config.Config
	err    error
}

// readFence returns the configuration from a read of the bucket that begins after the call.
func (h *Host) readFence(ctx context.Context) (*config.Config, error) {
	f := &h.fenceReads
	f.mu.Lock()
	read := f.next
	if read == nil {
		read = &fenceRead{done: make(chan struct{})}
		now := h.Clock.Now()
		wait := max(0, f.allowed.Sub(now))
		f.next, f.allowed = read, now.Add(wait+fenceReadEvery)
		h.goroutines.Go(func() {
			defer close(read.done)
			_ = clock.Sleep(h.ctx, wait) // the read meets the end of ctx again
			f.mu.Lock()
			f.next = nil
			f.mu.Unlock()
			read.config, read.err = h.ReadConfig(h.ctx)
		})
	}
	f.mu.Unlock()
	select {
	case <-read.done:
		return read.config, read.err
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
}

// deleteUnlessFenced follows a checkpoint that needs none of the objects. A salvage that fences after its read of the
// configuration finds that checkpoint. A backup may need them, so no request sets out on an old read.
func (o *owner) deleteUnlessFenced(objects []chunk.Object) error {
	deleting, giveUp := context.WithCancel(o.ctx)
	defer giveUp()
	var until clock.Instant
	check := func(ctx context.Context) error {
		if o.host.Clock.Now() < until {
			return nil
		}
		asked := o.host.Clock.Now()
		current, err := o.host.readFence(ctx)
		if err != nil {
			return err
		} else if current.CacheID != o.cacheID() || current.Shards[o.id].Salvage != 0 || current.Shards[o.id].Segment(o.epoch) == nil {
			giveUp()
		}
		until = asked.Add(fenceLasts)
		return deleting.Err()
	}
	err := check(deleting)
	if err == nil {
		err = o.host.Tier.Delete(context.WithValue(deleting, fenceKey{}, check), o.id, objects)
	}
	if deleting.Err() != nil && o.ctx.Err() == nil {
		return nil
	}
	return err
}

type fenceKey struct{}

// FenceDeletes returns the bucket for a Host's Tier, which may queue a delete for long, and repeats one without end.
func FenceDeletes(b bucket.Bucket) bucket.Bucket { return fencedBucket{b} }

type fencedBucket struct{ bucket.Bucket }

// Class is for bucket.ClassOf.
func (b fencedBucket) Class() bucket.Class { return bucket.ClassOf(b.Bucket) }

func (b fencedBucket) Delete(ctx context.Context, keys []string) error {
	if check, fenced := ctx.Value(fenceKey{}).(func(context.Context) error); fenced {
		if err := check(ctx); err != nil {
			return err
		}
	}
	return b.Bucket.Delete(ctx, keys)
}
