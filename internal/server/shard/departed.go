package shard

import (
	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/server/namespace"
	"github.com/shoal-fs/shoal/internal/server/tier"
)

// freeDeparted frees the memory that shards have left behind, until the host ends.
func (h *Host) freeDeparted() {
	for clock.Sleep(h.ctx, tier.SweepEvery) == nil {
		h.Tier.Sweep()
		namespace.ForgetDecoded(func(id ident.Shard) bool { return h.serving[id].Load() != nil })
	}
}
