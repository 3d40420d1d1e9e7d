package history

import (
	"errors"
	"fmt"
	"runtime"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	// StallLimit is the longest that a call may wait while it is owed service.
	StallLimit = 10 * time.Second

	failuresShown = 8
)

// Verdict is the judgement of a history.
type Verdict struct {
	Ops        int `json:"operations"`
	Changes    int `json:"changes"` // among the operations on objects
	Unanswered int `json:"unanswered"`
	GivenUp    int `json:"given_up"` // among the unanswered
	Objects    int `json:"objects"`
	// LongestStall is the longest that a call waited while it was owed service.
	LongestStall time.Duration `json:"longest_stall_ns"`
	// Failures is empty if every promise was shown to be kept.
	Failures []string `json:"failures"`

	history    History
	violations []*violation
}

// Check judges the history.
func (h History) Check() *Verdict {
	all := partitions(h.Ops)
	v := &Verdict{Ops: len(h.Ops), Objects: len(all), Failures: []string{}, history: h, violations: make([]*violation, len(all))}
	var searches errgroup.Group
	searches.SetLimit(min(runtime.GOMAXPROCS(0), 8))
	for i, p := range all {
		searches.Go(func() error {
			v.violations[i] = p.check()
			return nil
		})
	}
	_ = searches.Wait() // no search returns an error
	v.violations = slices.DeleteFunc(v.violations, func(found *violation) bool { return found == nil })
	for _, found := range v.violations {
		v.Failures = append(v.Failures, found.String())
	}
	v.Failures = append(v.Failures, h.Failures...)
	for _, op := range h.Ops {
		if op.Reply == nil {
			v.Unanswered++
		}
		if op.GivenUp {
			v.GivenUp++
		}
		if op.Object != (Object{}) && op.Request.Verb.changes() {
			v.Changes++
		}
		stall := h.stall(op)
		if v.LongestStall = max(v.LongestStall, stall); stall > StallLimit {
			v.Failures = append(v.Failures, fmt.Sprintf("a call stalled for %v: %v", stall.Round(time.Millisecond), op))
		}
	}
	return v
}

// stall returns the longest part of a call that no excuse covers.
func (h History) stall(op Op) (longest time.Duration) {
	owedFrom := op.Start
	for _, excuse := range h.Excuses { // in order of Start
		if excuse.Start < op.End && (excuse.Client == Everyone || excuse.Client == op.Client) {
			longest, owedFrom = max(longest, excuse.Start-owedFrom), max(owedFrom, excuse.End)
		}
	}
	return max(longest, op.End-owedFrom)
}

// LongestStall returns the call that waited longest while it was owed service, and for how long.
func (h History) LongestStall() (slowest Op, longest time.Duration) {
	for _, op := range h.Ops {
		if stall := h.stall(op); stall > longest {
			slowest, longest = op, stall
		}
	}
	return slowest, longest
}

// Err returns nil for a pass, and otherwise the first few failures.
func (v *Verdict) Err() error {
	switch hidden := len(v.Failures) - failuresShown; {
	case len(v.Failures) == 0:
		return nil
	case hidden > 0:
		return fmt.Errorf("%s\nand %d more", strings.Join(v.Failures[:failuresShown], "\n"), hidden)
	}
	return errors.New(strings.Join(v.Failures, "\n"))
}
