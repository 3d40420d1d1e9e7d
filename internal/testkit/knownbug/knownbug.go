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
	// timeout is how long a marked test may run. One that takes longer has hung, which is a failure too.
	timeout = 5 * time.Minute
)

// Open must be the first call of a top-level test that the bug makes fail. It runs the test in a process of its own, and skips it here if it failed there.
// If it passed, the bug is fixed or the test is blunt, and that fails the run.
func Open(t *testing.T, id string) {
	t.Helper()
	expect(t, id, timeout, t.Fatalf)
}

// Race is Open for a bug that the test shows only in some runs, so a pass is only reported.
func Race(t *testing.T, id string) {
	t.Helper()
	expect(t, id, timeout, t.Skipf)
}

// OnRequest is for a test that takes too much time or memory for every run. It runs only when it is asked for, unmarked.
func OnRequest(t *testing.T, id string) {
	t.Helper()
	if !isChosen(t) {
		t.Skipf("the test of known bug %s is costly, so it runs only with %s=%s", id, runVariable, t.Name())
	}
}

func isChosen(t *testing.T) bool {
	chosen := os.Getenv(runVariable)
	return chosen == t.Name() || chosen == "all"
}

func expect(t *testing.T, id string, limit time.Duration, unexpectedPass func(string, ...any)) {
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

	switch {
	case ctx.Err() != nil:
		t.Skipf("known bug %s: the test hangs", id)
	case !bytes.Contains(output, []byte("=== RUN   "+t.Name()+"\n")):
		t.Fatalf("the test of known bug %s did not start: %v\n%s", id, err, output)
	case err != nil:
		t.Skipf("known bug %s: the test fails, as expected\n%s", id, output)
	case bytes.Contains(output, []byte("--- SKIP: "+t.Name()+" ")):
		t.Skipf("the test of known bug %s cannot run here\n%s", id, output)
	default:
		unexpectedPass("the test of known bug %s has passed: if the bug is fixed, take out its mark and its known issue", id)
	}
}
