package member

import (
	"time"

	"github.com/shoal-fs/shoal/internal/base/clock"
)

const (
	// For paceEpochsFor after a throttled PUT of the configuration, what can wait gets one epoch in every pacedEpochEvery.
	paceEpochsFor   = 30 * time.Second
	pacedEpochEvery = 4 * time.Second
)

// epochPacer leaves a throttled bucket to the flushes, each of which would otherwise be followed by an epoch that drops its
// segments. Only writeLoop uses it.
type epochPacer struct {
	throttledPuts         uint64
	throttledAt, tidiedAt clock.Instant
}

// sparing is as in planner.View.
func (t *epochPacer) sparing(now clock.Instant, throttledPuts uint64) bool {
	if throttledPuts != t.throttledPuts {
		t.throttledPuts, t.throttledAt = throttledPuts, now
	}
	return t.throttledAt != 0 && now.Sub(t.throttledAt) < paceEpochsFor && now.Sub(t.tidiedAt) < pacedEpochEvery
}
