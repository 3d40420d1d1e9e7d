package mount

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/shoal-fs/shoal/internal/clock"
	"github.com/shoal-fs/shoal/internal/mount/thread"
	"github.com/shoal-fs/shoal/internal/rule"
)

// The kernel checks a name that it has without the directory's lock, and starts the reply's timeout when the caller wakes,
// under whatever name the entry has by then (fuse_dentry_revalidate in fs/fuse/dir.c). A rename here takes the entry to
// another name, and so does a look-up of a directory that has moved. So nothing ends a timeout that has yet to start.

// RuleAwaitStart keeps a rename from overtaking a look-up's reply, whose timeout would then go to the new name.
var RuleAwaitStart = rule.Declare("a name's timeout is ended only once it has started")

// pendingTimeout is in a reply that the kernel may not have acted on.
type pendingTimeout struct {
	caller   thread.ID
	startsBy atomic.Int64 // a clock.Instant
	written  atomic.Bool
}

func newPendingTimeout(caller thread.ID, deadline clock.Instant) *pendingTimeout {
	p := &pendingTimeout{caller: caller}
	p.startsBy.Store(int64(deadline.Add(timeoutSlack)))
	return p
}

// noteWritten follows the reply, which has woken its caller.
func (p *pendingTimeout) noteWritten() {
	p.startsBy.Store(min(p.startsBy.Load(), int64(leaseClock.Now().Add(timeoutSlack))))
	p.written.Store(true)
}

// hasStarted is asked for a thread that has since made a request, or for zero.
func (p *pendingTimeout) hasStarted(asker thread.ID) bool {
	return asker != 0 && asker == p.caller || leaseClock.Now() >= clock.Instant(p.startsBy.Load()) || !RuleAwaitStart.Kept()
}

// pendingTimeouts are those of one name. The list is never changed in place.
type pendingTimeouts []*pendingTimeout

func (all pendingTimeouts) withoutStarted(asker thread.ID) pendingTimeouts {
	return slices.DeleteFunc(slices.Clone(all), func(p *pendingTimeout) bool { return p.hasStarted(asker) })
}

// await returns once all have started. That takes no lock in the kernel, and at most the lateness and the slack.
func (all pendingTimeouts) await(asker thread.ID) {
	for _, p := range all {
		for !p.hasStarted(asker) {
			if p.written.Load() && p.caller.IsAtRest() {
				p.startsBy.Store(0)
			} else {
				time.Sleep(time.Millisecond)
			}
		}
	}
}
