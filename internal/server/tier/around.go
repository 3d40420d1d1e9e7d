package tier

import (
	"context"
	"sync/atomic"

	"github.com/shoal-fs/shoal/internal/base/bucket"
	"github.com/shoal-fs/shoal/internal/base/wire"
)

const (
	// A run's first miss brings the aligned group of blocks around it.
	groupBlocks = 16
	// missesToWhole bring all of a run. If they have not served a reader, blocks leave as fast as they come.
	missesToWhole = 2
	missedRuns    = 4096
)

// runMisses has the ids of runs that have lately cost a GET of data blocks. One may push another out.
type runMisses [missedRuns]atomic.Uint64

// again counts a miss, and reports whether it is a run's second.
func (m *runMisses) again(r *run) bool {
	slot := &m[r.ID%missedRuns]
	if slot.CompareAndSwap(r.ID, 0) {
		return true
	}
	slot.Store(r.ID)
	return false
}

// fetchAround tries to fill the gaps in blocks, which start with data block first, by a GET that also brings their
// neighbours: a group of them at a run's first miss, and all at its second. A run's misses take turns, since each may
// be served by the one before. It leaves gaps if there is no budget or those turns have not helped, and where there is damage.
func (l loader) fetchAround(ctx context.Context, r *run, x index, first int, blocks []block) error {
	turn, err := l.loading.awaitTurn(ctx, r.partID(fencesPart), missesToWhole)
	if turn == nil {
		return err
	}
	defer turn.end()
	from, to := l.fillNearby(r, x, first, blocks)
	if from == to {
		return nil
	}
	needed := x.offset(to) - x.offset(from)
	from, to = from/groupBlocks*groupBlocks, min((to+groupBlocks-1)/groupBlocks*groupBlocks, x.blocks())
	if l.misses.again(r) {
		from, to = 0, x.blocks()
	}
	part := bucket.Range{Offset: int64(x.offset(from)), Length: int64(x.offset(to) - x.offset(from))}
	widening := l.rooms.fetching[priorityOf(ctx)].widened
	if !widening.TryAcquire(part.Length) {
		return nil
	}
	defer widening.Release(part.Length)
	if !l.mayWiden(part.Length - int64(needed)) {
		return nil
	}
	turn.fetched = true
	err = l.get(ctx, r, part, func(body []byte) error {
		wide := make([]block, to-from)
		_ = l.loosely().takeBlocks(r, x, from, wide, body) // The caller fetches a damaged one again.
		for i := max(first, from); i < min(first+len(blocks), to); i++ {
			if b := wide[i-from]; blocks[i-first].stored == nil && b.stored != nil {
				blocks[i-first] = b
				l.remember(r, r.blockID(x.offset(i)), b)
			}
		}
		return nil
	})
	if wire.Is(err, wire.Corrupt) {
		return nil
	}
	return err
}
