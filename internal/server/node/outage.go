package node

import (
	"errors"
	"sync"
	"time"

	"github.com/shoal-fs/shoal/internal/base/bucket"
	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/server/tier"
)

// A pulse may take overduePulse to be stored, or if the store only throttles, throttledPulses. A false alarm costs each shard
// four marks and a copy of its working set.
const overduePulse, throttledPulses = time.Second, 5 * time.Second

// outageDetector judges by the node's pulses whether the bucket would take a new configuration.
type outageDetector struct {
	mu        sync.Mutex
	since     clock.Instant // It is when the first pulse set out since one was stored, or zero.
	lastError error
	resting   bool // The store has lately throttled, so the next pulse may be long in coming.
}

func (d *outageDetector) pulseBegins(now clock.Instant) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.since == 0 {
		d.since = now
	}
}

func (d *outageDetector) pulseEnds(err error, resting bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.lastError, d.resting = err, resting; err == nil {
		d.since = 0
	}
}

// bucketFails also goes by the requests for data while the pulses rest.
func (d *outageDetector) bucketFails(now clock.Instant, data *tier.Tier) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	if errors.Is(d.lastError, bucket.ErrThrottled) {
		return now.Sub(d.since) > throttledPulses
	}
	return d.lastError != nil || d.since != 0 && now.Sub(d.since) > overduePulse || d.resting && data.Overdue() > 0
}
