package fusedev

import (
	"cmp"
	"slices"
	"time"

	"github.com/shoal-fs/shoal/internal/clock"
	"github.com/shoal-fs/shoal/internal/mount/thread"
)

// Wait describes a request that is being handled.
type Wait struct {
	Op     Opcode
	Node   NodeID
	Caller thread.ID
	For    time.Duration
}

// Waiting returns the requests that have taken at least so long, oldest first. It leaves out waits for a lock.
func (c *Conn) Waiting(least time.Duration) (waits []Wait) {
	now := clock.System{}.Now()
	c.mu.Lock()
	defer c.mu.Unlock()
	for r := range c.requests {
		r.mu.Lock()
		if s := r.serving; s.unique != 0 && s.op != Setlkw && now.Sub(s.since) >= least {
			waits = append(waits, Wait{s.op, s.node, s.caller, now.Sub(s.since)})
		}
		r.mu.Unlock()
	}
	slices.SortFunc(waits, func(a, b Wait) int { return cmp.Compare(b.For, a.For) })
	return waits
}
