//go:build !race

package simulation

import (
	"fmt"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shoal-fs/shoal/internal/base/rule"
	"github.com/shoal-fs/shoal/internal/frontend/fsclient"
	"github.com/shoal-fs/shoal/internal/lab/check/workload"
	"github.com/shoal-fs/shoal/internal/server/namespace"
	"github.com/shoal-fs/shoal/internal/server/shard"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

// cutHoldersInTurn runs the holders alone, through cuts that are longer than most seeds draw.
func cutHoldersInTurn(t *testing.T) (violation error) {
	synctest.Test(t, func(t *testing.T) {
		must := func(err error) {
			if err != nil {
				t.Fatal(err)
			}
		}
		r := &run{ctx: t.Context(), log: newTrace(io.Discard)}
		r.shape.load = workload.Options{Seed: 1, Root: "check", Pace: 150 * time.Millisecond}
		var err error
		r.Cluster, err = simcluster.Up(r.ctx, simcluster.Options{Seed: 1, Shards: 1})
		must(err)
		defer r.Close()
		r.holdings.init(r.ctx)
		must(r.startLoad())
		for i := range 2 {
			h := r.newHolder(i, fmt.Sprint("c", i))
			c, err := r.ClientWith(r.ctx, h.name, fsclient.Options{WriteObserver: h})
			must(err)
			h.start(c)
		}
		for round := 0; round < 30 && r.load.History().Check().Err() == nil; round++ {
			name := simcluster.Target(fmt.Sprint("c", round%2))
			time.Sleep(3 * time.Second)
			r.Cut(name)
			time.Sleep(13 * time.Second)
			r.Heal(name)
		}
		must(r.holdings.end(r.ctx))
		r.load.Stop()
		violation = r.load.History().Check().Err()
	})
	return violation
}

func TestTheHoldersChecksCanFail(t *testing.T) {
	if violation := cutHoldersInTurn(t); violation != nil {
		t.Fatal(violation)
	}
	for _, needed := range []*rule.Rule{
		namespace.RuleLocksExclude, namespace.RuleFence, shard.RuleBreakOnlySilent,
		namespace.RuleChangesRecall, namespace.RuleWriteBackFenced, shard.RuleCloseWaits,
	} {
		t.Run(needed.Name(), func(t *testing.T) {
			defer needed.Omit()()
			violation := cutHoldersInTurn(t)
			if violation == nil {
				t.Fatal("nothing went wrong without the rule")
			}
			t.Log(violation)
		})
	}
}
