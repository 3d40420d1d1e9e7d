package simulation_test

import (
	"context"
	"log/slog"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/bucket"
	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/ops/admin"
	"github.com/shoal-fs/shoal/internal/proto/cache"
	"github.com/shoal-fs/shoal/internal/server/node"
	"github.com/shoal-fs/shoal/internal/server/volume"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
	"github.com/shoal-fs/shoal/internal/testkit/simdisk"
)

// keysThatMayOnlyRead is one node's view of a bucket whose policy has changed.
type keysThatMayOnlyRead struct {
	bucket.Bucket
	changed *atomic.Bool
}

func (b keysThatMayOnlyRead) Put(ctx context.Context, key string, data []byte, only bucket.Condition) (etag bucket.ETag, _ error) {
	if b.changed.Load() {
		time.Sleep(10 * time.Millisecond)
		return etag, bucket.ErrDenied
	}
	return b.Bucket.Put(ctx, key, data, only)
}

// Its flush is repeated without end, so it never gives the stop up.
func TestAStopEndsThoughOneNodesProxyFailsItsFlush(t *testing.T) {
	t.Parallel()
	stopBehindFailingProxies(t, 3, 1)
}

func TestAStopEndsThoughMostNodesProxiesFailTheirFlushes(t *testing.T) {
	t.Parallel()
	stopBehindFailingProxies(t, 3, 2)
}

// The last node can witness for the other of its zone only from within that zone.
func TestAStopEndsThoughOnlyOneNodeOfSixCanFlush(t *testing.T) {
	t.Parallel()
	stopBehindFailingProxies(t, 6, 5)
}

// Its neighbour asks four other witnesses first.
func TestAStopSoonFindsTheOnlyNodeThatCanFlush(t *testing.T) {
	t.Parallel()
	inWorld(t, simcluster.Options{Seed: 1, Nodes: 6, Shards: 3}, func(w world) {
		w.newFile(w.client("writer"), ident.Root, "f", 200<<10)
		c := w.config()
		owner := c.NodeByBoot(c.Shards[ident.Root.Shard()].Newest().Owner)
		for _, n := range c.Nodes {
			if n.Zone != owner.Zone || n.Name == owner.Name {
				w.SetProxy(n.Name, failLargeBodies)
			}
		}
		ctx, cancel := context.WithTimeout(w.ctx, 70*time.Second)
		defer cancel()
		w.must(w.Admin().Stop(ctx, nil))
	})
}

func TestASignalStopsAllThoughTheOnlyNodeThatCanFlushHasBegunToDrain(t *testing.T) {
	t.Parallel()
	inWorld(t, simcluster.Options{Seed: 1, Shards: 3}, func(w world) {
		w.newFile(w.client("writer"), ident.Root, "f", 200<<10)
		sound := w.nodesBut(w.owner(ident.Root))[0]
		for _, name := range w.nodesBut(sound) {
			w.SetProxy(ident.NodeName(name), failLargeBodies)
		}
		ctx, cancel := context.WithTimeout(w.ctx, 3*time.Minute)
		defer cancel()
		var quits []func() error
		for _, name := range append([]string{sound}, w.nodesBut(sound)...) {
			quits = append(quits, background(func() error { return w.Joined(ident.NodeName(name)).Quit(ctx) }))
			for name == sound && !w.config().NodeByName(ident.NodeName(sound)).Leaving {
				time.Sleep(10 * time.Millisecond)
			}
		}
		for _, quit := range quits {
			if err := quit(); err != nil {
				w.Errorf("the cluster is still %v: %v", w.config().Run, err)
			}
		}
	})
}

func failLargeBodies(bodyBytes int) error {
	if bodyBytes > 100<<10 {
		return syscall.ECONNRESET
	}
	return nil
}

// stopBehindFailingProxies fails the large PUTs of so many nodes, among them the root's owner.
func stopBehindFailingProxies(t *testing.T, of, nodes int) {
	inWorld(t, simcluster.Options{Seed: 1, Nodes: of, Shards: 3}, func(w world) {
		w.newFile(w.client("writer"), ident.Root, "f", 200<<10)
		owner := ident.NodeName(w.owner(ident.Root))
		others := slices.DeleteFunc(w.Names(simcluster.AllNodes), func(name ident.NodeName) bool { return name == owner })
		for _, name := range append(others[:nodes-1], owner) {
			w.SetProxy(name, failLargeBodies)
		}
		ctx, cancel := context.WithTimeout(w.ctx, time.Duration(nodes)*time.Minute)
		defer cancel()
		if err := w.Admin().Stop(ctx, nil); err != nil {
			w.Errorf("after %d minutes the cluster is still %v: %v", nodes, w.config().Run, err)
		}
	})
}

// Five nodes could flush the sixth's shards, as they do when no stop is under way.
func TestAStopEndsThoughOneNodeMayNotWriteToTheBucket(t *testing.T) {
	t.Parallel()
	inWorld(t, simcluster.Options{Seed: 1, Nodes: 5, Shards: 6}, func(w world) {
		var changed atomic.Bool
		barred, err := node.Start(w.ctx, node.Options{
			Name: "n5", Zone: "c", Credential: w.Credential(creds.Node), Listen: "n5:7000", Network: w.Net.Host("n5"),
			Bucket: keysThatMayOnlyRead{w.Bucket, &changed}, Journal: simdisk.New(ident.SeededRandom(5)), JournalBytes: volume.MinLimit,
			Cache: cache.LocalOptions{MemoryBytes: 32 << 20}, MetadataBytes: 32 << 20,
			Clock: w.Clock("n5"), Random: ident.SeededRandom(6), Log: slog.New(slog.DiscardHandler),
		})
		w.must(err)
		defer barred.Close()
		_, err = w.Await(w.ctx, func(s *admin.Status) bool { return s.Balanced && w.config().NodeByName("n5").InService() })
		w.must(err)
		writer := w.client("writer")
		for name, owner := "d", ""; owner != "n5"; name += "d" {
			owner = w.owner(w.newFile(writer, w.create(writer, ident.Root, name, syscall.S_IFDIR), "f", 1000).ino)
		}

		changed.Store(true)
		ctx, cancel := context.WithTimeout(w.ctx, 3*time.Minute)
		defer cancel()
		before := w.config().Epoch
		if err := w.Admin().Stop(ctx, nil); err != nil {
			w.Errorf("after 3 minutes and %d epochs the cluster is still %v: %v", w.config().Epoch-before, w.config().Run, err)
		}
	})
}
