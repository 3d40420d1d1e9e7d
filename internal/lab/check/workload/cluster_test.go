package workload_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shoal-fs/shoal/internal/lab/check/history"
	"github.com/shoal-fs/shoal/internal/lab/check/view"
	"github.com/shoal-fs/shoal/internal/lab/check/workload"
	"github.com/shoal-fs/shoal/internal/proto/lease"
	"github.com/shoal-fs/shoal/internal/server/namespace"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

// simulate runs three clients on a simulated cluster for as long as meanwhile takes, and judges what they saw.
func simulate(t *testing.T, immutable bool, meanwhile func(*simcluster.Cluster)) (verdict *history.Verdict) {
	synctest.Test(t, func(t *testing.T) {
		cluster, err := simcluster.Up(t.Context(), simcluster.Options{Seed: 1})
		if err != nil {
			t.Fatal(err)
		}
		defer cluster.Close()
		dial := func(name string) view.FS {
			connected, err := cluster.Client(t.Context(), name, "a")
			if err != nil {
				t.Fatal(err)
			}
			fs, err := view.Of(t.Context(), connected)
			if err != nil {
				t.Fatal(err)
			}
			return fs
		}
		options := workload.Options{Seed: 1, Root: "check", Sets: 1, Pace: 50 * time.Millisecond, LedgerDirs: 4, LargestFile: 1 << 20}
		setup := dial("setup")
		if immutable {
			options.MakeImmutable = setup.(view.Publisher).MakeImmutable
		}
		run, err := workload.Start(t.Context(), options, setup)
		if err != nil {
			t.Fatal(err)
		}
		for i := range 3 {
			name := fmt.Sprint("c", i)
			run.Join(name, dial(name))
		}
		meanwhile(cluster)
		run.Stop()
		if audited := run.Audit(t.Context(), dial("audit")); audited.Files == 0 {
			t.Error("the ledger is empty")
		}
		verdict = run.History().Check()
	})
	return verdict
}

func TestAClusterThatLosesANodePasses(t *testing.T) {
	verdict := simulate(t, false, func(cluster *simcluster.Cluster) {
		time.Sleep(6 * time.Second)
		cluster.Kill("n1")
		time.Sleep(8 * time.Second)
	})
	if err := verdict.Err(); err != nil {
		t.Fatal(err)
	}
	if verdict.Changes < 100 || verdict.LongestStall < time.Second {
		t.Errorf("%d changes and a stall of %v: the load did not meet the fault", verdict.Changes, verdict.LongestStall)
	}
}

func TestEveryModelNoticesLeasesThatAreNotRevoked(t *testing.T) {
	defer lease.RuleRevoke.Omit()()
	verdict := simulate(t, false, func(*simcluster.Cluster) { time.Sleep(12 * time.Second) })
	folder := t.TempDir()
	if err := verdict.Save(folder); err != nil {
		t.Fatal(err)
	}
	for _, kind := range []history.Kind{history.File, history.Log, history.Names} {
		if pictures, _ := filepath.Glob(filepath.Join(folder, string(kind)+"-*.html")); len(pictures) == 0 {
			t.Errorf("no %s was found to be stale: %v", kind, verdict.Err())
		}
	}
	saved, err := os.ReadFile(filepath.Join(folder, "history.jsonl"))
	if lines := strings.Count(string(saved), "\n"); err != nil || lines != verdict.Ops {
		t.Errorf("%d of %d operations were saved: %v", lines, verdict.Ops, err)
	}
}

func TestImmutableReleasesPassThroughTheLossOfANode(t *testing.T) {
	verdict := simulate(t, true, func(cluster *simcluster.Cluster) {
		time.Sleep(4 * time.Second)
		cluster.Kill("n1")
		time.Sleep(6 * time.Second)
	})
	if err := verdict.Err(); err != nil {
		t.Fatal(err)
	}
}

func TestImmutableReleasesAreChangedWithoutTheirRule(t *testing.T) {
	verdict := simulate(t, true, func(*simcluster.Cluster) {
		defer namespace.RuleImmutable.Omit()()
		time.Sleep(8 * time.Second)
	})
	if err := verdict.Err(); err == nil || !strings.Contains(err.Error(), "an immutable tree has been changed") {
		t.Fatal(err)
	}
}
