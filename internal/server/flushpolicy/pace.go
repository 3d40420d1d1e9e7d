package flushpolicy

import (
	"math"
	"time"
)

const (
	// writesMemory is the time over which the rate of writes is averaged.
	writesMemory = 10 * time.Second
	// keepUp is the slack for what a flush stores beyond the bytes written, and for the average's lag.
	keepUp = 1.1
	// leastRate, in bytes a second, makes no queue on any link.
	leastRate = 1 << 20
	// From hurryFrom on, the rate doubles with each doublesEvery of a journal that fills.
	hurryFrom, doublesEvery = 0.45, 1.0 / 25
)

// Pace is the rate at which one node flushes. Many shards fall due together, when a journal passes a mark or a drain begins.
// At the link's full speed their PUTs would hold up commits for seconds, and then leave the link idle. So flushes follow the
// writers, and clear a backlog evenly. See journal/pacing-flushes.md.
type Pace struct {
	writes   float64 // bytes a second
	catchUp  float64 // bytes a second; it never falls while flushes wait, so that a backlog is gone in time
	pressure float64
}

// Wrote takes the bytes that clients have written since the last call, which was so long ago.
func (p *Pace) Wrote(bytes int64, elapsed time.Duration) {
	elapsed = max(elapsed, time.Microsecond)
	kept := math.Exp(-float64(elapsed) / float64(writesMemory))
	p.writes = kept*p.writes + (1-kept)*float64(bytes)/elapsed.Seconds()
}

// Waiting takes the bytes that wait for their turn, the time in which they should all have had it, and the Pressure of
// the fullest journal that has some of them.
func (p *Pace) Waiting(bytes int64, within time.Duration, pressure float64) {
	if p.catchUp, p.pressure = max(p.catchUp, float64(bytes)/within.Seconds()), pressure; bytes == 0 {
		p.catchUp = 0
	}
}

// Rate is in bytes a second.
func (p *Pace) Rate() float64 {
	return max(leastRate, keepUp*p.writes+p.catchUp) * math.Exp2(max(0, p.pressure-hurryFrom)/doublesEvery)
}
