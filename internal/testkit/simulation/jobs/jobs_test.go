package jobs_test

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/shoal-fs/shoal/internal/base/rule"
	"github.com/shoal-fs/shoal/internal/ops/trees"
	"github.com/shoal-fs/shoal/internal/server/namespace"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
	"github.com/shoal-fs/shoal/internal/testkit/simulation/jobs"
)

var (
	seeds  = flag.String("seeds", "", "the seeds to simulate, as FIRST-LAST, if not a small sample")
	traces = flag.String("traces", filepath.Join(os.TempDir(), "shoal-traces"), "the folder in which failing seeds leave their traces")
)

func simulate(t *testing.T, seed uint64) (outcome jobs.Outcome, trace []byte, err error) {
	var log bytes.Buffer
	synctest.Test(t, func(t *testing.T) { outcome, err = jobs.Run(t.Context(), seed, &log) })
	return outcome, log.Bytes(), err
}

func TestSeeds(t *testing.T) {
	first, last := uint64(1), uint64(24)
	if simcluster.RaceDetector || testing.Short() {
		last = 3
	}
	if _, err := fmt.Sscanf(*seeds, "%d-%d", &first, &last); *seeds != "" && (err != nil || first > last) {
		t.Fatalf("-seeds takes FIRST-LAST, not %q", *seeds)
	}
	for seed := first; seed <= last; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			outcome, trace, err := simulate(t, seed)
			if err != nil {
				path := filepath.Join(*traces, fmt.Sprintf("jobs-%d.log", seed))
				t.Fatalf("seed %d failed, and its trace is %s:\n%v", seed, path, errors.Join(err, os.MkdirAll(*traces, 0o755), os.WriteFile(path, trace, 0o644)))
			}
			t.Logf("%+v", outcome)
		})
	}
}

func TestSomeSeedFailsWithoutEachRule(t *testing.T) {
	if simcluster.RaceDetector || testing.Short() {
		t.Skip("it takes many seeds")
	}
	const mostSeeds = 200
	for omitted, failure := range map[*rule.Rule]string{trees.RuleCatchUp: "lacks some", namespace.RuleCondemnedStay: "has lost tokens"} {
		t.Run(omitted.Name(), func(t *testing.T) {
			defer omitted.Omit()()
			for seed := range uint64(mostSeeds) {
				if _, _, err := simulate(t, seed); err != nil && strings.Contains(err.Error(), failure) {
					t.Logf("seed %d: %v", seed, err)
					return
				}
			}
			t.Errorf("%d seeds pass", mostSeeds)
		})
	}
}
