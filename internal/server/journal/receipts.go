package journal

import (
	"sync/atomic"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/config"
	"github.com/shoal-fs/shoal/internal/server/volume"
)

// A restarted replica may have an old disk, which nothing on that disk can show. But if only its process has ended, the
// machine's memory can. Before a replica acknowledges anything, it notes that in a receipt, in memory that outlives the
// process. The next process vouches for a segment if its disk reaches the receipt.

// Receipts is the memory for one volume's receipts. It is zero at first, must be lost with the machine's memory, and must
// never be put back to an earlier state. One process uses it at a time. A segment for which it has no room gets no receipt.
type Receipts [3 * ident.MaxShards]receipt

// receipt says how much of an open segment one boot has acknowledged. A process may die between any two stores, so epoch,
// which is zero while the receipt is free, is set last.
type receipt struct {
	epoch, shard, boot atomic.Uint64
	pos, mark          atomic.Uint64 // only rise
}

func (r *receipt) segment() config.SegmentID {
	return config.SegmentID{Shard: ident.Shard(r.shard.Load()), Epoch: ident.Epoch(r.epoch.Load())}
}

// note comes before an acknowledgment of synced.
func (r *receipt) note(synced progress) {
	r.pos.Store(max(r.pos.Load(), uint64(synced.Pos)))
	r.mark.Store(max(r.mark.Load(), synced.Mark))
}

// configureReceipts gives each open segment the receipt of the boot that it was declared with, and frees the others. A new
// receipt is for this boot alone, and only if it has yet to acknowledge anything. The caller holds mu.
func (s *Service) configureReceipts(added []*replica) {
	if s.options.Receipts == nil {
		return
	}
	var free []*receipt
	for i := range s.options.Receipts {
		kept := &s.options.Receipts[i]
		if kept.epoch.Load() != 0 {
			r := s.replicas[kept.segment()]
			if r != nil && !r.segment.Closed && uint64(r.declared.Boot) == kept.boot.Load() {
				r.receipt = kept
				continue
			}
			if r != nil && r.receipt == kept {
				r.receipt = nil
			}
			kept.epoch.Store(0)
		}
		if len(free) < len(added) {
			free = append(free, kept)
		}
	}
	for _, r := range added {
		if len(free) > 0 && !s.restarted(r) && !r.segment.Closed {
			r.receipt, free = free[0], free[1:]
			r.receipt.pos.Store(0)
			r.receipt.mark.Store(0)
			r.receipt.boot.Store(uint64(s.options.Self))
			r.receipt.shard.Store(uint64(r.id.Shard))
			r.receipt.epoch.Store(uint64(r.id.Epoch))
		}
	}
}

// acknowledged returns what the replica is known to have acknowledged, which is nothing if it has no receipt.
func (r *replica) acknowledged() progress {
	if r.receipt == nil {
		return progress{}
	}
	return progress{ident.Pos(r.receipt.pos.Load()), r.receipt.mark.Load()}
}

// reachesReceipt reports whether the replica's disk is shown to have all that it has acknowledged. The caller holds mu.
func (s *Service) reachesReceipt(r *replica, has volume.State) bool {
	if r.receipt == nil {
		return false
	}
	return r.acknowledged().reachedBy(has) && !s.volume.MayHaveLost(r.stream()) || !RuleReachReceipts.Kept()
}
