package shard_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/bucket"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/chunk"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

func (w world) flush() {
	w.Helper()
	w.must(w.Admin().Flush(w.ctx, nil))
}

// takeAwayPacks deletes every pack, and returns what puts them back.
func (w world) takeAwayPacks() (putBack func()) {
	page, _, err := w.Bucket.List(w.ctx, "", "")
	w.must(err)
	packs := map[string][]byte{}
	for _, listed := range page {
		if object, _, err := w.Bucket.Get(w.ctx, listed.Key, bucket.Range{}); err == nil && bytes.HasSuffix(object, []byte("SHPK")) {
			packs[listed.Key] = object
			w.must(w.Bucket.Delete(w.ctx, []string{listed.Key}))
		}
	}
	return func() {
		for key, object := range packs {
			_, err := w.Bucket.Put(w.ctx, key, object, bucket.Always)
			w.must(err)
		}
	}
}

// There are more flushes than a chunk may have layers, so that those are merged, or would be if they could be read.
func TestFlushesKeepWhatTheyCannotReadUntilItIsBack(t *testing.T) {
	for _, size := range []int{50_000, chunk.Size / 2} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			simulate(t, simcluster.Options{Seed: 1, Shards: 1}, func(w world) {
				c, want := w.client("before"), noise(0, size)
				ino := w.create(c, ident.Root, "log", syscall.S_IFREG)
				w.write(c, ino, 0, want)
				var putBack []func()
				c = w.chill("after", nil)
				for i := range 45 {
					if i%20 == 0 || i == 37 {
						putBack = append(putBack, w.takeAwayPacks())
					}
					line := noise(uint64(1+i), 100)
					w.write(c, ino, len(want), line)
					want = append(want, line...)
					w.flush()
				}
				for _, put := range putBack {
					put()
				}
				c = w.chill("reader", nil)
				w.expect(c.Open(ino), want)
				w.passFsck()
				w.write(c, ino, 0, want[:1])
				w.flush()
				w.expect(w.chill("last", nil).Open(ino), want)
			})
		})
	}
}

func TestASpellOfFalseNotFoundsLosesNothing(t *testing.T) {
	simulate(t, simcluster.Options{Seed: 2, Shards: 1, RunBytes: 8 << 10}, func(w world) {
		const files, size = 120, 20_000
		c, want := w.client("before"), map[ident.Ino][]byte{}
		for i := range uint64(files) {
			ino := w.create(c, ident.Root, fmt.Sprint(i), syscall.S_IFREG)
			want[ino] = noise(i, size)
			w.write(c, ino, 0, want[ino])
		}
		for _, chance := range []float64{1, 0.5} {
			c = w.chill(fmt.Sprint("writer", chance), nil)
			for ino, data := range want {
				w.write(c, ino, len(data), data[:10])
				want[ino] = append(data, data[:10]...)
			}
			w.Bucket.SetOptions(bucket.MemoryOptions{FalseNotFounds: chance})
			_ = w.Admin().Flush(w.ctx, nil) // it may need metadata that it cannot read
			time.Sleep(time.Minute)
			w.Bucket.SetOptions(bucket.MemoryOptions{})
		}
		c = w.chill("reader", nil)
		for ino, data := range want {
			w.expect(c.Open(ino), data)
		}
		w.passFsck()
	})
}

func TestADamagedFileThatIsOverwrittenAcrossFlushesHasItsNewBytes(t *testing.T) {
	simulate(t, simcluster.Options{Seed: 3, Shards: 1}, func(w world) {
		const size, piece = 3_000_000, 1_000_000
		c, want := w.client("before"), noise(1, size)
		ino := w.create(c, ident.Root, "frame", syscall.S_IFREG)
		w.write(c, ino, 0, noise(0, size))
		c = w.chill("after", func() { w.takeAwayPacks() })
		for at := 0; at < size; at += piece {
			w.write(c, ino, at, want[at:at+piece])
			w.flush()
		}
		w.expect(w.chill("reader", nil).Open(ino), want)
		w.passFsck()
	})
}

func TestALostRecordTakesNoOtherByteWithIt(t *testing.T) {
	simulate(t, simcluster.Options{Seed: 4, Shards: 1}, func(w world) {
		const from, to = 20_000, 21_000
		c, want := w.client("writer"), noise(1, 50_000)
		ino := w.create(c, ident.Root, "file", syscall.S_IFREG)
		w.write(c, ino, 0, want)
		w.write(c, ino, from, noise(2, to-from))
		time.Sleep(5 * time.Second)
		for _, node := range w.Names(simcluster.AllNodes) {
			w.Disk(node).Damage(noise(2, 32))
		}
		c = w.chill("mender", nil)
		for at := from; at < to; at += (to - from) / 2 {
			if _, err := c.Open(ino).Read(w.ctx, make([]byte, len(want)), 0); !errors.Is(err, syscall.EIO) {
				w.Fatalf("with the bytes from %d lost, a read gives %v", at, err)
			}
			w.write(c, ino, at, want[at:at+(to-from)/2])
			w.flush()
		}
		w.expect(w.chill("reader", nil).Open(ino), want)
		w.passFsck()
	})
}

func TestAFlushWaitsOutJournalDisksThatFailTheirReads(t *testing.T) {
	simulate(t, simcluster.Options{Seed: 5, Shards: 1}, func(w world) {
		c, want := w.client("writer"), noise(1, 100_000)
		ino := w.create(c, ident.Root, "frame", syscall.S_IFREG)
		w.write(c, ino, 0, want)
		time.Sleep(5 * time.Second)
		failReads := func(err error) {
			for _, node := range w.Names(simcluster.AllNodes) {
				w.Disk(node).FailReads(err)
			}
		}
		failReads(syscall.EIO)
		brief, cancel := context.WithTimeout(w.ctx, 5*time.Second)
		defer cancel()
		if w.Admin().Flush(brief, nil) == nil {
			w.Error("the flush succeeds, and has read nothing")
		}
		failReads(nil)
		w.within(10*time.Second, "the next flush", w.flush)
		w.expect(w.chill("reader", nil).Open(ino), want)
	})
}

func TestPunchedAndTruncatedBytesLeaveTheBucket(t *testing.T) {
	simulate(t, simcluster.Options{Seed: 6, Shards: 1}, func(w world) {
		const kept, page = 200 << 10, 4096
		c, data := w.client("writer"), noise(1, chunk.Size)
		cut, punched := w.create(c, ident.Root, "cut", syscall.S_IFREG), w.create(c, ident.Root, "punched", syscall.S_IFREG)
		w.write(c, cut, 0, data)
		w.write(c, punched, 0, data)
		w.flush()
		_, err := c.Open(cut).SetAttr(w.ctx, root, fsop.SetAttr{Size: new(uint64(kept))})
		w.must(err)
		_, err = c.Open(punched).Allocate(w.ctx, root, fsop.Allocate{Length: chunk.Size - page, Zero: true, KeepSize: true})
		w.must(err)
		w.flush()
		time.Sleep(time.Minute)
		if stored := w.packedBytes(); stored > 2*(kept+page) {
			w.Errorf("%d bytes are stored for %d", stored, kept+page)
		}
		c = w.chill("reader", nil)
		w.expect(c.Open(cut), data[:kept])
		w.expect(c.Open(punched), append(make([]byte, chunk.Size-page), data[chunk.Size-page:]...))
		w.passFsck()
	})
}

func TestScatteredSmallWritesShareAPack(t *testing.T) {
	simulate(t, simcluster.Options{Seed: 7, Shards: 1}, func(w world) {
		c := w.client("writer")
		ino := w.create(c, ident.Root, "volume", syscall.S_IFREG)
		for i := range 1000 {
			w.write(c, ino, (i+1)*chunk.Size-4096, noise(1, 4096))
		}
		before := w.Bucket.Stats().Objects
		if w.flush(); w.Bucket.Stats().Objects-before > 5 {
			w.Errorf("4 MB took %d objects", w.Bucket.Stats().Objects-before)
		}
	})
}
