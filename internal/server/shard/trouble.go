package shard

import (
	"fmt"
	"time"

	"github.com/shoal-fs/shoal/internal/base/clock"
)

// troubleAfter is how long flushes must keep failing before the operator is told.
const troubleAfter = 5 * time.Second

// troubleMemory outlasts a try that waits flushTimeout.
const troubleMemory = 2 * flushTimeout

type trouble struct {
	since, last clock.Instant
	cause       error
}

// noteOutcome records how a job under the flush lock has ended, if it was not interrupted.
func (o *owner) noteOutcome(err error) {
	if err == nil {
		o.tiering.trouble.Store(nil)
		return
	}
	now := o.host.Clock.Now()
	next := &trouble{now, now, err}
	if earlier := o.tiering.trouble.Load(); earlier != nil {
		next.since = earlier.since
	}
	o.tiering.trouble.Store(next)
}

// FlushTrouble says why one of this node's shards keeps failing to flush, or returns "".
func (h *Host) FlushTrouble() string {
	for _, o := range h.owners() {
		if t := o.tiering.trouble.Load(); t != nil && t.last.Sub(t.since) >= troubleAfter && h.Clock.Now().Sub(t.last) < troubleMemory && !o.life.hasStopped() {
			return fmt.Sprintf("shard %d: %v", o.id, t.cause)
		}
	}
	return ""
}
