package node_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shoal-fs/shoal/internal/base/bucket"
	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/ops/admin"
	"github.com/shoal-fs/shoal/internal/ops/salvage"
	"github.com/shoal-fs/shoal/internal/proto/config"
	"github.com/shoal-fs/shoal/internal/server/namespace"
	"github.com/shoal-fs/shoal/internal/server/tier"
	"github.com/shoal-fs/shoal/internal/server/watermark"
)

func TestASalvageAfterTheWayBackBringsNothingOfTheUpgradeBack(t *testing.T) {
	salvageAfterTheWayBack(t, false, false)
}

func TestASalvageWithNoWatermarksFindsTheWayBackByItsSeals(t *testing.T) {
	salvageAfterTheWayBack(t, true, true)
}

// The upgrade's objects are under another prefix, so no salvage can take them, even if nothing has been written since.
func TestTheWayBackByARestoreLeavesNothingOfTheUpgrade(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, backup := unpackTree(t, "testdata/0.2.0-stopped.zip"), unpackTree(t, "testdata/0.2.0-stopped.zip").bucket
		s.start(3)
		s.plant("undone")
		check(t, s.admin.Stop(t.Context(), nil))
		s.crash()
		check(t, s.restoreFrom(backup))

		c := must(admin.Config(t.Context(), s.bucket))
		check(t, s.bucket.Delete(t.Context(), []string{config.Key, watermark.Key(c.Cluster)}))
		o := salvage.Options{Bucket: s.bucket, Random: ident.SeededRandom(4), Cluster: c.Cluster, NodesEnded: true}
		check(t, must(o.Examine(t.Context())).Apply(t.Context()))
		s.start(5)
		defer s.crash()
		s.checkListing()
	})
}

// sealAsAnEarlierRelease stores the first shard's checkpoint again, with a note that names no life, behind the upgrade's.
func sealAsAnEarlierRelease(t *testing.T, b bucket.Bucket, c *config.Config) {
	base := c.Shards[0].Base
	store := must(tier.New(tier.Options{Bucket: b, Random: ident.SeededRandom(5)}).Open(t.Context(), 0, c.Epoch+1, base.Manifest))
	defer store.Close()
	check(t, tier.RetryWhileCold(t.Context(), func() error {
		summary, err := namespace.View{Map: store}.Summary()
		if err == nil {
			store.Put(summary.Entry())
		}
		return err
	}))
	frozen := store.Freeze()
	frozen.Note = append([]byte{1}, watermark.At(base.Through, time.Now().Add(time.Hour)).Note(0)[1:17]...)
	_, _, err := frozen.Write(t.Context())
	check(t, err)
}

func salvageAfterTheWayBack(t *testing.T, writtenSince, withoutWatermarks bool) {
	synctest.Test(t, func(t *testing.T) {
		s := unpackTree(t, "testdata/0.2.0-stopped.zip")
		backup := map[string][]byte{}
		objects, _, err := s.bucket.List(t.Context(), "", "")
		check(t, err)
		for _, object := range objects {
			backup[object.Key], _, err = s.bucket.Get(t.Context(), object.Key, bucket.Range{})
			check(t, err)
		}
		s.start(3)
		s.plant("undone")
		check(t, s.admin.Stop(t.Context(), nil))
		s.crash()
		for key, object := range backup {
			must(s.bucket.Put(t.Context(), key, object, bucket.Always))
		}
		for _, name := range []string{"a", "b", "c"} {
			check(t, os.RemoveAll(filepath.Join(s.dir, name)))
		}

		c := must(admin.Config(t.Context(), s.bucket))
		if writtenSince {
			sealAsAnEarlierRelease(t, s.bucket, c)
		}
		if withoutWatermarks {
			check(t, s.bucket.Delete(t.Context(), []string{watermark.Key(c.Cluster)}))
		}
		check(t, s.bucket.Delete(t.Context(), []string{config.Key}))
		o := salvage.Options{Bucket: s.bucket, Random: ident.SeededRandom(4), Cluster: must(creds.Load(filepath.Join(s.dir, "node.pem"))).Cluster()}
		if o.NodesEnded = withoutWatermarks; withoutWatermarks { // Only a calendar could say which of the two releases ran last.
			if _, err := o.Examine(t.Context()); !errors.Is(err, salvage.ErrRunsInDoubt) {
				t.Fatalf("without a ruling it gives %v", err)
			}
			o.UnlistedRuns = salvage.KeepRuns
		}
		check(t, must(o.Examine(t.Context())).Apply(t.Context()))
		s.start(5)
		defer s.crash()
		s.checkListing()
	})
}
