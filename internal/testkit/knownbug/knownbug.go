// Package knownbug marks the tests of open bugs as expected to fail. Each id has an entry in docs/reference/known-issues.md.
package knownbug

import (
	"bytes"
	"context"
	"os"
	"os/exec"
	"regexp"
	"syscall"
	"testing"
	"time"
)

const (
	// runVariable names the test that runs unmarked. Set it to "all" to see every open bug fail.
	runVariable = "SHOAL_KNOWN_BUG"
	// timeout is how long a marked test may run. One that takes longer has hung.
	timeout = 10 * time.Minute
)

// Open must be the first call of a top-level test that the bug makes fail in every run. It runs the test in a process of
// its own, and skips it here if it failed there with a message that contains the symptom. Any other result fails the
// run: the bug is fixed, or the test is blunt, or something else is broken.
func Open(t *testing.T, id, symptom string) {
	t.Helper()
	expect(t, id, symptom, timeout)
}

// OnRequest is for a test that shows its bug only in some runs, or that costs too much for every run. Such a test
// runs only when it is asked for, and then unmarked.
func OnRequest(t *testing.T, id string) {
	t.Helper()
	if !isChosen(t) {
		t.Skipf("the test of known bug %s is costly or depends on luck, so it runs only with %s=%s", id, runVariable, t.Name())
	}
}

func isChosen(t *testing.T) bool {
	chosen := os.Getenv(runVariable)
	return chosen == t.Name() || chosen == "all"
}

func expect(t *testing.T, id, symptom string, limit time.Duration) {
	t.Helper()
	if isChosen(t) {
		return
	}
	t.Parallel() // its process shares nothing with this one
	ctx, cancel := context.WithTimeout(t.Context(), limit)
	defer cancel()
	child := exec.CommandContext(ctx, os.Args[0], "-test.v", "-test.run", "^"+regexp.QuoteMeta(t.Name())+"$")
	child.Env = append(os.Environ(), runVariable+"="+t.Name())
	// A hung test is killed with all that it has started.
	child.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	child.Cancel = func() error { return syscall.Kill(-child.Process.Pid, syscall.SIGKILL) }
	child.WaitDelay = 10 * time.Second
	output, err := child.CombinedOutput()

	says := func(text string) bool { return bytes.Contains(output, []byte(text)) }
	switch {
	case ctx.Err() != nil:
		t.Fatalf("the test of known bug %s hangs\n%s", id, output)
	case says("--- FAIL: "+t.Name()+" ") && says(symptom):
		t.Skipf("known bug %s: the test fails, as expected\n%s", id, output)
	case err != nil:
		t.Fatalf("the test of known bug %s has failed without saying %q: %v\n%s", id, symptom, err, output)
	case says("--- SKIP: " + t.Name() + " "):
		t.Skipf("the test of known bug %s cannot run here\n%s", id, output)
	default:
		t.Fatalf("the test of known bug %s has passed: if the bug is fixed, take out its mark and its known issue", id)
	}
}
