package report

import (
	"strings"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/lab/bench/micro"
)

// runOf has a write of some milliseconds, and two loads that did so many tasks in a second.
func runOf(write, starts, frames int64) Run {
	return Run{File: "a.json", Setting: "2 mounts", Results: []micro.Result{
		{Name: "write", P50: time.Duration(write) * time.Millisecond},
		{Name: "job-starts", Operations: starts, Elapsed: time.Second},
		{Name: "fresh-frames", Operations: frames, Elapsed: time.Second},
	}}
}

func TestAComparisonHasMediansRangesRatiosAndTheLoadsMean(t *testing.T) {
	alone := Run{Setting: "2 mounts", Shape: 3, Results: []micro.Result{
		{Name: "job-starts", Operations: 5, Elapsed: time.Second}, {Name: "first-read", Bytes: 3 << 20, Elapsed: time.Second},
	}}
	floored := runOf(2, 80, 50)
	floored.Results[0].Floor = time.Millisecond / 2
	got, err := Comparison([]System{
		{"peer", []Run{runOf(9, 10, 100), runOf(1, 10, 100), runOf(4, 10, 100)}},
		{"old", []Run{runOf(1, 30, 50), runOf(1, 50, 50)}},
		{"new", []Run{floored, alone}},
	})
	const want = `| workload | figure | peer | old | new | new against peer | new against old |
| --- | --- | --- | --- | --- | --- | --- |
| write | median | 4.00 ms (1.00 ms to 9.00 ms) | 1.00 ms (1.00 ms to 1.00 ms) | 2.00 ms | 2.00× | 0.50× |
| write | median / floor | - | - | 4.00 | - | - |
| job-starts | tasks/s | 10.0 (10.0 to 10.0) | 40.0 (30.0 to 50.0) | 80.0 | 8.00× | 2.00× |
| fresh-frames | tasks/s | 100 (100 to 100) | 50.0 (50.0 to 50.0) | 50.0 | 0.50× | 1.00× |
| job-starts, shape 3 | tasks/s | - | - | 5.00 | - | - |
| first-read | MiB/s | - | - | 3.00 | - | - |
| **geometric mean of 2 loads** | tasks/s |  |  |  | **2.00×** | **1.41×** |
`
	if err != nil || !strings.HasPrefix(got, want) || !strings.Contains(got, "- peer: 3 runs on 2 mounts.\n") {
		t.Errorf("got %v and:\n%s", err, got)
	}
}

func TestRunsOfDifferentWorkAreNotCompared(t *testing.T) {
	threads, sizes := runOf(1, 1, 1), runOf(1, 1, 1)
	threads.Results[0].Threads, sizes.Results[1].About = 16, "more modules"
	for _, other := range []Run{threads, sizes} {
		if _, err := Comparison([]System{{"old", []Run{runOf(1, 1, 1)}}, {"new", []Run{other}}}); err == nil || !strings.Contains(err.Error(), "the same flags") {
			t.Errorf("got %v", err)
		}
	}
}

func TestASmallRatioKeepsTwoDigits(t *testing.T) {
	for x, want := range map[float64]string{0.00042: "0.00042×", 0.034: "0.034×", 0.5: "0.50×", 123: "123.00×"} {
		if got := ratio(x); got != want {
			t.Errorf("%v is shown as %s", x, got)
		}
	}
}
