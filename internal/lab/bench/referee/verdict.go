package referee

import (
	"fmt"
	"strings"
	"time"
)

// Gate is one way for a run to fail.
type Gate string

// The gates.
const (
	Stale   Gate = "stale"   // an answer older than a change acknowledged before the call began
	Corrupt Gate = "corrupt" // bytes or a name that nobody wrote
	Lost    Gate = "lost"    // acknowledged bytes or files that are missing
	Error   Gate = "error"   // a call that failed
	Slow    Gate = "slow"    // a call that took longer than CallLimit
)

// Gates returns every gate, in the order of a report.
func Gates() []Gate { return []Gate{Stale, Corrupt, Lost, Error, Slow} }

// CallLimit is the longest that any call may take.
const CallLimit = 10 * time.Second

const examplesPerGate = 5

// Failures counts the failures of one gate, and describes the first few.
type Failures struct {
	Count    int      `json:"count"`
	Examples []string `json:"examples"`
}

// Call is one timed call.
type Call struct {
	Op   string        `json:"op"`
	Name string        `json:"name"`
	Took time.Duration `json:"took_ns"`
}

// Verdict is how a run did against the gates. The zero Verdict has passed.
type Verdict struct {
	Failed  map[Gate]Failures `json:"failed,omitempty"`
	Longest Call              `json:"longest_call"`
}

// Fail records one failure.
func (v *Verdict) Fail(gate Gate, format string, args ...any) {
	v.add(gate, Failures{Count: 1, Examples: []string{fmt.Sprintf(format, args...)}})
}

func (v *Verdict) add(gate Gate, more Failures) {
	if v.Failed == nil {
		v.Failed = map[Gate]Failures{}
	}
	failures := v.Failed[gate]
	failures.Count += more.Count
	room := examplesPerGate - len(failures.Examples)
	failures.Examples = append(failures.Examples, more.Examples[:min(room, len(more.Examples))]...)
	v.Failed[gate] = failures
}

// Merge adds another part of the same run.
func (v *Verdict) Merge(other Verdict) {
	for gate, failures := range other.Failed {
		v.add(gate, failures)
	}
	v.noteCall(other.Longest)
}

func (v *Verdict) noteCall(call Call) {
	if call.Took > v.Longest.Took {
		v.Longest = call
	}
}

// Count returns the number of failures at all gates.
func (v *Verdict) Count() int {
	count := 0
	for _, failures := range v.Failed {
		count += failures.Count
	}
	return count
}

// Err names the gates that failed, with an example of each. It is nil if all held.
func (v *Verdict) Err() error {
	var parts []string
	for _, gate := range Gates() {
		if failures := v.Failed[gate]; len(failures.Examples) > 0 {
			parts = append(parts, fmt.Sprintf("%d %s (first: %s)", failures.Count, gate, failures.Examples[0]))
		}
	}
	if len(parts) == 0 {
		return nil
	}
	return fmt.Errorf("gates failed: %s", strings.Join(parts, "; "))
}
