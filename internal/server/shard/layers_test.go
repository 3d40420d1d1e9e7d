package shard_test

import (
	"math/rand/v2"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/ops/fsck"
	"github.com/shoal-fs/shoal/internal/proto/chunk"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

func (w world) passFsck() {
	w.Helper()
	operator := w.Admin()
	router, err := operator.Router(w.ctx)
	w.must(err)
	defer router.Close()
	report, err := fsck.Check(w.ctx, fsck.Options{Client: operator.Client, Router: router})
	if w.must(err); len(report.Problems) > 0 {
		w.Errorf("fsck found %v", report.Problems)
	}
}

// flushCounted flushes, and returns the size of the packs and runs that are not yet in seen.
func (w world) flushCounted(seen map[string]bool) (bytes int64) {
	w.must(w.Admin().Flush(w.ctx, nil))
	for after, more := "", true; more; {
		page, rest, err := w.Bucket.List(w.ctx, "", after)
		w.must(err)
		for _, object := range page {
			if after = object.Key; !seen[after] && !strings.Contains(after, "config") {
				seen[after], bytes = true, bytes+object.Size
			}
		}
		more = rest
	}
	return bytes
}

// It goes on for long enough that layers are merged, and chunks written whole again.
func TestOverwritesUploadAboutWhatTheyChanged(t *testing.T) {
	simulate(t, simcluster.Options{Seed: 1, Shards: 1}, func(w world) {
		const size, page, flushes, each = 2 * chunk.Size, 4096, 100, 32
		c, want, seen := w.client("writer"), noise(0, size), map[string]bool{}
		ino := w.create(c, ident.Root, "image", syscall.S_IFREG)
		w.write(c, ino, 0, want)
		w.flushCounted(seen)
		random, uploaded := rand.New(rand.NewPCG(1, 1)), int64(0)
		for flush := range flushes {
			for i := range each {
				at, data := random.IntN(size/page)*page, noise(uint64(1+flush*each+i), page)
				w.write(c, ino, at, data)
				copy(want[at:], data)
			}
			if uploaded += w.flushCounted(seen); flush%25 == 0 {
				w.expect(c.Open(ino), want)
				w.passFsck()
			}
		}
		times := float64(uploaded) / (flushes * each * page)
		if w.Logf("%.1f bytes were uploaded for each that was written", times); times > 4 {
			w.Error("that is too many")
		}
		w.expect(w.chill("reader", nil).Open(ino), want)
		w.passFsck()
	})
}

func TestASparseFileStoresAboutWhatItHoldsAndItsLayersAreCollected(t *testing.T) {
	simulate(t, simcluster.Options{Seed: 2, Shards: 1}, func(w world) {
		const chunks, page = 8, 4096
		c, want := w.client("writer"), make([]byte, chunks*chunk.Size)
		sparse, other := w.create(c, ident.Root, "sparse", syscall.S_IFREG), w.create(c, ident.Root, "other", syscall.S_IFREG)
		for i := range chunks {
			at, data := (i+1)*chunk.Size-page, noise(uint64(i), page)
			w.write(c, sparse, at, data)
			copy(want[at:], data)
			w.write(c, other, i*64*page, noise(9, 64*page)) // shares the packs, and then goes
		}
		w.must(w.Admin().Flush(w.ctx, nil))
		_, err := c.Open(other).SetAttr(w.ctx, root, fsop.SetAttr{Size: new(uint64(0))})
		w.must(err)
		time.Sleep(3 * time.Minute)
		if stored := w.packedBytes(); stored > 3*chunks*page {
			w.Errorf("%d bytes are stored for %d", stored, chunks*page)
		}
		w.expect(w.chill("reader", nil).Open(sparse), want)
		w.passFsck()
	})
}
