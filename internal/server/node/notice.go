package node

import (
	"context"
	"time"
)

// DefaultNotice is the shortest that the large clouds give before they take a spot machine away.
const DefaultNotice = 30 * time.Second

// Quit is Drain for a process that has been told to end. It waits for a step that would leave one zone to become
// possible, and stops the cluster cleanly once every living node quits.
//
// The cluster paces the drain only as far as lets it end within half of Options.Notice. The other half is the slack for a
// slow bucket, and for copying what that has not taken. A drain that outlasts the notice goes on.
func (n *Node) Quit(ctx context.Context) error {
	if n.quits.Add(1) == 1 { // a repeated signal does not put the machine's end off
		n.parts.journal.SetDue(n.parts.clock.Now().Add(n.notice / 2))
		late := time.AfterFunc(n.notice, func() {
			n.log.Warn("the drain has outlasted its notice, and goes on: the cluster still needs this node's journal, "+
				"and `shoal status` says what the drain waits for", "notice", n.notice)
		})
		defer late.Stop()
	}
	defer func() {
		if n.quits.Add(-1) == 0 {
			n.parts.journal.SetDue(0)
		}
	}()
	return n.afterLeaving(n.member.Quit(ctx))
}
