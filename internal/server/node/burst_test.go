package node

import (
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/clock"
)

func TestWaveRollsOnlyWhileEventsComeThickAndFast(t *testing.T) {
	const tick = 250 * time.Millisecond
	var w burstDetector
	now, count := clock.Instant(time.Hour), uint64(0)
	for _, phase := range []struct {
		name        string
		ticks, each int
		rolling     bool
	}{
		{"a trickle, however long", 100, 2, false},
		{"a flood", 1, 100, true},
		{"a steady stream", 40, 8, true},
		{"a short lull", 1, 0, true},
		{"its end", 2, 0, false},
	} {
		for i := range phase.ticks {
			now, count = now.Add(tick), count+uint64(phase.each)
			if got := w.rolling(now, count); got != phase.rolling && (phase.each > 0 || i == phase.ticks-1) {
				t.Fatalf("%s: rolling is %v at tick %d", phase.name, got, i)
			}
		}
	}
}
