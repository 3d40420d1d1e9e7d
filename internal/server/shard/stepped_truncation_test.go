package shard_test

import (
	"context"
	"syscall"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/chunk"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

// The file is sparse, and holds 34,000 bytes. A flush stores each of them as a layer. No limit has been shrunk.
func TestTruncatingAFileWithManyLayersIsOneChange(t *testing.T) {
	simulate(t, simcluster.Options{Seed: 1, Shards: 1, DiskLatency: time.Millisecond}, func(w world) {
		const chunks, stride = 34000, chunk.Size
		c, watcher := w.client("writer"), w.client("watcher")
		ino := w.create(c, ident.Root, "volume", syscall.S_IFREG)
		for i := range chunks {
			w.write(c, ino, i*stride+200<<10, []byte{1})
		}
		w.must(w.Admin().Flush(w.ctx, nil))
		before, _, err := watcher.Stat(w.ctx, ino)
		w.must(err)

		ctx, cancel := context.WithCancel(w.ctx)
		sizes := make(chan uint64, 1)
		go func() {
			defer close(sizes)
			for ; ctx.Err() == nil; time.Sleep(100 * time.Microsecond) {
				if now, _, err := watcher.Stat(ctx, ino); err == nil && now.Size != before.Size && now.Size != 0 {
					sizes <- now.Size
					return
				}
			}
		}()
		_, err = c.Open(ino).SetAttr(w.ctx, root, fsop.SetAttr{Size: new(uint64(0))})
		w.must(err)
		cancel()
		if size, seen := <-sizes; seen {
			w.Errorf("while a file of %d bytes was truncated to 0, another client saw it with %d", before.Size, size)
		}
	})
}
