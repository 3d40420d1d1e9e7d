package fsclient

import (
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/clock"
)

func TestABusyClusterIsNotTakenForAFarOne(t *testing.T) {
	var d distance
	var now clock.Instant
	for _, step := range []struct {
		answers          int
		took, every, far time.Duration
	}{
		{firstTimings - 1, time.Second, time.Second, 0},
		{1, 70 * time.Millisecond, time.Second, 70 * time.Millisecond},
		{1, time.Millisecond, time.Second, 0},
		{10_000, 200 * time.Millisecond, 50 * time.Millisecond, 0},        // an overload
		{3000, 80 * time.Millisecond, time.Second, 80 * time.Millisecond}, // a move
	} {
		for range step.answers {
			now = now.Add(step.every)
			d.note(now, now.Add(step.took))
		}
		if d.roundTrip() != step.far {
			t.Errorf("after %+v the round trip is %v", step, d.roundTrip())
		}
	}
}
