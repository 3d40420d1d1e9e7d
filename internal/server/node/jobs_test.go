package node

import (
	"testing"

	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

func TestAReportOfJobsGoesOnlyToItsWindow(t *testing.T) {
	for window, want := range map[uint64][2]int{1: {1, 0}, 2: {0, 1}, 0: {1, 1}} {
		var reports jobReports
		first, second := reports.gather(1), reports.gather(2)
		_, _, err := reports.take(t.Context(), creds.Identity{}, &fsop.JobReport{Jobs: []fsop.Job{{Calls: 1}}, Window: window}, nil)
		if got := [2]int{len(first()), len(second())}; err != nil || got != want {
			t.Errorf("a report for window %d gave the two windows %v jobs: %v", window, got, err)
		}
	}
}
