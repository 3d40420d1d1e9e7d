package shard_test

import (
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

func TestAYoungPackIsNotRewrittenWhileItsFilesGoOneByOne(t *testing.T) {
	simulate(t, simcluster.Options{Seed: 2, Shards: 1}, func(w world) {
		const files, size = 8, 100 << 10
		c := w.client("writer")
		for i := range files {
			w.write(c, w.create(c, ident.Root, fmt.Sprint(i), syscall.S_IFREG), 0, noise(uint64(i), size))
		}
		w.flush()
		w.SetProxy(w.owner(), func(bodyBytes int) error {
			if bodyBytes >= size {
				w.Errorf("%d bytes were stored again just before they were deleted", bodyBytes)
			}
			return nil
		})
		for i := range files {
			w.must(c.Remove(w.ctx, root, fsop.Remove{Dir: ident.Root, Name: fmt.Sprint(i)}))
			time.Sleep(15 * time.Second)
		}
		time.Sleep(fsop.KeepOpenFor + time.Minute)
		if left := w.packedBytes(); left >= size {
			w.Errorf("%d bytes are left", left)
		}
	})
}
