package disaster_test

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
	"github.com/shoal-fs/shoal/internal/ops/salvage"
	"github.com/shoal-fs/shoal/internal/server/namespace"
	"github.com/shoal-fs/shoal/internal/server/shard"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
	"github.com/shoal-fs/shoal/internal/testkit/simulation/disaster"
)

var (
	seeds  = flag.String("seeds", "", "the seeds to simulate, as FIRST-LAST, if not a small sample")
	traces = flag.String("traces", filepath.Join(os.TempDir(), "shoal-traces"), "the folder in which failing seeds leave their traces")
)

func simulate(t *testing.T, seed uint64) (outcome disaster.Outcome, trace []byte, err error) {
	var log bytes.Buffer
	synctest.Test(t, func(t *testing.T) { outcome, err = disaster.Run(t.Context(), seed, &log) })
	return outcome, log.Bytes(), err
}

func TestSeeds(t *testing.T) {
	if *seeds != "" {
		var first, last uint64
		if _, err := fmt.Sscanf(*seeds, "%d-%d", &first, &last); err != nil || first > last {
			t.Fatalf("-seeds takes FIRST-LAST, not %q", *seeds)
		}
		simulateSeeds(t, first, last)
		return
	}
	plain, withErrands := uint64(24), uint64(12)
	if simcluster.RaceDetector || testing.Short() {
		plain, withErrands = 2, 1
	}
	simulateSeeds(t, 1, plain)
	simulateSeeds(t, disaster.FirstWithErrands, disaster.FirstWithErrands+withErrands-1)
	simulateSeeds(t, disaster.FirstWithSnapshots, disaster.FirstWithSnapshots+withErrands-1)
	simulateSeeds(t, disaster.FirstWithPublishers, disaster.FirstWithPublishers+withErrands-1)
	simulateSeeds(t, disaster.FirstWithOutages, disaster.FirstWithOutages+withErrands-1)
}

func TestClientsRememberTheirWritesThroughASalvageWithoutTheConfiguration(t *testing.T) {
	simulateSeeds(t, 5_007_054, 5_007_054)
}

func simulateSeeds(t *testing.T, first, last uint64) {
	for seed := first; seed <= last; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			outcome, trace, err := simulate(t, seed)
			if err != nil {
				path := filepath.Join(*traces, fmt.Sprintf("disaster-%d.log", seed))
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
	const mostSeeds = 60
	for _, c := range []struct {
		rule    *rule.Rule
		failure string
	}{
		{salvage.RuleReadJournals, "has lost its"},
		{salvage.RuleBoundByLoss, "has lost its"},
		{shard.RuleSweepSparesSalvaged, "from before a salvage"},
		{namespace.RuleNoShortPublication, "takes a link"},
	} {
		t.Run(c.rule.Name(), func(t *testing.T) {
			defer c.rule.Omit()()
			for seed := range uint64(mostSeeds) {
				if _, _, err := simulate(t, seed); err != nil && strings.Contains(err.Error(), c.failure) {
					t.Logf("seed %d: %v", seed, err)
					return
				}
			}
			t.Errorf("%d seeds pass", mostSeeds)
		})
	}
}

// In this seed an old owner's last records have outlived a successor that gave their positions to other writes.
func TestARenameDoesNotRelyOnAReusedPosition(t *testing.T) {
	simulateSeeds(t, disaster.FirstWithOutages+15, disaster.FirstWithOutages+15)
}

func TestSomeSnapshotChangesIfASalvageKeepsThemAll(t *testing.T) {
	if simcluster.RaceDetector || testing.Short() {
		t.Skip("it takes many seeds")
	}
	defer salvage.RuleDropUnstoredMarks.Omit()()
	for seed := range uint64(60) {
		if _, _, err := simulate(t, disaster.FirstWithSnapshots+seed); err != nil && strings.Contains(err.Error(), "in snapshot") {
			t.Logf("seed %d: %v", disaster.FirstWithSnapshots+seed, err)
			return
		}
	}
	t.Error("all seeds pass")
}
