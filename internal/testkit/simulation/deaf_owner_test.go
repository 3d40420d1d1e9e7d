package simulation_test

import (
	"errors"
	"syscall"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

// failOverIntoASlowBucket kills the root's owner. Its successor, which has read no run, gets nothing from the bucket for a while.
func (w world) failOverIntoASlowBucket(silence time.Duration) (over func()) {
	w.must(w.Admin().Flush(w.ctx, nil))
	owner := w.owner(ident.Root)
	for w.Kill(simcluster.Target(owner)); w.owner(ident.Root) == owner; {
		time.Sleep(50 * time.Millisecond)
	}
	time.Sleep(300 * time.Millisecond) // for the nodes to hear of it
	w.CutBucket(simcluster.AllNodes)
	done := make(chan struct{})
	time.AfterFunc(silence, func() { w.HealBucket(simcluster.AllNodes); close(done) })
	return func() { <-done }
}

// The holder is never cut off, and its renewals reach the owner. They wait there for the file's inode to come from the
// bucket, and the owner counts that wait as the holder's silence.
func TestAHolderWhoseRenewalWaitsForTheBucketKeepsItsStores(t *testing.T) {
	inWorld(t, simcluster.Options{Seed: 1, Shards: 1}, func(w world) {
		rival := w.client("rival")
		f := w.newFile(rival, ident.Root, "f", 100)
		holder := w.mapper(f)
		f.want[0] = holder.store(f, 0)
		defer w.failOverIntoASlowBucket(7 * time.Second)()
		err := f.check(w.ctx, rival)
		time.Sleep(5 * time.Second)
		holder.mu.Lock()
		defer holder.mu.Unlock()
		if err != nil || holder.refused != nil {
			w.Errorf("the write-back gave %v, and the rival's read: %v", holder.refused, err)
		}
	})
}

// The same for a lock. Here the holder's requests and the rival's race once the bucket answers, so it takes a few tries.
func TestAHolderWhoseRenewalWaitsForTheBucketKeepsItsLock(t *testing.T) {
	t.Parallel()
	const tries = 20
	lost := 0
	for seed := range uint64(tries) {
		inWorld(t, simcluster.Options{Seed: seed, Shards: 1}, func(w world) {
			holder, rival := w.client("holder"), w.client("rival")
			f := w.newFile(rival, ident.Root, "f", 100)
			held := holder.Open(f.ino)
			w.must(held.TryLock(w.ctx, exclusive))
			over := w.failOverIntoASlowBucket(15 * time.Second)
			defer over()
			if err := rival.Open(f.ino).TryLock(w.ctx, exclusive); !errors.Is(err, syscall.EAGAIN) {
				w.must(err)
				lost++
			}
		})
	}
	if lost > 0 {
		t.Errorf("in %d of %d tries a rival took the lock of a holder that was never cut off", lost, tries)
	}
}

// The clocks move on by more than a write lease, and a rival's read comes before the owner's next tick and the next renewal.
func TestAPausedOwnerCountsNoSilence(t *testing.T) {
	for phase := range 4 {
		inWorld(t, simcluster.Options{Seed: 1, Shards: 1}, func(w world) {
			rival := w.client("rival")
			f := w.newFile(rival, ident.Root, "f", 100)
			f.want[0] = w.mapper(f).store(f, 0)
			time.Sleep(2*time.Second + time.Duration(phase)*250*time.Millisecond)
			w.Cut("holder")
			w.Suspend(5 * time.Second)
			defer time.AfterFunc(time.Second, func() { w.Heal("holder") }).Stop()
			w.must(f.check(w.ctx, rival))
		})
	}
}
