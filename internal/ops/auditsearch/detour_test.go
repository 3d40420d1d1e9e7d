package auditsearch_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/ops/auditsearch"
	"github.com/shoal-fs/shoal/internal/proto/config"
	"github.com/shoal-fs/shoal/internal/proto/event"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

func TestAnEventHasTheAddressOfAWorkerThatTakesADetour(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx := t.Context()
		cluster := must(simcluster.Up(ctx, simcluster.Options{Shards: 1}))
		defer cluster.Close()
		operator, c := cluster.Admin(), must(cluster.Client(ctx, "desk", "a"))
		must(0, operator.ChangePolicy(ctx, config.PolicyChange{Audit: new(true)}))
		time.Sleep(5 * time.Second)
		current := must(operator.Config(ctx))
		cluster.Net.Partition([]string{"desk"}, []string{string(current.NodeByBoot(current.Shards[0].Newest().Owner).Name)})
		must(c.SetAttr(ctx, fsop.User{}, fsop.SetAttr{Ino: ident.Root, Mode: new(uint32(0o700))}))
		must(0, operator.ShipEvents(ctx))
		found := must(auditsearch.Search(ctx, cluster.Bucket, nil, auditsearch.Query{Ops: []event.Op{event.Chmod}})).Found
		if len(found) != 1 || found[0].Addr != "desk" {
			t.Errorf("the log has %+v", found)
		}
	})
}
