package node_test

import (
	"context"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/level"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/ops/admin"
	"github.com/shoal-fs/shoal/internal/ops/salvage"
	"github.com/shoal-fs/shoal/internal/proto/config"
	"github.com/shoal-fs/shoal/internal/server/control"
	"github.com/shoal-fs/shoal/internal/server/namespace"
	"github.com/shoal-fs/shoal/internal/server/tier"
)

func (s *site) config() *config.Config { return must(admin.Config(s.Context(), s.bucket)) }

func (s *site) finalize() {
	ctx, cancel := context.WithTimeout(s.Context(), time.Minute)
	defer cancel()
	check(s.T, s.admin.Finalize(ctx, nil))
}

func (s *site) stop() {
	check(s.T, s.admin.Stop(s.Context(), nil))
	s.crash()
}

// expectShardsAt reads the level in each checkpoint of a stopped tree.
func (s *site) expectShardsAt(want level.Level) {
	s.Helper()
	c := s.config()
	for id, shard := range c.Shards {
		store := must(tier.New(tier.Options{Bucket: s.bucket, Random: ident.SeededRandom(5)}).Open(s.Context(), ident.Shard(id), c.Epoch+1, shard.Base.Manifest))
		check(s.T, tier.RetryWhileCold(s.Context(), func() error {
			summary, err := namespace.View{Map: store}.Summary()
			if err == nil && summary.Level.Number() != want.Number() {
				s.Errorf("shard %d is at level %v, want %v", id, summary.Level, want)
			}
			return err
		}))
		store.Close()
	}
}

// crashWhileFinalizing leaves a tree whose configuration is finalized, and of whose shards only some have entered the level.
func (s *site) crashWhileFinalizing() {
	s.net.Isolate("c")
	_, _, err := control.Finalize.Call(s.Context(), s.admin.Client, "a:1", nil)
	check(s.T, err)
	time.Sleep(time.Second) // which is too short for the shards of c to be taken over
	s.crash()
	if c := s.config(); !c.EnteringLevel() {
		s.Fatalf("the crash has come at level %v, with level %v offered", c.Level, c.Offered)
	}
}

func TestATreeThatCrashedWhileFinalizingOpensWhole(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := unpackTree(t, "testdata/"+level.PreviousRelease+"-crashed.zip")
		s.start(3)
		s.plant("new")
		listing := s.listing()
		check(t, s.admin.AwaitSettled(t.Context(), func(string) {}))
		s.crashWhileFinalizing()

		s.start(4)
		s.expectListing(listing)
		for s.inner.Level() < level.Current { // with no further command
			time.Sleep(time.Second)
		}
		s.stop()
		s.expectShardsAt(level.Current)
	})
}

func TestATreeStaysAtThePreviousLevelUntilItIsFinalized(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := unpackTree(t, "testdata/"+level.PreviousRelease+"-stopped.zip")
		s.start(3)
		s.plant("new")
		s.stop()
		s.expectShardsAt(level.Previous)

		s.admin.Client = wire.NewClient(wire.ClientOptions{Network: s.net.Host("operator"), Credential: must(creds.Load(filepath.Join(s.dir, "node.pem")))})
		defer s.admin.Client.Close()
		s.finalize() // with no node, so the shards enter the level at the next start
		s.start(4)
		s.finalize()
		s.stop()
		s.expectShardsAt(level.Current)
	})
}

// Were the level lost, a node of the previous release could join, and would drop what the shards have stored since.
func TestASalvageWithNoConfigurationKeepsTheLevel(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, want := range []level.Level{level.Previous, level.Current} {
			s := unpackTree(t, "testdata/"+level.PreviousRelease+"-stopped.zip")
			if s.start(3); want == level.Current {
				s.finalize()
			}
			s.plant("new")
			s.stop()
			for _, name := range []string{"a", "b", "c"} {
				check(t, os.RemoveAll(filepath.Join(s.dir, name)))
			}
			check(t, s.bucket.Delete(t.Context(), []string{config.Key}))
			o := salvage.Options{Bucket: s.bucket, Random: ident.SeededRandom(4), Cluster: must(creds.Load(filepath.Join(s.dir, "node.pem"))).Cluster()}
			check(t, must(o.Examine(t.Context())).Apply(t.Context()))
			if got := s.config().Level; got.Number() != want.Number() {
				t.Errorf("the new configuration has level %v, want %v", got, want)
			}
		}
	})
}

// A node that has yet to hear of the level is staged by taking the level out of the configuration of a stopped tree.
func TestAShardKeepsItsLevelOnNodesThatHaveNotHeardOfIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := unpackTree(t, "testdata/"+level.PreviousRelease+"-stopped.zip")
		s.start(3)
		s.finalize()
		s.stop()
		behind := s.config()
		behind.Level, behind.Offered = level.Previous, level.Previous
		check(t, s.bucket.Delete(t.Context(), []string{config.Key}))
		must(config.NewStore(s.bucket, ident.SeededRandom(5)).Replace(t.Context(), behind))

		s.start(4)
		s.plant("taken over")
		check(t, s.admin.AwaitSettled(t.Context(), func(string) {}))
		check(t, s.nodes[0].Drain(t.Context()))
		s.plant("handed off")
		s.stop()
		s.expectShardsAt(level.Current)
	})
}
