package mount

import (
	"iter"
	"maps"
	"time"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/frontend/mount/fusedev"
)

const (
	// nodeBytes is about what the mount keeps for each inode that the kernel knows.
	nodeBytes = 1 << 10
	// pruneEvery leaves the kernel time to say what it has forgotten.
	pruneEvery = 20 * time.Millisecond
)

// prune asks the kernel to forget inodes while it knows too many. It would otherwise keep all that a walk has seen, until
// the machine ran short of memory. It forgets none that is in use. Absent names get a quarter as much room.
func (ns *names) prune(most int, past *pastNodes) {
	ns.gates.room.Store(int64(most) * nodeBytes / 4)
	for pause, before := pruneEvery, 0; clock.Sleep(ns.ctx, pause) == nil; {
		excess, known := ns.nodesBeyond(most, past)
		if pause = pruneEvery; known == before { // the mount is idle, or they are all in use
			pause = 10 * pruneEvery
		}
		if before = known; len(excess) == 0 {
			continue
		}
		if err := ns.askToForget(excess); err != nil && !fusedev.Gone(err) && ns.ctx.Err() == nil {
			ns.log.Warn("the mount may pass its --max-memory: only Linux 6.18 and later can be asked to forget files", "error", err)
			return
		}
	}
}

// nodesBeyond picks nodes at random if there are too many, so that an eighth of the room would be free without them.
// Those of snapshots count too, and give their share.
func (ns *names) nodesBeyond(most int, past *pastNodes) (excess []fusedev.NodeID, known int) {
	ns.mu.RLock()
	defer ns.mu.RUnlock()
	past.mu.Lock()
	defer past.mu.Unlock()
	if known = len(ns.nodes) + len(past.byID); known <= most {
		return nil, known
	}
	pickUpTo := func(count int, ids iter.Seq[fusedev.NodeID]) {
		for id := range ids {
			if len(excess) >= count {
				break
			}
			excess = append(excess, id)
		}
	}
	wanted := min(known-most+most/8, most)
	pickUpTo(wanted*len(past.byID)/known, maps.Keys(past.byID))
	pickUpTo(wanted, maps.Keys(ns.nodes))
	return excess, known
}
