package commit_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/server/namespace"
	"github.com/shoal-fs/shoal/internal/server/shard/commit"
)

// withCounter runs a test on a shard that has one counter, and whose log commits only when the test says so.
func withCounter(t *testing.T, test func(t *testing.T, r *rig, counter ident.Ino)) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, 1)
		counter := r.newCounter("counter")
		r.log.automatic.Store(false)
		test(t, r, counter)
	})
}

func expectPanic(t *testing.T, message string, do func()) {
	t.Helper()
	defer func() {
		if got := fmt.Sprint(recover()); !strings.Contains(got, message) {
			t.Errorf("the panic is %q, and should say %q", got, message)
		}
	}()
	do()
}

func TestALogThatSkipsAPositionStopsTheOwner(t *testing.T) {
	withCounter(t, func(t *testing.T, r *rig, counter ident.Ino) {
		r.log.skips = true
		expectPanic(t, "the log gave 4 after 2", func() { _, _ = r.Submit(r.ctx, &commit.Proposal{Build: r.increment(counter)}) })
	})
}

func TestPublishingBeforeTheCommitStopsTheOwner(t *testing.T) {
	withCounter(t, func(t *testing.T, r *rig, counter ident.Ino) {
		r.log.waitsForNothing = true
		expectPanic(t, "record 3 of shard 0 would be visible before its commit", func() { _ = r.Update(r.ctx, r.increment(counter)) })
	})
}

func TestAnExportWithARecordPendingStopsTheOwner(t *testing.T) {
	withCounter(t, func(t *testing.T, r *rig, counter ident.Ino) {
		_, err := r.Submit(r.ctx, &commit.Proposal{Build: r.increment(counter)})
		r.must(err)
		expectPanic(t, "1 records pending at an export", func() { r.locked(func() { r.Export(0) }) })
	})
}

func TestAPauseHoldsBackEveryRecordButNoReadOrCommit(t *testing.T) {
	withCounter(t, func(t *testing.T, r *rig, counter ident.Ino) {
		before := r.begin(&commit.Proposal{Build: r.increment(counter)})
		synctest.Wait()
		last, resume := r.Pause()
		_, resumeOther := r.Pause()
		ordinary := r.begin(&commit.Proposal{Build: r.increment(counter)})
		settling := r.begin(&commit.Proposal{Build: r.increment(counter), Exempt: true})
		r.log.automatic.Store(true)
		r.log.commit(last)
		r.must(<-before)
		resumeOther()
		resumeOther()
		time.Sleep(time.Minute)
		if got := r.count(counter); got != 1 || r.log.Last() != last {
			t.Errorf("during a pause at %d, the log ends at %d and readers count %d", last, r.log.Last(), got)
		}
		resume()
		r.must(errors.Join(<-ordinary, <-settling))
		if got := r.count(counter); got != 3 {
			t.Errorf("after the pause readers count %d", got)
		}
	})
}

func TestASlowHolderDelaysOnlyWhatItHoldsEvenDuringAQuiesce(t *testing.T) {
	withCounter(t, func(t *testing.T, r *rig, held ident.Ino) {
		const slow = 2 * time.Second
		r.log.automatic.Store(true)
		other := r.newCounter("other")
		r.revoke = func(record *commit.Record) time.Duration {
			if record.Outdates(fsop.AttrKey(held)) {
				return slow
			}
			return 0
		}
		began, delayed := time.Now(), r.begin(&commit.Proposal{Build: r.increment(held)})
		synctest.Wait()
		quiesced := make(chan error)
		go func() {
			quiesced <- r.Quiesce(r.ctx, func(q commit.Quiescence) {
				if took := time.Since(began); took < slow || q.LongestAbandoned == 0 || q.LongestAbandoned > slow/50 {
					t.Errorf("the shard came to rest after %v, with %+v", took, q)
				}
			})
		}()
		synctest.Wait()
		r.must(r.Update(r.ctx, r.increment(other)))
		if took := time.Since(began); took > slow/50 || r.count(other) != 1 || r.count(held) != 0 {
			t.Errorf("after %v readers count %d and %d", took, r.count(other), r.count(held))
		}
		r.must(errors.Join(<-delayed, <-quiesced))
	})
}

func TestAHoldMakesProposalsWaitAndCountsThem(t *testing.T) {
	withCounter(t, func(t *testing.T, r *rig, counter ident.Ino) {
		r.log.automatic.Store(true)
		keys := []fsop.Key{fsop.AttrKey(counter)}
		r.locked(func() { r.Hold(keys) })
		done := r.begin(&commit.Proposal{Build: r.increment(counter)})
		synctest.Wait()
		r.locked(func() {
			if len(done) > 0 || !r.Wanted(keys[0]) {
				t.Errorf("under a hold, the proposal is over: %v, and the key is wanted: %v", len(done) > 0, r.Wanted(keys[0]))
			}
			r.Release(keys)
		})
		r.must(<-done)
		if r.Wanted(keys[0]) || r.HoldsAny() {
			t.Error("the key is still wanted or held")
		}
	})
}

func TestABacklogHoldsBackAllButExemptRecords(t *testing.T) {
	withCounter(t, func(t *testing.T, r *rig, counter ident.Ino) {
		r.log.automatic.Store(true)
		r.backlogged.Store(true)
		patient := r.begin(&commit.Proposal{Build: r.increment(counter)})
		rehearsal := r.begin(&commit.Proposal{Build: r.increment(counter), Impatient: true, DryRun: true})
		r.must(r.Propose(r.ctx, &commit.Proposal{Build: r.increment(counter), Exempt: true}))
		if err := r.Propose(r.ctx, &commit.Proposal{Build: r.increment(counter), Impatient: true}); !errors.Is(err, commit.ErrGaveWay) {
			t.Errorf("an impatient proposal gave %v", err)
		}
		if time.Sleep(time.Minute); len(patient)+len(rehearsal) > 0 {
			t.Error("a patient proposal has not waited")
		}
		r.backlogged.Store(false)
		r.must(errors.Join(<-patient, <-rehearsal))
		if got := r.count(counter); got != 2 {
			t.Errorf("readers count %d, where only the exempt and the patient proposal should have been logged", got)
		}
	})
}

func TestTheEndOfTheLogFailsItsRecordsAndShowsNone(t *testing.T) {
	withCounter(t, func(t *testing.T, r *rig, counter ident.Ino) {
		r.published = func(record *commit.Record) { t.Errorf("record %d has become visible", record.Pos()) }
		writing := r.begin(&commit.Proposal{Build: r.increment(counter)})
		synctest.Wait()
		reading := r.begin(&commit.Proposal{Build: func(t *namespace.Txn) error { _, err := t.Attr(counter); return err }})
		synctest.Wait()
		r.log.end()
		for _, err := range []error{<-writing, <-reading, r.View(t.Context(), func(commit.View) error { return nil })} {
			if !errors.Is(err, errNotOwner) {
				t.Errorf("a request gave %v", err)
			}
		}
	})
}

func TestAnOwnerThatHasGoneRunsNothing(t *testing.T) {
	withCounter(t, func(t *testing.T, r *rig, _ ident.Ino) {
		r.gone = true
		for _, err := range []error{
			r.Update(r.ctx, func(*namespace.Txn) error { return nil }),
			r.View(r.ctx, func(commit.View) error { return nil }),
			r.Quiesce(r.ctx, func(commit.Quiescence) {}),
		} {
			if !errors.Is(err, errNotOwner) {
				t.Errorf("a request gave %v", err)
			}
		}
	})
}
