package shard_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/bucket"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/ops/admin"
	"github.com/shoal-fs/shoal/internal/proto/chunk"
	"github.com/shoal-fs/shoal/internal/proto/config"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

func TestAStopWritesAMissingCatalogAgain(t *testing.T) {
	simulate(t, simcluster.Options{Seed: 1, Shards: 1, RunBytes: 1 << 10}, func(w world) {
		c := w.client("writer")
		for i := range 600 {
			w.create(c, ident.Root, fmt.Sprint(i), syscall.S_IFREG)
		}
		w.flush()
		catalog, _ := newestObjectOf(w, 0)
		w.must(w.Bucket.Delete(w.ctx, []string{catalog}))
		w.chill("reader", nil)
		w.passFsck()
	})
}

// The planner waits ever longer before it tries another takeover.
func TestAShardServesSoonAfterItsCatalogIsBack(t *testing.T) {
	simulate(t, simcluster.Options{Seed: 1, Nodes: 4, Shards: 1, RunBytes: 1 << 10}, func(w world) {
		c := w.client("writer")
		for i := range 600 {
			w.create(c, ident.Root, fmt.Sprint(i), syscall.S_IFREG)
		}
		w.must(w.Stop(w.ctx))
		key, _ := newestObjectOf(w, 0)
		catalog, _, err := w.Bucket.Get(w.ctx, key, bucket.Range{})
		w.must(err)
		w.must(w.Bucket.Delete(w.ctx, []string{key}))
		w.Start(simcluster.AllNodes)
		time.Sleep(100 * time.Second)
		status, err := w.Admin().Status(w.ctx)
		if w.must(err); status.Serving || !strings.Contains(fmt.Sprint(status.Waiting), key) {
			w.Fatalf("without its catalog the shard waits for %q", status.Waiting)
		}

		_, err = w.Bucket.Put(w.ctx, key, catalog, bucket.Always)
		w.must(err)
		w.within(10*time.Second, "a create", func() { w.create(w.client("later"), ident.Root, "new", syscall.S_IFREG) })
		w.passFsck()
	})
}

func TestRefusedDeletesAreRepeatedAtASteadyRate(t *testing.T) {
	simulate(t, simcluster.Options{Seed: 2, Shards: 1}, func(w world) {
		c := w.client("writer")
		ino := w.create(c, ident.Root, "log", syscall.S_IFREG)
		w.Bucket.SetOptions(bucket.MemoryOptions{DeletesDenied: true})
		deletesAfter := func(flushes int) int {
			for i := range flushes {
				w.write(c, ino, 0, noise(uint64(i), 10_000))
				w.flush()
			}
			before := w.Bucket.Stats().Deletes
			time.Sleep(time.Minute)
			return w.Bucket.Stats().Deletes - before
		}
		if early, late := deletesAfter(3), deletesAfter(30); early == 0 || late > 2*early {
			w.Errorf("%d deletes were tried in a minute, and later %d", early, late)
		}
		w.Bucket.SetOptions(bucket.MemoryOptions{})
		if time.Sleep(time.Minute); w.packedBytes() > 20_000 {
			w.Errorf("once deletes are allowed, %d bytes stay", w.packedBytes())
		}
	})
}

// Each GET takes longer than a flush needs to replace what it asks for, and to delete that.
func TestAReadThatFlushesOvertakeEndsWithoutAnError(t *testing.T) {
	simulate(t, simcluster.Options{Seed: 3, Shards: 1}, func(w world) {
		const size = 160 << 10
		c, want := w.client("writer"), noise(1, size)
		ino := w.create(c, ident.Root, "changing", syscall.S_IFREG)
		w.write(c, ino, 0, want)
		w.flush()
		reader, owner := w.readOnly()
		w.Bucket.SetOptions(bucket.MemoryOptions{RangeLatency: 9 * time.Second})
		ctx, stop := context.WithCancel(w.ctx)
		var changing sync.WaitGroup
		defer changing.Wait()
		defer stop()
		layered := make(chan struct{})
		changing.Go(func() {
			for once := sync.OnceFunc(func() { close(layered) }); ctx.Err() == nil; {
				w.write(c, ino, 0, want[:1000])
				w.flush()
				once()
				time.Sleep(6 * time.Second)
				w.write(c, ino, 0, want)
				w.flush()
			}
		})
		<-layered
		for range 12 {
			time.Sleep(7 * time.Second)
			brief, cancel := context.WithTimeout(w.ctx, time.Minute)
			_, got, err := fsop.Read.Call(brief, reader, owner, &fsop.ReadRequest{Ino: ino, Length: size})
			if cancel(); err != nil || !bytes.Equal(got, want) {
				w.Fatalf("a read gives %d bytes and %v", len(got), err)
			}
		}
	})
}

func TestAFileWithLostMetadataKeepsNoOtherFromBeingPurged(t *testing.T) {
	simulate(t, simcluster.Options{Seed: 4, Shards: 1, RunBytes: 8 << 10}, func(w world) {
		const chunks, size = 600, 1 << 20
		c := w.client("writer")
		large := w.create(c, ident.Root, "large", syscall.S_IFREG)
		for i := range chunks {
			w.write(c, large, i*chunk.Size, []byte{1})
		}
		var key string
		var run []byte
		c = w.chill("remover", func() { // the second run has nothing but some of those chunks
			page, _, err := w.Bucket.List(w.ctx, config.ShardPrefix(0), "")
			w.must(err)
			var runs []string
			for _, listed := range page {
				if object, _, err := w.Bucket.Get(w.ctx, listed.Key, bucket.Range{}); err == nil && !bytes.HasSuffix(object, []byte("SHPK")) {
					runs = append(runs, listed.Key)
				}
			}
			key = runs[1]
			run, _, err = w.Bucket.Get(w.ctx, key, bucket.Range{})
			w.must(err)
			w.must(w.Bucket.Delete(w.ctx, []string{key}))
		})
		w.must(c.Remove(w.ctx, root, fsop.Remove{Dir: ident.Root, Name: "large"}))
		w.write(c, w.create(c, ident.Root, "frame", syscall.S_IFREG), 0, noise(1, size))
		w.flush()
		w.must(c.Remove(w.ctx, root, fsop.Remove{Dir: ident.Root, Name: "frame"}))
		time.Sleep(fsop.KeepOpenFor + 2*time.Minute)
		if _, _, err := c.Stat(w.ctx, large); !errors.Is(err, syscall.EIO) || w.packedBytes() > size {
			w.Errorf("the bucket still has %d bytes, or the damaged file is gone: %v", w.packedBytes(), err)
		}
		status, err := w.Admin().Status(w.ctx)
		if w.must(err); !strings.Contains(fmt.Sprint(status.Problems), "purges keep failing") {
			w.Errorf("the status has only %q", status.Problems)
		}
		_, err = w.Bucket.Put(w.ctx, key, run, bucket.Always)
		w.must(err)
		time.Sleep(time.Minute)
		if _, _, err := c.Stat(w.ctx, large); !errors.Is(err, syscall.ESTALE) {
			w.Error("the file stays though its metadata is back")
		}
		w.passFsck()
	})
}

func TestAPackThatWasAwayIsStillCompacted(t *testing.T) {
	simulate(t, simcluster.Options{Seed: 5, Shards: 1}, func(w world) {
		const size = 100 << 10
		c := w.client("writer")
		w.write(c, w.create(c, ident.Root, "kept", syscall.S_IFREG), 0, noise(1, size))
		garbage := w.create(c, ident.Root, "garbage", syscall.S_IFREG)
		w.write(c, garbage, 0, noise(2, 9*size))
		w.flush()
		putBack := w.takeAwayPacks()
		_, err := c.Open(garbage).SetAttr(w.ctx, root, fsop.SetAttr{Size: new(uint64(0))})
		w.must(err)
		time.Sleep(40 * time.Second)
		putBack()
		if time.Sleep(2 * time.Minute); w.packedBytes() > 2*size {
			w.Errorf("%d bytes are stored for %d", w.packedBytes(), size)
		}
	})
}

func TestAFlushThatCannotEndSaysWhy(t *testing.T) {
	for reason, fault := range map[string]func(w world, begin bool){
		"disks fail reads": func(w world, begin bool) {
			for _, node := range w.Names(simcluster.AllNodes) {
				w.Disk(node).FailReads(map[bool]error{true: syscall.EIO}[begin])
			}
		},
		"slow down": func(w world, begin bool) {
			w.Bucket.SetOptions(bucket.MemoryOptions{ThrottledEnding: map[bool]string{true: "SHPK"}[begin]})
		},
	} {
		t.Run(reason, func(t *testing.T) {
			simulate(t, simcluster.Options{Seed: 6, Shards: 1}, func(w world) {
				c := w.client("writer")
				w.write(c, w.create(c, ident.Root, "frame", syscall.S_IFREG), 0, noise(1, 1000))
				time.Sleep(5 * time.Second)
				fault(w, true)
				brief, cancel := context.WithTimeout(w.ctx, 80*time.Second)
				defer cancel()
				var shown string
				err := w.Admin().Flush(brief, func(now admin.Progress) { shown += fmt.Sprint(now) })
				if err == nil || !strings.Contains(shown, reason) {
					w.Errorf("the flush gives %v, and never shows the cause", err)
				}
				status, err := w.Admin().Status(w.ctx)
				if w.must(err); status.Healthy || !slices.ContainsFunc(status.Problems, func(p string) bool { return strings.Contains(p, reason) }) {
					w.Errorf("the problems are %q", status.Problems)
				}
				fault(w, false)
				w.flush()
				time.Sleep(5 * time.Second)
				if status, err = w.Admin().Status(w.ctx); err != nil || !status.Healthy {
					w.Errorf("afterwards the status is %+v, with the error %v", status, err)
				}
			})
		})
	}
}

func TestRefusedKeysGiveAnErrorOnlyIfNoNodesWork(t *testing.T) {
	for _, refused := range []simcluster.Target{"n1", simcluster.AllNodes} {
		t.Run(string(refused), func(t *testing.T) {
			simulate(t, simcluster.Options{Seed: 7, Shards: 12}, func(w world) {
				const size = 600 << 10
				c, files := w.client("writer"), map[ident.Ino][]byte{}
				for i, folder := range w.folderPerShard(c, 12) {
					ino := w.create(c, folder, "map", syscall.S_IFREG)
					files[ino] = noise(uint64(i), size)
					w.write(c, ino, 0, files[ino])
				}
				c = w.chill("reader", nil)
				w.RefuseKeys(refused)
				ctx, cancel := context.WithTimeout(w.ctx, 30*time.Second)
				defer cancel()
				var reading sync.WaitGroup
				defer reading.Wait()
				for ino, want := range files {
					reading.Go(func() {
						got := make([]byte, size)
						_, err := c.Open(ino).Read(ctx, got, 0)
						if refused == simcluster.AllNodes && !errors.Is(err, syscall.EIO) || refused != simcluster.AllNodes && !bytes.Equal(got, want) {
							w.Errorf("inode %d gives the error %v", ino, err)
						}
					})
				}
			})
		})
	}
}

// The flush needs the pack for the appended line, and compaction wants it too. The checkpoint would merge the run.
func TestAnObjectWhoseReadsAllFailHoldsUpNoFlush(t *testing.T) {
	for _, ending := range []string{"SHPK", "SHCK"} {
		t.Run(ending, func(t *testing.T) {
			simulate(t, simcluster.Options{Seed: 8, Shards: 1}, func(w world) {
				c, want := w.client("before"), noise(1, 3000)
				log, garbage := w.create(c, ident.Root, "log", syscall.S_IFREG), w.create(c, ident.Root, "garbage", syscall.S_IFREG)
				w.write(c, log, 0, want)
				w.write(c, garbage, 0, noise(2, 100_000))
				c = w.chill("after", nil)
				_, err := c.Open(garbage).SetAttr(w.ctx, root, fsop.SetAttr{Size: new(uint64(0))})
				w.must(err)
				w.Bucket.SetOptions(bucket.MemoryOptions{BrokenEnding: ending})
				for range 3 {
					w.write(c, log, len(want), want[:10])
					want = append(want, want[:10]...)
					brief, cancel := context.WithTimeout(w.ctx, 20*time.Second)
					w.must(w.Admin().Flush(brief, nil))
					cancel()
					time.Sleep(20 * time.Second)
				}
				w.Bucket.SetOptions(bucket.MemoryOptions{})
				w.expect(w.chill("reader", nil).Open(log), want)
				w.passFsck()
			})
		})
	}
}
