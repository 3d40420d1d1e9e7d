package simulation_test

import (
	"fmt"
	"math/rand/v2"
	"syscall"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/bucket"
	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

// A compaction looks up each chunk of its packs, which takes long if they are scattered over cold metadata.
func TestWritersDoNotWaitForACompaction(t *testing.T) {
	t.Parallel()
	inWorld(t, simcluster.Options{Seed: 1, Shards: 1, MetadataBytes: 16 << 10, RunBytes: 4 << 10}, func(w world) {
		c := w.client("writer")
		files := make([]*file, 400)
		for i := range files {
			files[i] = &file{ino: w.create(c, ident.Root, fmt.Sprint(i), syscall.S_IFREG)}
		}
		for _, i := range rand.New(rand.NewPCG(1, 1)).Perm(len(files)) {
			w.must(files[i].append(w.ctx, c, 10))
		}
		frame := c.Open(w.newFile(c, ident.Root, "frame", 1<<20).ino)
		defer frame.Close()
		write := func() {
			_, err := frame.Write(w.ctx, root, make([]byte, 1<<20), 0)
			w.must(err)
		}
		w.restore()
		write() // which leaves the first pack mostly garbage
		w.must(w.Admin().Flush(w.ctx, nil))
		w.Bucket.SetOptions(bucket.MemoryOptions{MinLatency: 200 * time.Millisecond})
		for gets := 0; gets < 8; { // until the compaction is under way
			before := w.Bucket.Stats().Gets
			w.must(clock.Sleep(w.ctx, 2*time.Second))
			gets = w.Bucket.Stats().Gets - before
		}
		var longest time.Duration
		for range 10 {
			began := time.Now()
			write()
			longest = max(longest, time.Since(began))
		}
		if longest > 3*time.Second {
			w.Errorf("a write took %v", longest)
		}
	})
}
