package config

import (
	"testing"
	"time"
)

func TestPausePercentilesAreCloseAndNeverLow(t *testing.T) {
	var pauses Pauses
	for ms := 1; ms <= 100; ms++ {
		pauses.Add(time.Duration(ms) * time.Millisecond)
	}
	for percent := 1; percent <= 100; percent++ {
		exact := time.Duration(percent) * time.Millisecond
		if got := pauses.Percentile(percent); got < exact || got > exact*6/5 {
			t.Errorf("percentile %d is %v", percent, got)
		}
	}
	earlier := pauses
	pauses.Add(pauseGoal)
	if since := pauses.Since(earlier); since.Count() != 1 || since.Worst != pauseGoal {
		t.Errorf("one more pause of %v reads as %+v", pauseGoal, since)
	}
	pauses.Add(time.Hour)
	if got := pauses.Percentile(100); got != time.Hour {
		t.Errorf("the worst pause reads as %v", got)
	}
}
