package shard

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/config"
	"github.com/shoal-fs/shoal/internal/server/tier"
)

// shardsCopiedAtOnce keeps a link busy across the round trips of each.
const shardsCopiedAtOnce = 2

// homecoming is a staying node's part in a config.Shrink. It asks for the shards that it owned before the cluster grew, since
// its cache disk still has most of their metadata. While the shrink is prepared it copies what has changed since.
type homecoming struct {
	// Only Configure uses these.
	leftIn [ident.MaxShards]ident.Epoch // when the node last lost each shard
	began  ident.Epoch                  // of the shrink that it follows
	stop   context.CancelFunc           // ends the copying; may be nil

	mu     sync.Mutex // guards the rest
	former []ident.Shard
	toCopy *atomic.Int32 // nil if former is
}

// follow begins and ends the preparation. It does not block.
func (c *homecoming) follow(h *Host, cfg *config.Config) {
	if cfg.Shrink.Began == c.began && cfg.Shrink.Stage == config.Preparing {
		return
	} else if c.stop != nil {
		c.stop()
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if cfg.Shrink.Began == c.began {
		return
	}
	c.began, c.former, c.toCopy = cfg.Shrink.Began, nil, nil
	if self := cfg.NodeByBoot(h.Self); cfg.Shrink.Stage == config.NoShrink || self == nil || self.Leaving {
		return
	}
	lenders, toCopy := c.wanted(h, cfg), new(atomic.Int32)
	for _, l := range lenders {
		c.former = append(c.former, l.shard)
	}
	if c.toCopy = toCopy; cfg.Shrink.Stage != config.Preparing {
		return
	}
	toCopy.Store(int32(len(lenders)))
	ctx, stop := context.WithCancel(tier.WithBackgroundPriority(h.ctx))
	c.stop = stop
	h.goroutines.Go(func() {
		var copying errgroup.Group
		copying.SetLimit(shardsCopiedAtOnce)
		for _, l := range lenders {
			copying.Go(func() error {
				defer toCopy.Add(-1)
				return l.copyAhead(ctx)
			})
		}
		if err := copying.Wait(); err != nil && ctx.Err() == nil {
			h.Log.Debug("some metadata was not copied ahead of the shrink", "error", err)
		}
	})
}

// wanted returns the present owners of the shards that this node wants back, up to its share. Those that left last come first.
func (c *homecoming) wanted(h *Host, cfg *config.Config) (lenders []lender) {
	room := cfg.ShardsOfEach()
	for i := range cfg.Shards {
		newest := cfg.Shards[i].Newest()
		if newest == nil {
			continue
		}
		if owner := cfg.NodeByBoot(newest.Owner); newest.Owner == h.Self {
			room--
		} else if owner != nil && owner.Departing() && c.leftIn[i] != 0 {
			lenders = append(lenders, lender{h, ident.Shard(i), *owner})
		}
	}
	slices.SortStableFunc(lenders, func(a, b lender) int { return cmp.Compare(c.leftIn[b.shard], c.leftIn[a.shard]) })
	return lenders[:min(len(lenders), max(0, room))]
}

// copyAhead copies the shard's hot blocks, its indexes and its newest runs.
func (l lender) copyAhead(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, warmTimeout)
	defer cancel()
	manifest, err := l.copyHot(ctx)
	if err != nil {
		return err
	}
	return l.host.Tier.Warm(ctx, l.shard, manifest, l.host.runsAt(l.node.Addr, l.shard))
}

// Homecoming returns the shards that the node wants back in a shrink, and how many of them it has yet to prepare for.
func (h *Host) Homecoming() (former []ident.Shard, toCopy int) {
	c := &h.homecoming
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.toCopy == nil {
		return nil, 0
	}
	return c.former, int(c.toCopy.Load())
}
