package mount

import (
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/rule"
)

// RuleKeepPace bounds how long another worker's look or a stop waits for unsaved writes.
var RuleKeepPace = rule.Declare("a mount promises only what it can save in about a second")

const (
	// outflowTime is about how long the unsaved writes may take to save.
	outflowTime = time.Second
	// leastOutflow may be unsaved on a mount that has been idle, unless a write has taken over outflowTime within slowFor.
	leastOutflow = 160 << 10
	slowFor      = 30 * time.Second
	// longRecall is how long another worker waits for one file before the mount stops promising writes to any.
	longRecall = outflowTime / 5
)

// outflow bounds a mount's unsaved bytes by what has lately been saved, whether a link, a disk or a full journal sets that pace.
// While nothing does, the bound doubles with each commit.
type outflow struct {
	longRecalls atomic.Int64

	mu        sync.Mutex
	saved     float64 // These bytes fade by 1/e in each outflowTime.
	at        clock.Instant
	slowUntil clock.Instant
}

// fade needs o.mu.
func (o *outflow) fade(now clock.Instant) {
	if now > o.at {
		o.saved, o.at = o.saved*math.Exp(-float64(now.Sub(o.at))/float64(outflowTime)), now
	}
}

// note takes in a write that has been saved. A slow one counts only for its share of the last outflowTime.
func (o *outflow) note(bytes int64, sent, now clock.Instant) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.fade(now)
	slowness := float64(now.Sub(sent)) / float64(outflowTime)
	if o.saved += float64(bytes) / max(1, slowness); slowness > 1 {
		o.slowUntil = now.Add(slowFor)
	}
}

// beginRecall lets the other files drain meanwhile, since an ls -l would otherwise wait as long again for each of them.
func (o *outflow) beginRecall() (end func()) {
	long := time.AfterFunc(longRecall, func() { o.longRecalls.Add(1) })
	return func() {
		if !long.Stop() {
			time.AfterFunc(outflowTime, func() { o.longRecalls.Add(-1) })
		}
	}
}

func (o *outflow) bound(now clock.Instant) int64 {
	if o.longRecalls.Load() > 0 {
		return 0
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.fade(now); now < o.slowUntil {
		return int64(o.saved)
	}
	return int64(max(o.saved, leastOutflow))
}
