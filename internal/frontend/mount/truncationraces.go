package mount

import (
	"context"
	"slices"
	"time"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/frontend/mount/fusedev"
)

// The kernel raises its size as a write, a copy or an allocation returns, and nothing can come between that and the caller's next
// call. So another mount's truncation that has overtaken such a change is confirmed only once the change has landed, and the
// size has been lowered again. A change that comes after the truncation is answered only after that, and must not be waited
// for. Only the owner knows which came first.

const (
	// overtakenLimit leaves a revocation the time to lower the size within its lease.
	overtakenLimit = clock.LeaseTerm / 2
	// askAgainAfter is how often the owner is asked. The later pieces of a chain can come after the truncation, and undo it.
	askAgainAfter = 5 * time.Millisecond
)

// changingAfter returns the DataVersion after which the oldest unanswered change that may raise the size was sent, or zero.
func (n *node) changingAfter() ident.Pos {
	n.mu.Lock()
	defer n.mu.Unlock()
	if len(n.reaching) == 0 {
		return 0
	}
	return n.reaching[0].after
}

// mayReachPastEnd reports whether an unanswered change would give the kernel a size above the newest. It needs n.mu.
func (n *node) mayReachPastEnd() bool {
	return slices.ContainsFunc(n.reaching, func(c reachingChange) bool { return c.reach > n.size.Newest() })
}

// landsPastEnd is the same for an answered one. It is false if a fill may be holding up the proof of the landing. It needs n.mu.
func (n *node) landsPastEnd() bool {
	c := n.size.Landing()
	return c != nil && !c.setsSize && n.size.MayLandOld() && (!n.size.HasRun() || c.op != fusedev.Write) && !n.hidesLanding() && !n.hasFill(held)
}

// awaitOvertaken is for a revocation, and takes what the owner has just said.
func (s *sizes) awaitOvertaken(ctx context.Context, n *node, overtaken bool) {
	ctx, cancel := context.WithTimeout(ctx, overtakenLimit)
	defer cancel()
	n.mu.Lock()
	defer n.mu.Unlock()
	for overtaken && !n.awaitFor(ctx, askAgainAfter, func() bool { return !n.mayReachPastEnd() }) {
		n.mu.Unlock()
		overtaken, _ = s.leaseBeside(ctx, n, n.changingAfter()) // It is false after an error.
		n.mu.Lock()
	}
	for n.landsPastEnd() && ctx.Err() == nil {
		s.askForLock(n)
		n.awaitFor(ctx, heldFillLookEvery, func() bool { return !n.landsPastEnd() })
	}
}

// reachingChange is a change that the owner has not answered, and whose reply raises the kernel's size.
type reachingChange struct {
	unique, reach uint64
	after         ident.Pos
}

// beginReaching needs n.mu.
func (n *node) beginReaching(c *fileChange) {
	if c.reach > 0 {
		n.reaching = append(n.reaching, reachingChange{c.unique, c.reach, n.size.Version()})
	}
}

// endReaching needs n.mu, which must be kept until the change's landing is expected.
func (n *node) endReaching(c *fileChange) {
	n.reaching = slices.DeleteFunc(n.reaching, func(other reachingChange) bool { return other.unique == c.unique })
	n.wake()
}
