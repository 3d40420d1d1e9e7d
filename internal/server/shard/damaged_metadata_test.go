package shard_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/bucket"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/frontend/fsclient"
	"github.com/shoal-fs/shoal/internal/ops/fsck"
	"github.com/shoal-fs/shoal/internal/proto/config"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

// newestObjectOf returns the key and the bytes of the last object that a shard has written: the run with the seal.
func newestObjectOf(w world, shard ident.Shard) (string, []byte) {
	page, more, err := w.Bucket.List(w.ctx, config.ShardPrefix(shard), "")
	if w.must(err); more {
		w.Fatal("the shard has too many objects")
	}
	key := page[len(page)-1].Key
	object, _, err := w.Bucket.Get(w.ctx, key, bucket.Range{})
	if w.must(err); !bytes.HasSuffix(object, []byte("SHCK")) {
		w.Fatalf("%s has no seal", key)
	}
	return key, object
}

// The catalog only lists a shard's runs, and the owner has that list in memory. So the loss can be made good for as long
// as the owner runs. Small runs stand in for a shard of some hundred thousand files.
func TestAShardOutlivesTheLossOfItsCatalogOnceFsckHasSeenIt(t *testing.T) {
	simulate(t, simcluster.Options{Seed: 1, Shards: 1, RunBytes: 4 << 10}, func(w world) {
		c := w.client("writer")
		for i := range 600 {
			w.write(c, w.create(c, ident.Root, fmt.Sprint(i), syscall.S_IFREG), 0, noise(uint64(i), 100))
		}
		w.must(w.Admin().Flush(w.ctx, nil))
		catalog, _ := newestObjectOf(w, 0)
		w.must(w.Bucket.Delete(w.ctx, []string{catalog}))

		operator := w.Admin()
		router, err := operator.Router(w.ctx)
		w.must(err)
		defer router.Close()
		report, err := fsck.Check(w.ctx, fsck.Options{Client: operator.Client, Router: router})
		w.must(err)
		w.Logf("fsck says: %+v", report.Problems)
		if !strings.Contains(fmt.Sprint(report.Problems), catalog) {
			w.Error("fsck does not name the catalog")
		}

		w.must(w.Stop(w.ctx))
		w.Start(simcluster.AllNodes)
		ctx, cancel := context.WithTimeout(w.ctx, 3*time.Minute)
		defer cancel()
		if _, err := w.client("reader").Lookup(ctx, ident.Root, "0"); err != nil {
			w.Errorf("3 minutes after a clean stop and a start, the shard still answers nothing: %v", err)
		}
	})
}

// One block of one run is lost: the one that every flush reads for patches. The shard starts, from the digest in its
// checkpoint, and takes writes. Either it can flush them, or it must not take so many that other shards have no room.
func TestALostBlockOfOneShardsMetadataStopsNoOtherShard(t *testing.T) {
	for _, damaged := range []bool{false, true} {
		t.Run(fmt.Sprint("damaged=", damaged), func(t *testing.T) {
			simulate(t, simcluster.Options{Seed: 1, Shards: 2, JournalBytes: 32 << 20}, func(w world) {
				c := w.client("before")
				var shots [2]ident.Ino
				for i := 0; shots[0] == 0 || shots[1] == 0; i++ {
					dir := w.create(c, ident.Root, fmt.Sprint("shot", i), syscall.S_IFDIR)
					shots[dir.Shard()] = dir
				}
				for i := range 400 {
					w.write(c, w.create(c, shots[1], fmt.Sprint("old", i), syscall.S_IFREG), 0, noise(uint64(i), 100))
				}
				c = w.chill("after", func() {
					key, run := newestObjectOf(w, 1)
					// Patches would come between the pack's key and the first answer's. Each has its length before it.
					pack := bytes.Index(run, []byte{17, 'k', 0, 0, 0, 0})
					if at := pack + bytes.Index(run[pack:], []byte{17, 'r'}); damaged {
						seals := 2 * (int(binary.LittleEndian.Uint32(run[len(run)-8:])) + 8) // They follow the parity.
						parity := len(run) - seals - 4096 + (at+1)%4096                      // of the next byte, so that mending the one spoils the other
						run[at], run[parity] = run[at]^1, run[parity]^1
					}
					_, err := w.Bucket.Put(w.ctx, key, run, bucket.Always)
					w.must(err)
				})
				write := func(shot ident.Ino, i int, timeout time.Duration) error {
					ctx, cancel := context.WithTimeout(w.ctx, timeout)
					defer cancel()
					return writeFrameWithin(ctx, c, shot, fmt.Sprint(i))
				}
				taken := 0
				for ; taken < 50 && write(shots[1], taken, 30*time.Second) == nil; taken++ {
				}
				if w.Logf("the shard with that run took %d frames", taken); damaged == (taken == 50) {
					w.Error("the damage was to stop its flushes, and nothing else was")
				}
				for i := range 50 {
					if err := write(shots[0], i, 5*time.Minute); err != nil {
						w.Fatalf("frame %d on the sound shard was not written in 5 minutes: %v", i, err)
					}
				}
			})
		})
	}
}

func writeFrameWithin(ctx context.Context, c *fsclient.Client, dir ident.Ino, name string) error {
	attr, err := c.Create(ctx, root, fsop.Create{Dir: dir, Name: name, Mode: syscall.S_IFREG | 0o644})
	if err != nil {
		return err
	}
	f := c.Open(attr.Ino)
	defer f.Close()
	_, err = f.Write(ctx, root, noise(1, 1<<20), 0)
	return err
}
