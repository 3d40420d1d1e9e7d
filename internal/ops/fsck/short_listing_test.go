package fsck_test

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/bucket"
	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/ops/salvage"
	"github.com/shoal-fs/shoal/internal/proto/config"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

// shortListings ends every listing of the first shard at a key, with a page that is well formed.
type shortListings struct {
	bucket.Bucket
	last string
}

func (b shortListings) List(ctx context.Context, prefix, after string) ([]bucket.Object, bool, error) {
	page, more, err := b.Bucket.List(ctx, prefix, after)
	return slices.DeleteFunc(page, func(o bucket.Object) bool { return strings.HasPrefix(o.Key, config.ShardPrefix(0)) && o.Key > b.last }), more, err
}

func TestASalvageNoticesACheckpointThatEveryListingHides(t *testing.T) {
	simulate(t, simcluster.Options{Seed: 1, Nodes: 3, Shards: 1}, func(w *world) {
		w.put(ident.Root, "old", 100)
		w.must(w.Admin().Flush(w.ctx, nil))
		listed, _, err := w.Bucket.List(w.ctx, config.ShardPrefix(0), "")
		w.must(err)
		w.put(ident.Root, "new", 100)
		w.must(w.Admin().Flush(w.ctx, nil))
		time.Sleep(5 * time.Second)
		w.Wipe(simcluster.AllNodes)
		options := salvage.Options{
			Bucket: shortListings{w.Bucket, listed[len(listed)-1].Key},
			Random: ident.SeededRandom(1), Cluster: w.Credential(creds.Admin).Cluster(), NodesEnded: true,
		}
		plan, err := options.Examine(w.ctx)
		if w.must(err); plan.Obstacles() == nil {
			w.Errorf("the salvage goes back to the older checkpoint: %+v", plan.Shards)
		}
	})
}
