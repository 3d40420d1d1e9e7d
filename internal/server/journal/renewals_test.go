package journal

import (
	"fmt"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
)

const locker ident.Client = 7

// withALocker starts a schedule with an owner that has served for a while, and has just confirmed a renewal.
func withALocker(t *testing.T, play func(w *world, first *Log, renewed time.Time)) {
	small.run(t, func(w *world) {
		first := w.takeover("o0", replicas)
		w.report(first)
		time.Sleep(5 * time.Second)
		renewed := time.Now()
		w.check(first.Renew(w.within(time.Second), locker))
		play(w, first, renewed)
	})
}

func TestASilenceOutlastsATakeoverAndAHandoff(t *testing.T) {
	withALocker(t, func(w *world, _ *Log, renewed time.Time) {
		w.kill("o0")
		last := w.handoff(w.takeover("o1", spares), "o2", replicas)
		if silence, truth := last.Silence(locker), time.Since(renewed); silence > truth || silence < truth-10*time.Millisecond {
			t.Errorf("the silence is taken for %v, and has lasted %v", silence, truth)
		}
	})
}

func TestNoSilenceIsCountedUnlessTheReplicasMustKnowEveryRenewal(t *testing.T) {
	withALocker(t, func(w *world, _ *Log, _ time.Time) {
		w.kill("o0")
		w.restart(replicas...)
		if silence := w.takeover("o1", spares).Silence(locker); silence != 0 {
			t.Errorf("with the replicas restarted, the silence is taken for %v", silence)
		}
	})
}

func TestAnOwnerThatIsCutOffConfirmsNoRenewal(t *testing.T) {
	needsRule(t, RuleRenewalsInTwoZones, func() (violation error) {
		withALocker(t, func(w *world, first *Log, renewed time.Time) {
			w.reach("o0")
			time.Sleep(time.Second)
			if sent := time.Now(); first.Renew(w.within(time.Second), locker) == nil {
				renewed = sent
			}
			if silence := w.takeover("o1", spares).Silence(locker); silence > time.Since(renewed) {
				violation = fmt.Errorf("a client that renewed %v ago counts as silent for %v", time.Since(renewed), silence)
			}
		})
		return violation
	})
}

// The first takeover commits its start record at once, and dies while the old owner's lease still runs.
func TestATakeoverWaitsOutTheLeaseThatAnEarlierOneWasWaitingOut(t *testing.T) {
	needsRule(t, RuleWaitOutPromises, func() (violation error) {
		withALocker(t, func(w *world, first *Log, _ time.Time) {
			w.reach("o0")
			given := first.LeaseUntil()
			w.beginTakeover(0, "o1", spares)
			time.Sleep(200 * time.Millisecond)
			w.kill("o1")
			w.takeover("o2", replicas)
			violation = leaseOver(given)
		})
		return violation
	})
}
