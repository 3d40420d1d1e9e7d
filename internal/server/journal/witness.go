package journal

import (
	"slices"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/wire"
)

// Two disks that have gone back leave no trace on any server, but a client may have outlived them. Clients are told only of
// committed positions. So one that knows a position among those that the log has skipped, or is about to, has seen a record
// that is lost. The log then stores that in a mark and ends, and no takeover goes on from such a mark: only a salvage does.

// skipsKept is how many of its last skips a log remembers.
const skipsKept = 16

// allSkips returns the positions after which the log has skipped, and the one after which it must, if it ends at last.
func (l *Log) allSkips(last ident.Pos) []ident.Pos {
	if !l.mustSkip {
		return l.skips
	}
	return append(slices.Clone(l.skips[max(0, len(l.skips)+1-skipsKept):]), last)
}

// Hear takes a client's word that a position was committed. If that shows a loss it fails with wire.NotOwner, and the log ends.
// The caller must have checked that the client may write, since its word can stop the shard.
func (l *Log) Hear(committed ident.Pos) error {
	skips := l.skips
	if l.mustSkip {
		skips = l.allSkips(l.Last())
	}
	skippedOver := func(end ident.Pos) bool { return end < committed && committed < skipAfter(end).End }
	if !slices.ContainsFunc(skips, skippedOver) || !RuleHearClients.Kept() {
		return nil
	}
	refusal := wire.Errorf(wire.NotOwner, "shard %d has lost its position %d, which a client saw committed: run shoal salvage", l.id.Shard, committed)
	l.mu.Lock()
	defer l.mu.Unlock()
	// A log that has stopped passes its skips on, so the client's next try tells its successor.
	if l.lost == 0 && l.err == nil && !l.stopping {
		l.service.options.Log.Error("journal disks have gone back, and acknowledged changes are lost", "error", refusal)
		next := *l.latest
		next.Number, next.Lost, l.lost = next.Number+1, committed, committed
		l.replicate(&next)
		l.service.spawn(func() {
			_ = l.await(l.service.ctx, progress{Mark: next.Number}) // if that fails, the log has ended already
			l.fail(refusal)
		})
	}
	return refusal
}
