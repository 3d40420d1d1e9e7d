package shard_test

import (
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/bucket"
	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/config"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/server/watermark"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

func TestAnObjectThatCannotBeDeletedKeepsNoOther(t *testing.T) {
	simulate(t, simcluster.Options{Seed: 1, Nodes: 3, Shards: 1}, func(w world) {
		const size = 100_000
		c := w.client("writer")
		ino := w.create(c, ident.Root, "frame", syscall.S_IFREG)
		w.write(c, ino, 0, noise(0, size))
		w.flush()
		page, _, err := w.Bucket.List(w.ctx, config.ShardPrefix(0), "")
		w.must(err)
		for _, object := range page {
			if object.Size >= size {
				w.Bucket.SetOptions(bucket.MemoryOptions{HeldKey: object.Key})
			}
		}
		for i := range uint64(5) {
			w.write(c, ino, 0, noise(1+i, size))
			w.flush()
			time.Sleep(3 * time.Second)
		}
		if time.Sleep(time.Minute); w.packedBytes()/size != 2 {
			w.Errorf("the bucket has %d bytes, not the file and the pack that it holds on to", w.packedBytes())
		}
		w.Bucket.SetOptions(bucket.MemoryOptions{})
		if time.Sleep(time.Minute); w.packedBytes()/size != 1 {
			w.Errorf("once it lets go, the bucket has %d bytes", w.packedBytes())
		}
	})
}

func TestAListOfClientsThatCannotBeReadKeepsOnlyOlderFilesAndIsNotReplaced(t *testing.T) {
	simulate(t, simcluster.Options{Seed: 3, Nodes: 3, Shards: 1}, func(w world) {
		const size = 100_000
		time.Sleep(2 * watermark.Every)
		key, stored := watermark.RosterKey(w.Credential(creds.Admin).Cluster()), 0
		w.write(w.client("early"), w.create(w.client("maker"), ident.Root, "texture", syscall.S_IFREG), 0, noise(1, 3*size))
		c := w.chill("writer", func() {
			stored = w.Bucket.PutsUnder(key)
			w.Bucket.SetOptions(bucket.MemoryOptions{BrokenKey: key})
		})
		w.write(c, w.create(c, ident.Root, "frame", syscall.S_IFREG), 0, noise(0, size))
		w.flush()
		w.must(c.Remove(w.ctx, root, fsop.Remove{Dir: ident.Root, Name: "frame"}))
		w.must(c.Remove(w.ctx, root, fsop.Remove{Dir: ident.Root, Name: "texture"}))
		if time.Sleep(fsop.KeepOpenFor + 90*time.Second); w.packedBytes()/size != 3 || w.Bucket.PutsUnder(key) != stored {
			w.Errorf("the bucket has %d bytes, not just the older file, or the list has been overwritten", w.packedBytes())
		}
		w.Bucket.SetOptions(bucket.MemoryOptions{})
		if time.Sleep(fsop.KeepOpenFor + 90*time.Second); w.packedBytes() >= size {
			w.Errorf("once the list can be read, the bucket still has %d bytes", w.packedBytes())
		}
	})
}

func TestAPackIsStillCompactedAfterItsFilesMetadataWasAway(t *testing.T) {
	simulate(t, simcluster.Options{Seed: 4, Nodes: 3, Shards: 1, RunBytes: 4 << 10, FlushAfter: 5 * time.Second}, func(w world) {
		const files, garbageSize = 200, 2 << 20
		c := w.client("writer")
		for i := range uint64(files) {
			w.write(c, w.create(c, ident.Root, fmt.Sprint(i), syscall.S_IFREG), 0, noise(i, 100))
		}
		garbage := w.create(c, ident.Root, "garbage", syscall.S_IFREG)
		w.write(c, garbage, 0, noise(files, garbageSize))
		c = w.chill("remover", nil)
		_, err := c.SetAttr(w.ctx, root, fsop.SetAttr{Ino: garbage, Size: new(uint64(0))})
		w.must(err)
		w.flush()
		w.Bucket.SetOptions(bucket.MemoryOptions{FalseNotFounds: 1}) // of ranges, so the pack itself can be read
		time.Sleep(20 * time.Second)
		w.Bucket.SetOptions(bucket.MemoryOptions{})
		if time.Sleep(2 * time.Minute); w.packedBytes() >= garbageSize {
			w.Errorf("the bucket still has %d bytes", w.packedBytes())
		}
	})
}
