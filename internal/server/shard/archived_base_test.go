package shard_test

import (
	"context"
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/bucket"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

// An archived pack should cost only the reads that need it. Here one line is appended to an old, small file, and then
// new frames are written that add up to a few times the journal. Nobody reads anything.
func TestAnAppendToAnArchivedFileStopsNoOtherWrite(t *testing.T) {
	for _, appended := range []bool{false, true} {
		t.Run(fmt.Sprint("appended=", appended), func(t *testing.T) {
			simulate(t, simcluster.Options{Seed: 1, Shards: 4, JournalBytes: 32 << 20}, func(w world) {
				const frames, frameBytes = 200, 1 << 20
				c := w.client("before")
				var shots []ident.Ino // one on each shard
				for i, seen := 0, map[ident.Shard]bool{}; len(shots) < 4; i++ {
					if dir := w.create(c, ident.Root, fmt.Sprint("shot", i), syscall.S_IFDIR); !seen[dir.Shard()] {
						seen[dir.Shard()], shots = true, append(shots, dir)
					}
				}
				notes := w.create(c, shots[0], "notes.txt", syscall.S_IFREG)
				w.write(c, notes, 0, noise(1, 2000))
				c = w.chill("after", func() { archiveTheOnlyPack(w) })
				if appended {
					_, err := c.Open(notes).Append(w.ctx, root, []byte("one more line\n"))
					w.Logf("the append gives %v", err)
				}
				for i := range frames {
					shot := shots[i%len(shots)]
					ctx, cancel := context.WithTimeout(w.ctx, 5*time.Minute)
					_, err := c.Open(w.create(c, shot, fmt.Sprint(i), syscall.S_IFREG)).Write(ctx, root, noise(uint64(i), frameBytes), 0)
					if cancel(); err != nil {
						w.Fatalf("frame %d of %d, on shard %d, was not written in 5 minutes (%v). The old file is on shard %d",
							i, frames, shot.Shard(), err, notes.Shard())
					}
				}
			})
		})
	}
}

// archiveTheOnlyPack has the store refuse to read the one pack that it has. Later packs end otherwise, since the
// ending has the checksum of a pack's index.
func archiveTheOnlyPack(w world) {
	page, _, err := w.Bucket.List(w.ctx, "", "")
	w.must(err)
	for _, listed := range page {
		object, _, err := w.Bucket.Get(w.ctx, listed.Key, bucket.Range{})
		if w.must(err); string(object[len(object)-4:]) == "SHPK" {
			w.Bucket.SetOptions(bucket.MemoryOptions{
				MinLatency: 50 * time.Millisecond, MaxLatency: 200 * time.Millisecond, ArchivedEnding: string(object[len(object)-16:]),
			})
			return
		}
	}
	w.Fatal("there is no pack")
}
