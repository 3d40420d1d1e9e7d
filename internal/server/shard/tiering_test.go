package shard_test

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/bucket"
	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/ops/admin"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/server/watermark"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

// countPulses returns a count of the nodes' pulses from now on, which fails the test if they are more than the time allows.
func (w world) countPulses() func() int {
	prefix := watermark.Key(w.Credential(creds.Admin).Cluster()) + "-"
	before, began := w.Bucket.PutsUnder(prefix), time.Now()
	return func() int {
		pulses := w.Bucket.PutsUnder(prefix) - before
		if took := time.Since(began); pulses > len(w.Addrs())*int(took/watermark.Every+1) {
			w.Errorf("the nodes stored %d pulses in %v", pulses, took)
		}
		return pulses
	}
}

func TestSmallFilesShareTheirPutsWhileTheJournalFills(t *testing.T) {
	// The journals fill about every 1,100 files, and each shard then makes two PUTs. So that chance adds no round, the shards
	// fill and flush at one pace, and the writers end between two rounds.
	const shards, writers, each = 4, 16, 240
	simulate(t, simcluster.Options{Seed: 11, Shards: shards, JournalBytes: 24 << 20}, func(w world) {
		w.Bucket.SetOptions(bucket.MemoryOptions{MinLatency: 100 * time.Millisecond, MaxLatency: 101 * time.Millisecond})
		c := w.client("writer")
		var dirs []ident.Ino
		for i := 0; len(dirs) < writers; i++ {
			if dir := w.create(c, ident.Root, fmt.Sprint(i), syscall.S_IFDIR); int(dir.Shard()) == len(dirs)%shards {
				dirs = append(dirs, dir)
			}
		}
		before, pulses := w.Bucket.Stats().Puts, w.countPulses()
		var writing sync.WaitGroup
		for _, dir := range dirs {
			writing.Go(func() {
				for i := range each {
					w.write(c, w.create(c, dir, fmt.Sprint(i), syscall.S_IFREG), 0, noise(uint64(i), 8<<10))
					time.Sleep(10 * time.Millisecond)
				}
			})
		}
		writing.Wait()
		w.must(w.Admin().Flush(w.ctx, nil))
		if puts := w.Bucket.Stats().Puts - before - pulses(); puts > writers*each/100 {
			w.Errorf("%d files took %d PUTs", writers*each, puts)
		}
	})
}

// Here chance deals the folders to the shards, and sets each PUT's time. That can add a round, but not to most runs.
func TestSmallFilesShareTheirPutsThoughTheShardsFillUnevenly(t *testing.T) {
	t.Parallel()
	const writers, each = 16, 200
	var puts [3]int
	t.Run("runs", func(t *testing.T) {
		for run := range puts {
			t.Run(fmt.Sprint(run), func(t *testing.T) {
				simulate(t, simcluster.Options{Seed: 11, Shards: 4, JournalBytes: 24 << 20}, func(w world) {
					puts[run] = w.putsForSmallFiles(writers, each)
				})
			})
		}
	})
	if slices.Sort(puts[:]); puts[1] > writers*each/100 || puts[2] > writers*each/80 {
		t.Errorf("%d files took %v PUTs", writers*each, puts)
	}
}

func (w world) putsForSmallFiles(writers, each int) int {
	c, before, pulses := w.client("writer"), w.Bucket.Stats().Puts, w.countPulses()
	var writing sync.WaitGroup
	for writer := range writers {
		dir := w.create(c, ident.Root, fmt.Sprint(writer), syscall.S_IFDIR)
		writing.Go(func() {
			for i := range each {
				w.write(c, w.create(c, dir, fmt.Sprint(i), syscall.S_IFREG), 0, noise(uint64(i), 8<<10))
				time.Sleep(10 * time.Millisecond)
			}
		})
	}
	writing.Wait()
	w.must(w.Admin().Flush(w.ctx, nil))
	return w.Bucket.Stats().Puts - before - pulses()
}

func TestUnlinkedFilesReachTheBucketOnlyIfTheyStayOpen(t *testing.T) {
	simulate(t, simcluster.Options{Seed: 12, Shards: 1}, func(w world) {
		const size = 1 << 20
		c := w.client("writer")
		for i, name := range []string{"temporary", "open", "kept"} {
			w.write(c, w.create(c, ident.Root, name, syscall.S_IFREG), 0, noise(uint64(i), size))
		}
		found, err := c.Lookup(w.ctx, ident.Root, "open")
		w.must(err)
		open := c.Open(found.Ino)
		w.must(c.Remove(w.ctx, root, fsop.Remove{Dir: ident.Root, Name: "open"}))
		time.Sleep(time.Minute)
		w.must(c.Remove(w.ctx, root, fsop.Remove{Dir: ident.Root, Name: "temporary"}))
		time.Sleep(time.Minute + 10*time.Second)
		if packed := w.packedBytes(); packed/size != 1 {
			w.Errorf("after the first flush the bucket has %d bytes", packed)
		}
		time.Sleep(6 * time.Minute)
		status, err := w.Admin().Status(w.ctx)
		w.must(err)
		if packed := w.packedBytes(); packed/size != 2 || status.DirtyBytes != 0 {
			w.Errorf("in the end the bucket has %d bytes, and %d are dirty", packed, status.DirtyBytes)
		}
		w.expect(open, noise(1, size))
	})
}

func TestWritersWaitOutTheBucketAndThenShareItsRate(t *testing.T) {
	simulate(t, simcluster.Options{Seed: 13, Shards: 4, JournalBytes: 16 << 20}, func(w world) {
		const writers, piece, pieces = 4, 256 << 10, 48
		c, data := w.client("writer"), noise(1, piece*pieces)
		var written [writers]atomic.Int64
		var writing sync.WaitGroup
		w.Bucket.SetOptions(bucket.MemoryOptions{Down: true})
		for i := range writers {
			f := c.Open(w.create(c, w.create(c, ident.Root, fmt.Sprint(i), syscall.S_IFDIR), "frame", syscall.S_IFREG))
			writing.Go(func() {
				for at := 0; at < len(data); at += piece {
					_, err := f.Write(w.ctx, root, data[at:at+piece], uint64(at))
					w.must(err)
					written[i].Add(1)
					time.Sleep(50 * time.Millisecond)
				}
				for other := range written {
					if done := written[other].Load(); done < pieces/2 {
						w.Errorf("one writer has finished, and another has written only %d pieces", done)
					}
				}
				w.expect(f, data)
			})
		}
		time.Sleep(5 * time.Minute)
		if done := written[0].Load(); done == 0 || done == pieces {
			w.Errorf("without the bucket a writer got through %d pieces", done)
		}
		w.Bucket.SetOptions(bucket.MemoryOptions{RequestsPerSecond: 3})
		writing.Wait()
	})
}

func TestCompactionMovesPastADamagedChunk(t *testing.T) {
	simulate(t, simcluster.Options{Seed: 14, Shards: 1}, func(w world) {
		const size = 200 << 10
		c := w.client("writer")
		for pack := range uint64(2) {
			w.write(c, w.create(c, ident.Root, fmt.Sprint("kept", pack), syscall.S_IFREG), 0, noise(pack, size))
			w.write(c, w.create(c, ident.Root, fmt.Sprint("garbage", pack), syscall.S_IFREG), 0, noise(9, 4*size))
			w.must(w.Admin().Flush(w.ctx, nil))
			w.must(c.Remove(w.ctx, root, fsop.Remove{Dir: ident.Root, Name: fmt.Sprint("garbage", pack)}))
		}
		w.must(w.Stop(w.ctx))
		page, _, err := w.Bucket.List(w.ctx, "", "")
		w.must(err)
		for _, listed := range page {
			object, _, err := w.Bucket.Get(w.ctx, listed.Key, bucket.Range{})
			if at := bytes.Index(object, noise(0, 32)); err == nil && at >= 0 {
				object[at] ^= 1
				_, err = w.Bucket.Put(w.ctx, listed.Key, object, bucket.Always)
			}
			w.must(err)
		}
		w.Start(simcluster.AllNodes)
		time.Sleep(fsop.KeepOpenFor + 2*time.Minute)
		pulses := w.countPulses()
		putsButSignsOfLife := func() int {
			current, err := admin.Config(w.ctx, w.Bucket)
			w.must(err)
			stats := w.Bucket.Stats()
			return stats.Puts - stats.ConditionalPuts - pulses() + int(current.Epoch)
		}
		before := putsButSignsOfLife()
		time.Sleep(2 * time.Minute)
		if packed, puts := w.packedBytes(), putsButSignsOfLife()-before; packed/size != 6 || puts > 0 {
			w.Errorf("the bucket has %d bytes, not the damaged pack and one file; and %d PUTs show that it is not at rest", packed, puts)
		}
	})
}

func TestFlushNamesRefusedKeys(t *testing.T) {
	simulate(t, simcluster.Options{Seed: 15, Shards: 1}, func(w world) {
		c := w.client("writer")
		w.write(c, w.create(c, ident.Root, "file", syscall.S_IFREG), 0, noise(1, 100))
		w.Bucket.SetOptions(bucket.MemoryOptions{Denied: true})
		if err := w.Admin().Flush(w.ctx, nil); err == nil || !strings.Contains(err.Error(), "refuses the keys") {
			w.Errorf("the flush gives %v", err)
		}
		w.Bucket.SetOptions(bucket.MemoryOptions{})
		w.must(w.Admin().Flush(w.ctx, nil))
	})
}

func TestFlushDoesNotQueueBehindTheCompactionOfOtherShards(t *testing.T) {
	simulate(t, simcluster.Options{Seed: 16, Shards: 96}, func(w world) {
		c := w.client("writer")
		var files []ident.Ino
		for i := range 192 {
			dir := w.create(c, ident.Root, fmt.Sprint(i), syscall.S_IFDIR)
			files = append(files, w.create(c, dir, "changing", syscall.S_IFREG))
			w.write(c, w.create(c, dir, "kept", syscall.S_IFREG), 0, noise(1, 1000))
		}
		const latency = 3 * time.Second
		w.Bucket.SetOptions(bucket.MemoryOptions{MinLatency: latency, MaxLatency: latency})
		for round := range uint64(3) {
			for _, file := range files {
				w.write(c, file, 0, noise(round, 1000))
			}
			began := time.Now()
			if w.must(w.Admin().Flush(w.ctx, nil)); time.Since(began) > 7*latency { // a shard's own compaction takes three
				w.Errorf("flush %d took %v", round, time.Since(began))
			}
			time.Sleep(time.Duration(round) * 30 * time.Second)
		}
	})
}
