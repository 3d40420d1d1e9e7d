package main

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"regexp"
	"strings"
	"time"
)

const (
	progressEvery = time.Minute
	// shownBytes is how much of each end of a test's output is shown. It has room for the stacks of a small cluster.
	shownBytes = 256 << 10
	// shownCauses is how many lines of each kind are shown again at the end.
	shownCauses = 6
)

// report prints failures as they come, and a line of progress now and then.
type report struct {
	to           io.Writer
	showSkips    bool
	all          []result // without their output
	failures     []string
	counts       map[outcome]int
	began, spoke time.Time
}

func newReport(to io.Writer, showSkips bool) *report {
	return &report{to: to, showSkips: showSkips, counts: map[outcome]int{}, began: time.Now(), spoke: time.Now()}
}

func (r *report) add(done result) {
	r.counts[done.outcome]++
	switch {
	case done.outcome == failed:
		fmt.Fprintf(r.to, "\nFAIL %s after %.0f s\n%s\n", done.id(), done.wall, ends(done.output))
	case done.outcome == skipped && r.showSkips:
		fmt.Fprintf(r.to, "\nSKIP %s\n%s\n", done.id(), ends(done.output))
	}
	if done.outcome == failed {
		r.failures = append(r.failures, fmt.Sprintf("FAIL %s\n%s", done.id(), causes(done.output)))
	}
	done.output = nil
	r.all = append(r.all, done)
	if time.Since(r.spoke) >= progressEvery {
		r.spoke = time.Now()
		fmt.Fprintf(r.to, "After %.0f s, %d tests have ended.\n", time.Since(r.began).Seconds(), len(r.all))
	}
}

// ends leaves out the lines that only say that a test has begun or passed, and then the middle of what is still long.
func ends(output []byte) string {
	var kept strings.Builder
	for line := range strings.Lines(string(output)) {
		if trimmed := strings.TrimSpace(line); !strings.HasPrefix(trimmed, "--- PASS") && !strings.HasPrefix(trimmed, "=== ") {
			kept.WriteString(line)
		}
	}
	text := kept.String()
	if len(text) <= 2*shownBytes {
		return text
	}
	return fmt.Sprintf("%s\n[%d bytes are left out]\n%s", text[:shownBytes], len(text)-2*shownBytes, text[len(text)-shownBytes:])
}

var (
	verdictLine = regexp.MustCompile(`(?m)^\s*(--- FAIL|FAIL: |panic: |fatal error: |WARNING: DATA RACE).{0,300}`)
	// A message that ends in a colon only heads a log.
	messageLine = regexp.MustCompile(`(?m)^ +\w+\.go:\d+: .*[^:\n]$`)
)

// causes returns the first lines of a failed test's output that give a verdict, and its last messages.
func causes(output []byte) string {
	var text strings.Builder
	messages := messageLine.FindAll(output, -1)
	for _, line := range append(verdictLine.FindAll(output, shownCauses), messages[max(len(messages)-shownCauses, 0):]...) {
		fmt.Fprintf(&text, "    %.300s\n", bytes.TrimSpace(line))
	}
	return text.String()
}

// close prints each failure's cause again, since a log is often cut to its end, and then the totals. It fails if any test has, or if none has passed.
func (r *report) close() error {
	var cpu float64
	for _, done := range r.all {
		cpu += done.cpu
	}
	fmt.Fprint(r.to, strings.Join(r.failures, ""))
	fmt.Fprintf(r.to, "The tests took %.0f s, and %.0f processor-seconds.\n", time.Since(r.began).Seconds(), cpu)
	fmt.Fprintf(r.to, "%d passed, %d failed, %d skipped\n", r.counts[passed], r.counts[failed], r.counts[skipped])
	switch {
	case r.counts[failed] > 0:
		return errors.New("tests have failed")
	case r.counts[passed] == 0:
		return errors.New("no test has passed")
	}
	return nil
}
