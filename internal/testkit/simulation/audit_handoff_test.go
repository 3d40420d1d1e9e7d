package simulation_test

import (
	"syscall"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/ops/auditsearch"
	"github.com/shoal-fs/shoal/internal/proto/config"
	"github.com/shoal-fs/shoal/internal/proto/event"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

// The shard leaves a node that has yet to ship its events, for one that has shipped already.
func TestAShipmentOfEventsFollowsAShardThatMoves(t *testing.T) {
	t.Parallel()
	inWorld(t, simcluster.Options{Seed: 1, Nodes: 3, Shards: 1}, func(w world) {
		c := w.client("artist")
		w.create(c, ident.Root, "f", syscall.S_IFREG)
		w.SlowBucket(ident.NodeName(w.owner(ident.Root)), 500*time.Millisecond)
		w.must(w.Admin().ChangePolicy(w.ctx, config.PolicyChange{Audit: new(true)}))
		time.Sleep(5 * time.Second) // The command's own event is shipped meanwhile.
		ship := func() (wait func() error) {
			defer time.Sleep(100 * time.Millisecond)
			return background(func() error { return w.Admin().ShipEvents(w.ctx) })
		}
		w.must(c.Rename(w.ctx, root, fsop.Rename{Dir: ident.Root, Name: "f", NewDir: ident.Root, NewName: "g"}))
		earlier := ship()
		w.must(c.Remove(w.ctx, root, fsop.Remove{Dir: ident.Root, Name: "g"}))
		queued := ship()
		w.must(w.handOff())
		w.must(queued())
		result, err := auditsearch.Search(w.ctx, w.Bucket, nil, auditsearch.Query{Ops: []event.Op{event.Remove}})
		w.must(err)
		w.expect("the count of removals in the log", len(result.Found), 1)
		w.must(earlier())
	})
}
