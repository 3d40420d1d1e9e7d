package main

import (
	"errors"
	"fmt"
	"io"
	"strings"
	"time"
)

const (
	progressEvery = time.Minute
	// shownBytes is how much of each end of a test's output is shown.
	shownBytes = 16 << 10
)

// report prints failures as they come, and a line of progress now and then.
type report struct {
	to           io.Writer
	showSkips    bool
	all          []result // without their output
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

// close prints the totals. It fails if any test has, or if none has passed.
func (r *report) close() error {
	var cpu float64
	for _, done := range r.all {
		cpu += done.cpu
		if done.outcome == failed {
			fmt.Fprintln(r.to, "FAIL", done.id())
		}
	}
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
