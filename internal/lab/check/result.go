package check

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/shoal-fs/shoal/internal/lab/check/growth"
	"github.com/shoal-fs/shoal/internal/lab/check/history"
	"github.com/shoal-fs/shoal/internal/lab/check/workload"
)

// result is the outcome of one scenario.
type result struct {
	Scenario string           `json:"scenario"`
	Seed     uint64           `json:"seed"`
	Passed   bool             `json:"passed"`
	Took     time.Duration    `json:"took_ns"`
	Timings  []*timing        `json:"timings"`
	Counts   map[string]int64 `json:"counts"`
	Audited  workload.Audited `json:"audited"`
	// Usage is what a soak's processes held. One that is too short reports it without a verdict.
	Usage       []growth.Trend `json:"usage,omitempty"`
	UsageJudged bool           `json:"usage_judged,omitempty"`
	*history.Verdict
	// Evidence is the folder that a failure leaves.
	Evidence string `json:"evidence,omitempty"`
}

// timing is one time, as measured in each trial.
type timing struct {
	Name    string          `json:"name"`
	Samples []time.Duration `json:"samples_ns"`
	Median  time.Duration   `json:"median_ns"`
	P99     time.Duration   `json:"p99_ns"`
	Worst   time.Duration   `json:"worst_ns"`
	// Goal is the most that P99 may be, or zero.
	Goal time.Duration `json:"goal_ns,omitempty"`
}

// add ranks by the nearest sample, so the P99 of fewer than 100 is the worst.
func (t *timing) add(sample time.Duration) {
	t.Samples = append(t.Samples, sample)
	sorted := slices.Sorted(slices.Values(t.Samples))
	percentile := func(p int) time.Duration { return sorted[(len(sorted)*p+99)/100-1] }
	t.Median, t.P99, t.Worst = percentile(50), percentile(99), percentile(100)
}

func (t *timing) missed() bool { return t.Goal > 0 && t.P99 > t.Goal }

func (t *timing) String() string {
	text := fmt.Sprintf("%s: median %v, p99 %v, worst %v of %d", t.Name, rounded(t.Median), rounded(t.P99), rounded(t.Worst), len(t.Samples))
	if t.Goal > 0 {
		text += fmt.Sprintf("; the goal is %v", t.Goal)
	}
	return text
}

func rounded(d time.Duration) time.Duration { return d.Round(time.Millisecond) }

func (r *result) print(w io.Writer) {
	verdict := "FAILED"
	if r.Passed {
		verdict = "passed"
	}
	fmt.Fprintf(w, "%s %s (seed %d, %v)\n", r.Scenario, verdict, r.Seed, r.Took.Round(time.Second))
	for _, t := range r.Timings {
		fmt.Fprintf(w, "  %v\n", t)
	}
	for _, name := range slices.Sorted(maps.Keys(r.Counts)) {
		fmt.Fprintf(w, "  %s: %d\n", name, r.Counts[name])
	}
	fmt.Fprintf(w, "  history: %d calls, %d with no answer; %d changes to %d objects; longest stall %v\n",
		r.Ops, r.Unanswered, r.Changes, r.Objects, rounded(r.LongestStall))
	fmt.Fprintf(w, "  audit: %s in %d files\n", humanize.IBytes(uint64(r.Audited.Bytes)), r.Audited.Files)
	if len(r.Usage) > 0 {
		if growth.Print(w, r.Usage); !r.UsageJudged {
			fmt.Fprintf(w, "  growth is judged only in a whole run of %v or more\n", shortestJudged)
		}
	}
	if !r.Passed {
		fmt.Fprintf(w, "  evidence: %s\n%v\n", r.Evidence, r.Err())
	}
}
