package shard_test

import (
	"fmt"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/limit"
	"github.com/shoal-fs/shoal/internal/proto/config"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

// At its usual size the limit takes two million writes to reach. At its least, a record has room for four chunks.
func TestACompactionBeginsAnotherPackBeforeItsRecordIsTooLarge(t *testing.T) {
	record := limit.All()[slices.IndexFunc(limit.All(), func(l *limit.Declared) bool { return l.String() == "bytes of a pack's record" })]
	simulateAlone(t, simcluster.Options{Seed: 1, Nodes: 3, Shards: 1, FlushAfter: 5 * time.Second}, func(w world) {
		const files, size = 12, 50_000
		c := w.client("writer")
		for i := range uint64(files) {
			w.write(c, w.create(c, ident.Root, fmt.Sprint(i), syscall.S_IFREG), 0, noise(i, size))
		}
		garbage := w.create(c, ident.Root, "garbage", syscall.S_IFREG)
		w.write(c, garbage, 0, noise(files, 4*files*size))
		w.flush()
		defer record.Shrink(record.Least())()
		_, err := c.SetAttr(w.ctx, root, fsop.SetAttr{Ino: garbage, Size: new(uint64(0))})
		w.must(err)
		time.Sleep(20 * time.Second)
		page, _, err := w.Bucket.List(w.ctx, config.ShardPrefix(0), "")
		w.must(err)
		for _, object := range page {
			if object.Size/size > 4 {
				w.Errorf("%s has %d bytes", object.Key, object.Size)
			}
		}
		w.passFsck()
	})
}
