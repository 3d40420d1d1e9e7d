package journal

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/rule"
	"github.com/shoal-fs/shoal/internal/proto/config"
)

// In these tests r0 serves on r0, r1 and r2, and its dormant successor is r1's.

func steer(l *Log, give bool) {
	for range 3 {
		l.service.SteerConsent(give)
		time.Sleep(50 * time.Millisecond)
	}
}

func (w *world) dormant() config.SegmentID {
	return config.SegmentID{Epoch: w.config.Shards[0].Segments[0].Successor.Epoch}
}

// wake returns nil if the successor does not start.
func (w *world) wake() *Log {
	l, _ := w.nodes["r1"].Takeover(w.within(10*time.Second), 0, w.dormant().Epoch, nil)
	return l
}

// cutAway leaves r1 and r2 only each other.
func (w *world) cutAway() {
	w.reach("r1", "r2")
	w.reach("r2", "r1")
}

// wakeAndWrite returns what the successor has acknowledged.
func (w *world) wakeAndWrite() (acknowledged []string) {
	if woken := w.wake(); woken != nil {
		w.write(woken, "y")
		return []string{"y"}
	}
	return nil
}

// takeOverBeside has the other side of the cut take over, and heals the cut a while later.
func (w *world) takeOverBeside() *Log {
	next := w.beginTakeover(0, "o1", spares)
	time.Sleep(10 * time.Second)
	w.reach("r1", w.names...)
	w.reach("r2", w.names...)
	return w.finish(next)
}

func TestADormantSuccessorGoesOnWithoutANewConfiguration(t *testing.T) {
	err := ownReplica(t, func(w *world, first *Log) error {
		w.write(first, "x")
		steer(first, true)
		w.cutAway()
		time.Sleep(time.Second)
		leased := first.LeaseUntil()
		woken := w.wake()
		if woken == nil {
			return errors.New("it did not start")
		}
		err := errors.Join(leaseOver(leased), w.holds(woken, "x"))
		w.write(woken, "y")
		w.reach("r1", w.names...)
		w.reach("r2", w.names...)
		w.report(woken)
		return errors.Join(err, w.holds(w.handoff(woken, "o1", spares), "x", "y"))
	})
	if err != nil {
		t.Error(err)
	}
}

func TestWhatASuccessorWroteOutlastsARestartOfEveryNode(t *testing.T) {
	err := ownReplica(t, func(w *world, first *Log) error {
		steer(first, true)
		w.kill("r0")
		w.write(w.wake(), "y")
		w.restart(replicas...)
		return w.holds(w.takeover("o1", spares), "y")
	})
	if err != nil {
		t.Error(err)
	}
}

func TestAnOwnerVouchesAloneAgainOnceItWithholdsItsConsent(t *testing.T) {
	err := ownReplica(t, func(w *world, first *Log) error {
		w.write(first, "x")
		if steer(first, true); first.CanHandOver() {
			return errors.New("an owner that has consented claims to be all that a takeover needs")
		}
		steer(first, false)
		w.kill("r1")
		w.kill("r2")
		return w.holds(w.takeover("o1", spares), "x")
	})
	if err != nil {
		t.Error(err)
	}
}

func TestASuccessorWakesOnlyIfBothItsReplicasMissTheOwner(t *testing.T) {
	err := ownReplica(t, func(w *world, first *Log) error {
		steer(first, true)
		successor := w.nodes["r1"]
		if all := successor.Standbys(); len(all) != 1 || all[0].SegmentID != w.dormant() {
			return fmt.Errorf("the standbys are %v", all)
		}
		wakes := func() bool {
			woken := make(chan config.SegmentID, 1)
			time.Sleep(forsakenAfter)
			successor.Forsaken([]config.SegmentID{w.dormant()}, func(id config.SegmentID) { woken <- id })
			time.Sleep(time.Second)
			return len(woken) > 0
		}
		if w.reach("r0", "r2"); wakes() {
			return errors.New("it wakes while the other replica hears the owner")
		}
		if w.reach("r0"); !wakes() {
			return errors.New("it sleeps on")
		}
		return nil
	})
	if err != nil {
		t.Error(err)
	}
}

func TestADormantSuccessorNeedsItsRules(t *testing.T) {
	for _, schedule := range []struct {
		name   string
		needed *rule.Rule
		play   func(w *world, first *Log) error
	}{
		{"owner has withdrawn, and vouches alone", RuleWakeOnlyWithConsent, func(w *world, first *Log) error {
			steer(first, true)
			w.reach("r1", "r2") // so that r1 still has the consent
			steer(first, false)
			w.cutAway()
			acknowledged := w.wakeAndWrite()
			return w.holds(w.takeOverBeside(), acknowledged...)
		}},
		{"owner has consented, and would vouch alone", RuleSealTheSuccessor, func(w *world, first *Log) error {
			steer(first, true)
			w.cutAway()
			w.write(w.wake(), "y")
			return w.holds(w.takeOverBeside(), "y")
		}},
		{"only the owner's replica hears it withdraw", RuleConsentInTwoSteps, func(w *world, first *Log) error {
			steer(first, true)
			w.cutAway()
			steer(first, false)
			w.write(w.wake(), "y")
			return w.holds(w.takeOverBeside(), "y")
		}},
		{"idle owner hands off after its successor has woken", RuleStopWithdrawsConsent, func(w *world, first *Log) error {
			steer(first, true)
			w.cutAway()
			w.write(w.wake(), "y")
			if tail, err := first.Stop(w.within(5 * time.Second)); err == nil {
				return fmt.Errorf("the log has stopped in good order at position %d, without the successor's record", tail.End)
			}
			return nil
		}},
		{"successor is replaced before it has reported", config.RuleListWokenSuccessor, func(w *world, first *Log) error {
			steer(first, true)
			w.kill("r0")
			w.write(w.wake(), "y")
			time.Sleep(time.Second) // The replicas hear that it is committed, so the takeover does not copy it.
			next := w.takeover("o1", spares)
			w.report(next)
			return w.holds(next, "y")
		}},
		{"two disks are lost before the successor has reported", RuleSalvageReadsSuccessor, func(w *world, first *Log) error {
			w.write(first, "x")
			steer(first, true)
			w.kill("r0")
			pos := w.write(w.wake(), "y")
			w.kill("r1")
			w.change(func(c *config.Config) {
				c.Lost = w.volumes([]string{"r0", "r1"})
				c.Nodes = slices.DeleteFunc(c.Nodes, func(n config.Node) bool { return slices.Contains(c.Lost, n.Volume) })
			})
			ctx := w.within(10 * time.Second)
			remains := must(FindRemains(ctx, w.nodes["o1"].client, w.config, 0))
			if records := must(remains.Read(ctx, pos, pos, false)); len(records) != 1 || string(records[0].Header) != "y" {
				return fmt.Errorf("at the successor's position the salvage finds %q", records)
			}
			return nil
		}},
	} {
		t.Run(schedule.name, func(t *testing.T) {
			needsRule(t, schedule.needed, func() error { return ownReplica(t, schedule.play) })
		})
	}
}

// A handoff's segment has a successor from the start, and its log is open before it has its first mark.
func TestConsentIsSteeredPastALogThatIsStarting(t *testing.T) {
	err := ownReplica(t, func(w *world, first *Log) error {
		heir := w.nodes["r1"]
		var id config.SegmentID
		w.change(func(c *config.Config) {
			w.check(c.DeclareHandoff(0, heir.options.Self, w.volumes(replicas)))
			id.Epoch = c.Epoch
			c.DeclareSuccessorsOfHandoffs()
		})
		if w.config.Segment(id).Successor.Epoch == 0 {
			return errors.New("the handoff has no successor")
		}
		tail := must(first.Stop(w.within(time.Second)))
		next := must(heir.open(id, tail.End, tail.Needed))
		heir.SteerConsent(true)
		w.check(next.start(w.within(time.Second), tail.Checkpoint))
		steer(next, true)
		if next.latest.Consent != given {
			return errors.New("the log has given no consent since its start")
		}
		return nil
	})
	if err != nil {
		t.Error(err)
	}
}
