package node

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/shoal-fs/shoal/internal/base/bucket"
	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/server/tier"
	"github.com/shoal-fs/shoal/internal/server/watermark"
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
	// probedAt is when a probe set out that has not passed, or zero. The next that passes clears it, as does the end of the rests.
	probedAt clock.Instant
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
	if !resting {
		d.probedAt = 0
	}
}

// rest waits out the time between two resting pulses, and probes the store meanwhile. After a probe that fails, even by
// throttling, it sends no more, since flushes need what requests the store takes. An outage could then pass unseen, so
// one is assumed.
func (d *outageDetector) rest(ctx context.Context, c clock.Clock, probe func(context.Context) error) {
	ctx, cancel := context.WithTimeout(ctx, watermark.RestFor)
	defer cancel()
	set := func(at clock.Instant) {
		d.mu.Lock()
		defer d.mu.Unlock()
		d.probedAt = at
	}
	began := time.Now()
	for due := watermark.Every / 2; due < watermark.RestFor && clock.Sleep(ctx, due-time.Since(began)) == nil; due += watermark.Every {
		if set(c.Now()); probe(ctx) != nil {
			break
		}
		set(0)
	}
	<-ctx.Done()
}

// bucketFails also goes by the probes and the requests for data, since pulses rest, and may pass by luck.
func (d *outageDetector) bucketFails(now clock.Instant, data *tier.Tier) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.probedAt != 0 && now.Sub(d.probedAt) > overduePulse || data.PutsAreScarce() {
		return true
	}
	if errors.Is(d.lastError, bucket.ErrThrottled) {
		return now.Sub(d.since) > throttledPulses
	}
	return d.lastError != nil || d.since != 0 && now.Sub(d.since) > overduePulse || d.resting && data.Overdue() > 0
}
