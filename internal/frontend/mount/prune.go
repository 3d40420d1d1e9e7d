package mount

import (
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
// the machine ran short of memory. It forgets none that is in use.
func (ns *names) prune(most int) {
	for pause, before := pruneEvery, 0; clock.Sleep(ns.ctx, pause) == nil; {
		excess, known := ns.nodesBeyond(most)
		if pause = pruneEvery; known == before { // the mount is idle, or they are all in use
			pause = 10 * pruneEvery
		}
		if before = known; len(excess) == 0 {
			continue
		}
		if err := ns.conn.Prune(excess); err != nil && !fusedev.Gone(err) && ns.ctx.Err() == nil {
			ns.log.Warn("the mount may pass its --max-memory: only Linux 6.18 and later can be asked to forget files", "error", err)
			return
		}
	}
}

// nodesBeyond picks nodes at random if there are too many, so that an eighth of the room would be free without them.
func (ns *names) nodesBeyond(most int) (excess []fusedev.NodeID, known int) {
	ns.mu.RLock()
	defer ns.mu.RUnlock()
	if known = len(ns.nodes); known <= most {
		return nil, known
	}
	for id := range ns.nodes {
		if excess = append(excess, id); len(excess) >= min(known-most+most/8, most) {
			break
		}
	}
	return excess, known
}
