package node

import (
	"time"

	"github.com/shoal-fs/shoal/internal/base/clock"
)

// A wave is waveSize events or more, each lot within waveGap of the one before.
const (
	waveSize = 16
	waveGap  = 750 * time.Millisecond
)

// burstDetector tells from a count whether events are coming thick and fast.
type burstDetector struct {
	count uint64
	since clock.Instant // when count was taken
	until clock.Instant
}

func (w *burstDetector) rolling(now clock.Instant, count uint64) bool {
	if count-w.count >= waveSize {
		w.count, w.since, w.until = count, now, now.Add(waveGap)
	} else if now.Sub(w.since) > waveGap {
		w.count, w.since = count, now
	}
	return now < w.until
}
