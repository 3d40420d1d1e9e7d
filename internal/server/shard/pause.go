package shard

import (
	"time"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/proto/config"
)

// incomingHandoff times a handoff at the new owner. The two machines' clocks cannot be compared, so the pause is counted from
// the request to yield, less the time that the old owner says it went on serving. It is too long by one message's trip.
type incomingHandoff struct {
	began, asked clock.Instant
	yielded      *transferReply
	bytes        int
}

// notePause counts and logs the handoff that has just brought the shard here.
func (o *owner) notePause() {
	h, a := o.host, o.incoming
	now := h.Clock.Now()
	pause := max(now.Sub(a.asked)-a.yielded.ServedFor, a.yielded.AbandonedPause)
	h.mu.Lock()
	h.pauses.Add(pause)
	h.mu.Unlock()
	o.logger.Info("received the shard", "pause", pause.Round(time.Microsecond),
		"took", now.Sub(a.began).Round(time.Microsecond), "state_bytes", a.yielded.StoreBytes, "lease_bytes", a.bytes-a.yielded.StoreBytes)
}

// Pauses counts the handoffs to this node since its boot, each from the first change that the old owner held back
// until this node served.
func (h *Host) Pauses() config.Pauses {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.pauses
}
