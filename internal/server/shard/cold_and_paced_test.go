package shard_test

import (
	"context"
	"syscall"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/bucket"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/server/volume"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

// The file's metadata leaves memory whenever the write waits for its turn, and the next turn is further off than a load takes.
func TestAWriteThatIsBothColdAndPacedEnds(t *testing.T) {
	quick := &bucket.MemoryOptions{MinLatency: time.Millisecond, MaxLatency: 2 * time.Millisecond}
	simulate(t, simcluster.Options{Seed: 1, Shards: 1, JournalBytes: volume.MinLimit, MetadataBytes: 1, FlushAfter: time.Hour, Bucket: quick}, func(w world) {
		c := w.client("writer")
		cold, filler := w.create(c, ident.Root, "cold", syscall.S_IFREG), w.create(c, ident.Root, "filler", syscall.S_IFREG)
		w.flush()
		for at := 0; at < 2800<<10; at += 8 << 10 { // enough to be paced, and too little to be flushed
			w.write(c, filler, at, noise(1, 8<<10))
		}
		ctx, cancel := context.WithTimeout(w.ctx, 5*time.Second)
		defer cancel()
		f := c.Open(cold)
		defer f.Close()
		if _, err := f.Write(ctx, root, noise(2, 256<<10), 0); err != nil {
			t.Errorf("the write gave %v", err)
		}
	})
}
