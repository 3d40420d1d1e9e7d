package fsclient

import (
	"cmp"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shoal-fs/shoal/internal/base/clock"
)

const (
	// leastFar is the round trip from which a client counts as far from the cluster.
	leastFar = 10 * time.Millisecond
	// A client counts as near until it has timed so many answers, since a few may be slow for other reasons.
	firstTimings = 12
	// The quickest answer is forgotten after both of these have passed twice, since a laptop may move.
	timingPeriod, timingsInPeriod = 10 * time.Minute, 256
)

// distance knows how far the cluster is. It goes by the quickest answer, so that a busy cluster is not taken for a far one,
// and then asked for even more. A client that starts in a crowd gets no quick one, so it passes over those that have queued.
type distance struct {
	far    atomic.Int64 // the round trip, or zero for a near client
	pinged atomic.Bool

	mu             sync.Mutex
	least, earlier time.Duration // of this period, and of the one before or zero
	timings        int
	began          clock.Instant
}

// roundTrip is zero unless the client is far.
func (d *distance) roundTrip() time.Duration { return time.Duration(d.far.Load()) }

func (d *distance) isFar() bool { return d.roundTrip() > 0 }

// timeAnswer follows a call. If the first was slow, pings decide soon whether the client is far.
func (c *Client) timeAnswer(addr string, asked clock.Instant) {
	if !c.noteAnswer(addr, asked) || c.distance.pinged.Swap(true) {
		return
	}
	c.spawn(func() {
		for undecided := true; undecided; {
			asked := c.clock.Now()
			undecided = c.chunks.Ping(c.life, addr) == nil && c.noteAnswer(addr, asked)
		}
	})
}

func (c *Client) noteAnswer(addr string, asked clock.Instant) (undecided bool) {
	now := c.clock.Now()
	if now.Sub(asked) >= leastFar && (c.wire.QueuedSince(addr, asked) || c.wire.Crowded(addr)) {
		return false
	}
	return c.distance.note(asked, now)
}

// note reports whether all answers have been slow, and are still too few.
func (d *distance) note(asked, answered clock.Instant) (undecided bool) {
	took := max(answered.Sub(asked), 1)
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.timings == 0 || d.timings >= timingsInPeriod && answered.Sub(d.began) >= timingPeriod {
		d.least, d.earlier, d.timings, d.began = took, d.least, 0, answered
	}
	d.least, d.timings = min(d.least, took), d.timings+1
	least := min(d.least, cmp.Or(d.earlier, d.least))
	if undecided = least >= leastFar && d.earlier == 0 && d.timings < firstTimings; undecided || least < leastFar {
		least = 0
	}
	d.far.Store(int64(least))
	return undecided
}

// leastGrain is what 100 MB a second bring in about an eighth of the round trip. A site cache is near, and reads ahead by itself.
func (c *Client) leastGrain() int {
	grain := fineGrain
	for grain < windowSize && time.Duration(grain)*80*time.Nanosecond < c.distance.roundTrip() && !c.via.Works() {
		grain *= 2
	}
	return grain
}
