package mount

import (
	"time"

	"github.com/shoal-fs/shoal/internal/base/clock"
)

const (
	// logWaitsAfter is longer than a takeover, or the wait for a dead mount's lease.
	logWaitsAfter = 5 * time.Second
	logWaitsEvery = 30 * time.Second
	// stuckAfter is the longest that a call should take through any one fault.
	stuckAfter = 10 * time.Second
)

// logWaits says when calls begin to wait long, why, and when they go on. stuck is as in Options.
func (fs *fileSystem) logWaits(stuck func(calls int)) {
	var began, logged clock.Instant
	for clock.Sleep(fs.ctx, time.Second) == nil {
		waits, now := fs.backed.waiting(logWaitsAfter), leaseClock.Now()
		if stuck != nil {
			stuck(len(fs.conn.Waiting(stuckAfter)))
		}
		switch {
		case len(waits) == 0 && began != 0:
			fs.log.Info("calls are being answered again", "after", now.Sub(began).Round(time.Second))
			began = 0
		case len(waits) > 0 && (began == 0 || now.Sub(logged) >= logWaitsEvery):
			oldest, ino := waits[0], fs.inoOf(waits[0].Node)
			if past := fs.snapshots.nodes.node(oldest.Node); past != nil {
				ino = past.Ino
			} else if isPast(oldest.Node) { // It is the list of snapshots.
				ino = fs.rootIno
			}
			if logged = now; began == 0 {
				began = now.Add(-oldest.For)
			}
			fs.log.Warn("calls are waiting", "calls", len(waits), "oldest", oldest.Op, "for", oldest.For.Round(time.Second),
				"inode", ino, "thread", oldest.Caller, "why", fs.client.WhyWaiting(fs.ctx, ino, oldest.Op.Changes()))
		}
	}
}
