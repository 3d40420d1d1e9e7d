package main

import (
	"fmt"
	"io"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
)

// fake returns a test whose program is a shell script.
func fake(t *testing.T, name, script string) test {
	path := filepath.Join(t.TempDir(), "fake.test")
	if err := os.WriteFile(path, []byte("#!/bin/sh\necho '=== RUN'\n"+script), 0o755); err != nil {
		t.Fatal(err)
	}
	return test{&program{pkg: "p", path: path, realTime: true}, name}
}

func TestOnlyATestThatSaysSoAndExitsCleanlyHasPassed(t *testing.T) {
	for script, want := range map[string]outcome{
		"echo '--- PASS: TestX (0.1s)'":               passed,
		"echo '--- SKIP: TestX (0.1s)'":               skipped,
		"echo '--- FAIL: TestX (0.1s)'; exit 1":       failed,
		"echo '--- PASS: TestX (0.1s)'; exit 66":      failed,
		"echo '--- PASS: TestX (0.1s)'; kill -9 $$":   failed,
		"echo '--- PASS: TestXY (0.1s)'":              failed,
		"echo 'testing: warning: no tests to run'":    failed,
		"echo '    --- PASS: TestX (0.1s)'; echo end": failed,
	} {
		results := newReport(io.Discard, false)
		queue{processors: 2}.run(t.Context(), []test{fake(t, "TestX", script)}, results.add)
		if got, err := results.all[0].outcome, results.close(); got != want || (err == nil) != (want == passed) {
			t.Errorf("%s: the outcome is %d, want %d, and the run's error is %v", script, got, want, err)
		}
	}
}

func TestTheLongestGoFirstAndNoneOverdrawsTheBudget(t *testing.T) {
	log := filepath.Join(t.TempDir(), "log")
	var tests []test
	for _, name := range []string{"TestShort", "TestLong", "TestMiddle"} {
		tests = append(tests, fake(t, name, fmt.Sprintf("echo +%s >>%s; sleep 0.1; echo -%[1]s >>%[2]s", name, log)))
	}
	// Each needs two of the three processors, so they must take turns.
	queue{processors: 3, costs: costs{"p.TestLong": {60, 36}, "p.TestMiddle": {9, 6}}}.run(t.Context(), tests, func(result) {})
	got, err := os.ReadFile(log)
	if want := "+TestLong -TestLong +TestMiddle -TestMiddle +TestShort -TestShort"; strings.Join(strings.Fields(string(got)), " ") != want {
		t.Errorf("the order is %q (%v), want %q", got, err, want)
	}
}

func TestSimulationsRunInWhatRealTestsLeaveUnused(t *testing.T) {
	q := queue{processors: 4, costs: costs{"p.Cluster": {100, 120}}}
	cluster, simulation := test{&program{pkg: "p", realTime: true}, "Cluster"}, test{&program{pkg: "p"}, "Simulation"}
	beside := q.load(cluster) // It reserves all four processors, and uses 1.2.
	for started, want := range []bool{true, true, false} {
		if got := q.admits(simulation, beside); got != want {
			t.Errorf("beside the cluster and %d simulations, another is admitted: %v", started, got)
		}
		beside.used += q.load(simulation).used
	}
	if q.admits(cluster, q.load(cluster)) {
		t.Error("two clusters have reserved the same processors")
	}
	if !q.admits(cluster, load{used: 4 * processor}) {
		t.Error("a cluster waits for simulations")
	}
}

func TestASharesSizeFollowsWhatTheTestUses(t *testing.T) {
	q := queue{processors: 32, costs: costs{"p.Busy": {100, 600}, "p.Serial": {300, 310}, "p.Idle": {150, 20}, "p.Huge": {10, 200}}}
	for name, want := range map[string][2]int{"Busy": {16, 5}, "Serial": {4, 1}, "Idle": {1, 1}, "Huge": {32, 2}, "New": {2, 1}} {
		got := [2]int{q.share(test{&program{pkg: "p", realTime: true}, name}), q.share(test{&program{pkg: "p"}, name})}
		if got != want {
			t.Errorf("%s gets %v processors in real and in virtual time, want %v", name, got, want)
		}
	}
}

func TestCostsAreKeptAndForgotten(t *testing.T) {
	path, p := filepath.Join(t.TempDir(), "costs"), &program{pkg: "p", race: true}
	known := costs{"p.TestGone+race": {50, 50}, "p.TestQuicker+race": {50, 50}}
	results := []result{{test: test{p, "TestQuicker"}, cost: cost{1, 1}}, {test: test{p, "TestNew"}, cost: cost{7, 20}}}
	for _, step := range []struct {
		whole bool
		want  costs
	}{
		{false, costs{"p.TestGone+race": {50, 50}, "p.TestNew+race": {7, 20}}},
		{true, costs{"p.TestNew+race": {7, 20}}},
	} {
		known.update(results, step.whole)
		if err := known.write(path); err != nil {
			t.Fatal(err)
		}
		if got, err := readCosts(path); err != nil || !reflect.DeepEqual(got, step.want) {
			t.Errorf("the costs are %v (%v), want %v", got, err, step.want)
		}
	}
}

func TestTheCauseOfEachFailureIsRepeatedAtTheEnd(t *testing.T) {
	var out strings.Builder
	results := newReport(&out, false)
	output := "    a_test.go:7: the frame is short\n    devtest.go:9: n0.log:\nnoise\n        FAIL: a.txtar:5: timed out\n--- FAIL: TestX (1s)\n"
	results.add(result{test: fake(t, "TestX", ""), output: []byte(output)})
	out.Reset()
	want := "FAIL p.TestX\n    FAIL: a.txtar:5: timed out\n    --- FAIL: TestX (1s)\n    a_test.go:7: the frame is short\nThe tests took"
	if results.close() == nil || !strings.HasPrefix(out.String(), want) {
		t.Errorf("the report ends with\n%s", &out)
	}
}
