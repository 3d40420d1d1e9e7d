package simulation_test

import (
	"context"
	"log/slog"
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

// routeThatLosesLargeReplies is one node's way to the bucket.
type routeThatLosesLargeReplies struct {
	bucket.Bucket
	broken *atomic.Bool
}

func (b routeThatLosesLargeReplies) Get(ctx context.Context, key string, part bucket.Range) ([]byte, bucket.ETag, error) {
	data, etag, err := b.Bucket.Get(ctx, key, part)
	if len(data) > 16<<10 && b.broken.Load() {
		<-ctx.Done()
		return nil, "", ctx.Err()
	}
	return data, etag, err
}

func TestColdReadsGoOnThoughOneNodesLargeGetsStall(t *testing.T) {
	t.Parallel()
	inWorld(t, simcluster.Options{Seed: 1, Shards: 4}, func(w world) {
		writer := w.client("writer")
		var files []*file
		for name := "d"; len(files) < 64; name += "d" {
			files = append(files, w.newFile(writer, w.create(writer, ident.Root, name, syscall.S_IFDIR), "f", 130<<10))
		}
		w.must(w.Admin().Flush(w.ctx, nil))
		for _, f := range files {
			f.overwrite(w, writer)
		}
		w.restore()

		var broken atomic.Bool
		faulty, err := node.Start(w.ctx, node.Options{
			Name: "n3", Zone: "a", Credential: w.Credential(creds.Node), Listen: "n3:7000", Network: w.Net.Host("n3"),
			Bucket: routeThatLosesLargeReplies{w.Bucket, &broken}, Journal: simdisk.New(ident.SeededRandom(5)), JournalBytes: volume.MinLimit,
			Cache: cache.LocalOptions{MemoryBytes: 32 << 20}, MetadataBytes: 32 << 20,
			Clock: w.Clock("n3"), Random: ident.SeededRandom(6), Log: slog.New(slog.DiscardHandler),
		})
		w.must(err)
		defer faulty.Close()
		_, err = w.Await(w.ctx, func(s *admin.Status) bool { return s.Balanced && w.config().NodeByName("n3").InService() })
		w.must(err)

		broken.Store(true)
		reader := w.client("reader")
		for _, f := range files {
			ctx, cancel := context.WithTimeout(w.ctx, 30*time.Second)
			err := f.check(ctx, reader)
			if cancel(); err != nil {
				w.Fatalf("%v, and status says %q", err, w.status().Problems)
			}
		}
	})
}
