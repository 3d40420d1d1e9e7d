package simulation

import (
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/proto/config"
)

func TestOnlyStrikesThatFaultsHaveEarnedExcuseALongerWait(t *testing.T) {
	type storm struct{ faults, strikes uint8 }
	for name, c := range map[string]struct {
		storms []storm
		want   time.Duration
	}{
		"four faults":                       {[]storm{{1, 2}, {1, 3}, {1, 4}, {1, 5}}, 80 * time.Second},
		"an exclusion within the timeout":   {[]storm{{3, 4}}, 0},
		"no fault":                          {[]storm{{0, 5}}, 0},
		"two strikes for a later fault":     {[]storm{{2, 3}, {1, 5}}, 0},
		"an earlier false strike":           {[]storm{{2, 3}, {0, 4}, {1, 5}}, 0},
		"earlier faults that left no trace": {[]storm{{9, 0}, {1, 5}}, 0},
	} {
		var s strikes
		var longer time.Duration
		for _, storm := range c.storms {
			for range storm.faults {
				s.fault(1)
			}
			s.fault(2) // Another node's faults count for nothing.
			nodes := []config.Node{{Name: "n1", Boot: 1, Fault: config.Flapping, Strikes: storm.strikes}}
			_, longer = s.overdue(nodes)
			s.settled(nodes)
		}
		if longer != c.want {
			t.Errorf("after %s the wait is %v longer, not %v", name, longer, c.want)
		}
	}
}
