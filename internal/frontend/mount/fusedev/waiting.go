package fusedev

import (
	"cmp"
	"slices"
	"time"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/frontend/mount/thread"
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
	for _, s := range c.find(func(s *serving) bool { return s.op != Setlkw && now.Sub(s.since) >= least }) {
		waits = append(waits, Wait{s.op, s.node, s.caller, now.Sub(s.since)})
	}
	slices.SortFunc(waits, func(a, b Wait) int { return cmp.Compare(b.For, a.For) })
	return waits
}
