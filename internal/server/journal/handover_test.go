package journal

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/rule"
)

// ownReplica starts a schedule with r0 serving on r0, r1 and r2.
func ownReplica(t *testing.T, play func(w *world, first *Log) error) (violation error) {
	small.run(t, func(w *world) {
		first := w.takeover("r0", replicas)
		w.report(first)
		violation = play(w, first)
	})
	return violation
}

func TestAnOwnerThatOutlivesBothOtherReplicasVouchesAlone(t *testing.T) {
	err := ownReplica(t, func(w *world, first *Log) error {
		w.write(first, "committed")
		w.kill("r1")
		w.kill("r2")
		given := first.LeaseUntil()
		w.nodes["r0"].disk.SetLatency(50 * time.Millisecond)
		first.Stage([]byte("unsent"), payloadOf([]byte("unsent"), 100)) // it is still only in the owner's memory
		first.Close()
		next := w.takeover("o1", spares)
		if next.MustSkip() {
			return errors.New("nobody has vouched")
		}
		return errors.Join(leaseOver(given), w.holds(next, "committed", "unsent"))
	})
	if err != nil {
		t.Error(err)
	}
}

func TestAnOwnerThatNeverBeganVouchesForThat(t *testing.T) {
	err := ownReplica(t, func(w *world, first *Log) error {
		w.write(first, "x")
		epoch := w.declareTakeover(0, "s0", spares)
		w.kill("s1")
		w.kill("s2")
		next := w.takeover("o1", replicas)
		if _, err := w.nodes["s0"].open(first.id, 0, nil); err == nil || w.nodes["s0"].written[0] < epoch {
			return errors.New("s0 may still begin its segment")
		}
		return w.holds(next, "x")
	})
	if err != nil {
		t.Error(err)
	}
}

func TestAnOwnersWordNeedsItsRules(t *testing.T) {
	for needed, play := range map[*rule.Rule]func(w *world, first *Log) error{
		RuleOwnerEndsFirst: func(w *world, first *Log) error {
			w.reach("o1", "r0", "s0", "s1", "s2")
			next := w.takeover("o1", spares)
			if pos := appendText(first, "x"); first.Wait(w.within(time.Second), pos) == nil {
				return w.holds(next, "x")
			}
			return nil
		},
		RuleOwnerTellsItsLease: func(w *world, first *Log) error {
			first.mu.Lock()
			own := first.followers[len(first.followers)-1]
			own.refused.Store(true) // so that only the other two renew the lease
			first.mu.Unlock()
			time.Sleep(2 * clock.LeaseTerm)
			w.kill("r1")
			w.kill("r2")
			given := first.LeaseUntil()
			w.takeover("o1", spares)
			return leaseOver(given)
		},
		RuleOwnerHasAll: func(w *world, first *Log) error {
			own := w.nodes["r0"]
			own.mu.Lock()
			own.replicas[first.id].sealed = true // so that it takes no record, as if it were full
			own.mu.Unlock()
			w.write(first, "x")
			w.reach("r1")
			w.reach("r2")
			next := w.beginTakeover(0, "o1", spares)
			time.Sleep(10 * time.Second)
			w.reach("r1", w.names...)
			w.reach("r2", w.names...)
			if <-next.done; next.err != nil {
				return fmt.Errorf("the takeover has not waited for the others: %w", next.err)
			}
			return w.holds(next.log, "x")
		},
	} {
		t.Run(needed.Name(), func(t *testing.T) { needsRule(t, needed, func() error { return ownReplica(t, play) }) })
	}
}
