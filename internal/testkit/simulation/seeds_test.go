package simulation_test

import (
	"crypto/sha256"
	"errors"
	"flag"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/shoal-fs/shoal/internal/base/limit"
	"github.com/shoal-fs/shoal/internal/base/rule"
	"github.com/shoal-fs/shoal/internal/lab/check/history"
	"github.com/shoal-fs/shoal/internal/proto/lease"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
	"github.com/shoal-fs/shoal/internal/testkit/simulation"
)

var (
	seeds  = flag.String("seeds", "", "the seeds to simulate, as FIRST-LAST, if not a small sample")
	omit   = flag.String("omit", "", "the name of a rule to leave out, to see how many seeds notice")
	traces = flag.String("traces", filepath.Join(os.TempDir(), "shoal-traces"), "the folder in which failing seeds leave their traces")
	keep   = flag.Bool("keep", false, "keep the traces of seeds that pass too")
)

// simulate runs a seed. Its trace is written as it goes, so that it outlives a panic or a hang.
func simulate(t *testing.T, seed uint64, folder string) (verdict *history.Verdict, err error) {
	if err := os.MkdirAll(folder, 0o755); err != nil {
		t.Fatal(err)
	}
	trace, err := os.Create(filepath.Join(folder, "trace.log"))
	if err != nil {
		t.Fatal(err)
	}
	defer trace.Close()
	digest := sha256.New()
	defer func() { t.Logf("trace digest %x", digest.Sum(nil)[:8]) }() // replay.sh compares it.
	synctest.Test(t, func(t *testing.T) {
		if verdict, err = simulation.Run(t.Context(), seed, io.MultiWriter(trace, digest)); err == nil && verdict.Err() != nil {
			err = errors.Join(verdict.Err(), verdict.Save(folder))
		}
	})
	return verdict, err
}

func TestSeeds(t *testing.T) {
	if ranAlone(t) {
		return
	}
	first, last := uint64(1), uint64(32)
	if simcluster.RaceDetector || testing.Short() {
		last = 6
	}
	if _, err := fmt.Sscanf(*seeds, "%d-%d", &first, &last); *seeds != "" && (err != nil || first > last) {
		t.Fatalf("-seeds takes FIRST-LAST, not %q", *seeds)
	}
	if *omit != "" {
		found := slices.IndexFunc(rule.All(), func(r *rule.Rule) bool { return r.Name() == *omit })
		if found < 0 {
			t.Fatalf("there is no rule %q", *omit)
		}
		t.Cleanup(rule.All()[found].Omit())
	}
	for seed := first; seed <= last; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			if !simulation.ShrinksLimits(seed) { // those that do all end before the others begin
				t.Parallel()
			}
			folder := filepath.Join(*traces, fmt.Sprintf("seed-%d-process-%d", seed, os.Getpid()))
			verdict, err := simulate(t, seed, folder)
			if err != nil {
				t.Fatalf("seed %d failed, and its trace is in %s:\n%v", seed, folder, err)
			}
			if verdict.Changes == 0 {
				t.Errorf("seed %d changed nothing", seed)
			}
			t.Logf("%d operations, %d changes, %d given up, longest stall %v", verdict.Ops, verdict.Changes, verdict.GivenUp, verdict.LongestStall)
			if *keep {
				t.Logf("its trace is in %s", folder)
			} else if err := os.RemoveAll(folder); err != nil {
				t.Error(err)
			}
		})
	}
}

// A limit that no seed reaches guards a path that has never met a fault.
func TestSeedsReachEveryLimit(t *testing.T) {
	if ranAlone(t) {
		return
	}
	if simcluster.RaceDetector || testing.Short() {
		t.Skip("it takes many seeds")
	}
	const mostSeeds = 300
	unreached := limit.All()
	for seed := uint64(1); len(unreached) > 0 && seed <= mostSeeds; seed++ {
		if simulation.ShrinksLimits(seed) {
			folder := filepath.Join(*traces, fmt.Sprintf("seed-%d-process-%d", seed, os.Getpid()))
			if _, err := simulate(t, seed, folder); err != nil {
				t.Errorf("seed %d failed, and its trace is in %s:\n%v", seed, folder, err)
			} else if err := os.RemoveAll(folder); err != nil {
				t.Error(err)
			}
			unreached = slices.DeleteFunc(unreached, (*limit.Declared).WasReached)
			t.Logf("after seed %d these are left: %q", seed, unreached)
		}
	}
	for _, l := range unreached {
		t.Errorf("no seed up to %d reaches the limit of %v", mostSeeds, l)
	}
}

func TestTheSimulatorCanFail(t *testing.T) {
	if ranAlone(t) {
		return
	}
	defer lease.RuleRevoke.Omit()()
	folder := t.TempDir()
	if _, err := simulate(t, 2, folder); err == nil || !strings.Contains(err.Error(), "not linearizable") {
		t.Errorf("without revocations the outcome is %v", err)
	}
	for _, name := range []string{"trace.log", "history.jsonl", "events.jsonl"} {
		if info, err := os.Stat(filepath.Join(folder, name)); err != nil || info.Size() == 0 {
			t.Errorf("the failure has left no %s: %v", name, err)
		}
	}
}
