package fsck_test

import (
	"errors"
	"syscall"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/ops/salvage"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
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

func TestALockThatHasEndedDoesNotComeBackInASalvage(t *testing.T) {
	simulate(t, simcluster.Options{Seed: 88, Shards: 1}, func(w *world) {
		file := w.put(ident.Root, "shot.lock", 0)
		first, second := w.c.Open(file), w.c.Open(file)
		defer first.Close()
		defer second.Close()
		w.must(first.TryLock(w.ctx, fsop.Lock{Type: fsop.Exclusive, Flock: true, Owner: 1}))
		w.must(w.Admin().Flush(w.ctx, nil))
		w.must(first.UnlockAll(w.ctx))

		loseJournals(w)
		w.must(second.TryLock(w.ctx, fsop.Lock{Type: fsop.Exclusive, Flock: true, Owner: 2}))
		w.must(second.UnlockAll(w.ctx))
		if problems := w.check().Problems; len(problems) > 0 {
			w.Errorf("fsck finds %+v", problems)
		}
	})
}

// Only the holder's first lock is left. It must have stopped trusting both by the end of the salvage.
func TestALockThatASalvageLosesHasNoSecondHolder(t *testing.T) {
	simulate(t, simcluster.Options{Seed: 89, Shards: 1}, func(w *world) {
		file := w.put(ident.Root, "db", 200)
		holder, record := w.c.Open(file), make([]byte, 10)
		defer holder.Close()
		w.must(holder.TryLock(w.ctx, fsop.Lock{Type: fsop.Shared, Owner: 1, Last: 9}))
		w.must(w.Admin().Flush(w.ctx, nil))
		w.Kill("n2") // its disk is the one that is left
		w.must(holder.TryLock(w.ctx, fsop.Lock{Type: fsop.Shared, Owner: 1, First: 100, Last: 109}))
		other, err := w.Client(w.ctx, "rival", "a")
		w.must(err)
		rival := other.Open(file)
		defer rival.Close()

		w.Wipe("n0")
		w.Wipe("n1")
		w.must(w.Destroy(w.ctx, "n0"))
		w.must(w.Destroy(w.ctx, "n1"))
		w.Start("n2")
		time.Sleep(5 * time.Second)
		began := time.Now()
		w.must(w.plan(salvage.Options{Client: w.Admin().Client}).Apply(w.ctx))
		if took := time.Since(began); took < clock.LeaseTerm+fsop.KeepLocksFor {
			w.Errorf("the shard is back after %v, when an old owner's word on a lock may still be trusted", took)
		}
		w.Start(simcluster.AllNodes)
		w.must(w.AwaitSettled(w.ctx))
		w.must(rival.TryLock(w.ctx, fsop.Lock{Type: fsop.Exclusive, Owner: 1, First: 100, Last: 109}))
		if _, err := holder.Read(w.ctx, record, 100); !errors.Is(err, syscall.EIO) {
			w.Errorf("a read under the lock that the rival now has gives %v", err)
		}
	})
}

// Versions also leap after a power cut, which loses nothing.
func TestCheckingForASalvageChangesNothing(t *testing.T) {
	simulate(t, simcluster.Options{Seed: 90, Shards: 1}, func(w *world) {
		frame := w.put(ident.Root, "frame", 0)
		writing := w.c.Open(frame)
		defer writing.Close()
		written, err := writing.Write(w.ctx, root, contents("frame", 1000), 0)
		w.must(err)
		w.must(writing.CheckKept(w.ctx, root, written.Attr.Version+1<<40))
		if now, _, err := w.c.LeaseSize(w.ctx, frame); err != nil || now != written.Attr {
			w.Errorf("%+v has become %+v, or %v", written.Attr, now, err)
		}
		w.expect(frame, contents("frame", 1000))
	})
}
