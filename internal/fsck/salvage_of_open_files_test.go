package fsck_test

import (
	"errors"
	"syscall"
	"testing"

	"github.com/shoal-fs/shoal/internal/fsop"
	"github.com/shoal-fs/shoal/internal/ident"
	"github.com/shoal-fs/shoal/internal/salvage"
	"github.com/shoal-fs/shoal/internal/simcluster"
)

// loseJournals salvages from the bucket alone. The client stays connected.
func loseJournals(w *world) {
	w.Wipe(simcluster.AllNodes)
	w.must(w.plan(salvage.Options{}).Apply(w.ctx))
	w.Start(simcluster.AllNodes)
	w.must(w.AwaitSettled(w.ctx))
}

func TestAFrameThatIsWrittenAcrossASalvageGetsAnErrorAndNoHole(t *testing.T) {
	simulate(t, simcluster.Options{Seed: 81, Shards: 1}, func(w *world) {
		frame := w.put(ident.Root, "frame", 0)
		w.must(w.Admin().Flush(w.ctx, nil))
		writing, idle := w.c.Open(frame), w.c.Open(frame)
		defer writing.Close()
		defer idle.Close()
		_, err := writing.Write(w.ctx, root, contents("first half", 1000), 0)
		w.must(err)

		loseJournals(w)
		for range 2 {
			if _, err := writing.Write(w.ctx, root, contents("second half", 1000), 1000); !errors.Is(err, syscall.EIO) {
				w.Errorf("the first half is lost, and writing the second gives %v", err)
			}
		}
		for range 2 { // a rerun starts afresh
			_, err = idle.Write(w.ctx, root, contents("rerun", 1000), 0)
			w.must(err)
		}
		w.expect(frame, contents("rerun", 1000))
	})
}

// A mount takes a size, and a client a listing, only from a version that is above the one that it knows.
func TestNoVersionGoesBackInASalvage(t *testing.T) {
	simulate(t, simcluster.Options{Seed: 82, Shards: 1}, func(w *world) {
		texture := w.put(ident.Root, "texture", 1000)
		w.must(w.Admin().Flush(w.ctx, nil))
		f, cut := w.c.Open(texture), uint64(10)
		lost, err := f.SetAttr(w.ctx, root, fsop.SetAttr{Size: &cut})
		f.Close()
		w.must(err)

		loseJournals(w)
		now, _, err := w.c.Stat(w.ctx, texture)
		if w.must(err); now.Size != 1000 || now.Version <= lost.Version || now.DataVersion <= lost.DataVersion {
			w.Errorf("after the lost %+v comes %+v", lost, now.Attr)
		}
	})
}

// The lease itself is flushed, so it outlives the salvage. The stores that were written back under it do not.
func TestNoStoreIsWrittenBackUnderALeaseFromBeforeASalvage(t *testing.T) {
	simulate(t, simcluster.Options{Seed: 87, Shards: 1}, func(w *world) {
		frame := w.put(ident.Root, "frame", 2000)
		mapped := w.c.Open(frame)
		defer mapped.Close()
		lease, err := mapped.LeaseWrites(w.ctx, root)
		w.must(err)
		w.must(w.Admin().Flush(w.ctx, nil))
		w.must(lease.WriteBack(w.ctx, contents("first half", 1000), 0))

		loseJournals(w)
		if err := lease.WriteBack(w.ctx, contents("second half", 1000), 1000); !errors.Is(err, syscall.EIO) {
			w.Errorf("the first half is lost, and writing the second back gives %v", err)
		}
		w.must(lease.Release(w.ctx))
		rerun := w.c.Open(frame)
		defer rerun.Close()
		lease, err = rerun.LeaseWrites(w.ctx, root)
		w.must(err)
		w.must(lease.WriteBack(w.ctx, contents("rerun", 2000), 0))
	})
}
