package shard

import (
	"fmt"
	"sync/atomic"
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
func (o *owner) noteOutcome(err error) { noteTrouble(&o.tiering.trouble, o.host.Clock.Now(), err) }

func noteTrouble(in *atomic.Pointer[trouble], now clock.Instant, err error) {
	if err == nil {
		in.Store(nil)
		return
	}
	next := &trouble{now, now, err}
	if earlier := in.Load(); earlier != nil {
		next.since = earlier.since
	}
	in.Store(next)
}

// FlushTrouble says why one of this node's shards keeps failing to flush, or returns "".
func (h *Host) FlushTrouble() string {
	return h.lastingTrouble(func(t *tiering) *trouble { return t.trouble.Load() })
}

// PurgeTrouble is FlushTrouble for the purging of removed files.
func (h *Host) PurgeTrouble() string {
	return h.lastingTrouble(func(t *tiering) *trouble { return t.purgeTrouble.Load() })
}

func (h *Host) lastingTrouble(of func(*tiering) *trouble) string {
	for _, o := range h.owners() {
		if t := of(&o.tiering); t != nil && t.last.Sub(t.since) >= troubleAfter && h.Clock.Now().Sub(t.last) < troubleMemory && !o.life.hasStopped() {
			return fmt.Sprintf("shard %d: %v", o.id, t.cause)
		}
	}
	return ""
}
