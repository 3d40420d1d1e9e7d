package journal

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/rule"
	"github.com/shoal-fs/shoal/internal/proto/config"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/server/volume"
)

// Each schedule starts with o0 serving on r0, r1 and r2, and returns the violation that it finds, if any.
var schedules = []struct {
	name string
	rule *rule.Rule
	play func(w *world, first *Log) error
}{
	{"old owner is cut off", RuleWaitOutPromises, func(w *world, first *Log) error {
		w.reach("o0")
		w.takeover("o1", replicas)
		return leaseOver(first.LeaseUntil())
	}},

	{"successor dies before its first heartbeat", RuleWaitOutPromises, func(w *world, first *Log) error {
		time.Sleep(time.Second)
		given := first.LeaseUntil()
		w.report(w.handoff(first, "o1", spares)) // which drops the first segment, and its promises with it
		w.kill("o1")
		w.takeover("o2", replicas)
		return leaseOver(given)
	}},

	{"old owner writes past one sealed replica", RuleSealAllButOne, func(w *world, first *Log) error {
		w.reach("o1", "r0")
		next := w.beginTakeover(0, "o1", replicas)
		time.Sleep(time.Second)
		w.write(first, "x")
		w.reach("o0")
		w.reach("o1", replicas...)
		return w.holds(w.finish(next), "x")
	}},

	{"last record is on one replica", RuleCopyUncertainTail, func(w *world, first *Log) error {
		leaveOn(w, first, "x", "r1")
		w.reach("o1", "r0", "r1")
		return inTwo(w, w.takeover("o1", replicas), "x")
	}},

	{"sealed replica restarts", RuleRestartSeals, func(w *world, first *Log) error {
		leaveOn(w, first, "x", "r2")
		w.reach("o1", "r0", "r1")
		next := w.takeover("o1", replicas)
		w.restart("r0")
		w.reach("o0", "r0", "r2")
		if first.Wait(w.within(20*time.Second), 1) == nil {
			return w.holds(next, "x")
		}
		return nil
	}},

	{"replicas that gave the lease restart", RuleRestartKeepsPromise, func(w *world, first *Log) error {
		w.reach("o0", "r1", "r2")
		time.Sleep(2 * clock.LeaseTerm)
		w.reach("o0")
		w.restart("r1", "r2")
		w.takeover("o1", replicas)
		return leaseOver(first.LeaseUntil())
	}},

	{"takeover fails while copying", RuleStartComesLast, func(w *world, first *Log) error {
		w.reach("o0", "r1", "r2")
		w.write(first, "acknowledged")
		w.reach("o0")
		if w.nodes["r1"].disk.Damage([]byte("payload of acknowledged")) == 0 {
			w.t.Fatal("r1 does not have the record")
		}
		w.reach("o1", "r0", "r1")
		w.net.Partition([]string{"r1"}, []string{"r2"}) // or r1 would mend its copy
		failed := w.beginTakeover(0, "o1", replicas)
		if <-failed.done; failed.err == nil {
			w.t.Fatal("a takeover succeeded without an intact copy of the last record")
		}
		return w.holds(w.takeover("o2", replicas), "acknowledged")
	}},

	{"committed record is damaged on the one holder that answers", RuleDamagedNeverVouches, func(w *world, first *Log) error {
		w.reach("o0", "r1", "r2")
		w.write(first, "acknowledged")
		w.kill("o0")
		w.reach("r2")
		w.nodes["r1"].disk.Damage([]byte("payload of acknowledged"))
		<-w.beginTakeover(0, "o1", replicas).done
		next := w.beginTakeover(0, "o2", replicas)
		time.Sleep(10 * time.Second)
		w.reach("r2", w.names...)
		return w.holds(w.finish(next), "acknowledged")
	}},

	{"last record's frame is damaged on both holders", RuleTwoLossesHideTheEnd, func(w *world, first *Log) error {
		w.reach("o0", "r1", "r2")
		pos := w.write(first, "x")
		cutPower(w)
		damageFrame(w, first, pos, "r1", "r2")
		w.restart(replicas...)
		time.Sleep(time.Second) // in which the volumes index what is left, and so wipe out the evidence
		w.restart(replicas...)
		return waitsForASalvage(w, "x")
	}},

	{"last record is damaged on one holder, and the other is lost", RuleTwoLossesHideTheEnd, func(w *world, first *Log) error {
		w.reach("o0", "r1", "r2")
		w.write(first, "x")
		cutPower(w)
		w.nodes["r1"].disk.Damage([]byte("payload of x"))
		w.change(func(c *config.Config) { c.Lost = w.volumes([]string{"r2"}) })
		w.restart("r0", "r1")
		return waitsForASalvage(w, "x")
	}},

	{"replica returns with an old disk", RuleRestartedNeverVouches, func(w *world, first *Log) error {
		time.Sleep(time.Second)
		old := w.nodes["r1"].disk.Snapshot()
		w.reach("o0", "r1", "r2")
		w.write(first, "x")
		w.kill("o0")
		w.nodes["r1"].disk.Rollback(old)
		w.restart("r1")
		w.reach("o1", "r0", "r1")
		next := w.beginTakeover(0, "o1", replicas)
		time.Sleep(10 * time.Second)
		w.reach("o1", replicas...)
		return w.holds(w.finish(next), "x")
	}},

	{"owner returns with an old disk, and then the other holder goes", RuleWholeHasAll, func(w *world, first *Log) error {
		second := w.handoff(first, "o0", []string{"o0", "r1", "r2"})
		w.report(second)
		time.Sleep(time.Second)
		old := w.nodes["o0"].disk.Snapshot()
		w.reach("o0", "r2")
		w.write(second, "x")
		w.nodes["o0"].disk.Rollback(old)
		w.restart("o0")
		time.Sleep(time.Second)
		w.kill("r2")
		return w.holds(w.takeover("o1", spares), "x")
	}},

	{"restarted replica's acknowledgment counts late", RuleWholeHasAll, func(w *world, first *Log) error {
		time.Sleep(time.Second)
		old := w.nodes["r1"].disk.Snapshot()
		w.nodes["r0"].disk.SetLatency(time.Second) // so that x is still not synced when the owner's word arrives
		w.reach("o0", "r0", "r1")
		pos := appendText(first, "x")
		time.Sleep(100 * time.Millisecond)
		w.nodes["r1"].disk.Rollback(old)
		w.restart("r1")
		time.Sleep(100 * time.Millisecond)
		r0 := w.nodes["r0"]
		r0.mu.Lock()
		defer r0.mu.Unlock()
		if _, durable := r0.volume.State(volume.StreamID(first.id)); r0.replicas[first.id].whole(durable) && durable.Last < pos {
			return errors.New("r0 would vouch alone without a record that r2 can yet commit")
		}
		return nil
	}},

	{"restarted replica gave a report that the owner never heard of", RuleCountReports, func(w *world, first *Log) error {
		time.Sleep(time.Second)
		old := w.nodes["r1"].disk.Snapshot()
		w.nodes["r0"].disk.SetLatency(time.Second)
		w.net.Cut("r1", "o0")
		w.net.Cut("r2", "o0")
		first.ReportTo(1, fsop.SyncReport{})
		pos := appendText(first, "x")
		time.Sleep(100 * time.Millisecond)
		w.nodes["r1"].disk.Rollback(old)
		w.restart("r1")
		time.Sleep(100 * time.Millisecond)
		r0 := w.nodes["r0"]
		r0.mu.Lock()
		defer r0.mu.Unlock()
		if _, durable := r0.volume.State(volume.StreamID(first.id)); r0.replicas[first.id].whole(durable) && durable.Last < pos {
			return errors.New("r0 would vouch alone without a record for which r1 and r2 have given reports")
		}
		return nil
	}},

	{"start record is in one zone", RuleCopyUncertainStart, func(w *world, first *Log) error {
		leaveOn(w, first, "x", "r1")
		w.reach("o1", "r0", "r1", "s1")
		w.beginTakeover(0, "o1", spares)
		time.Sleep(5 * time.Second)
		w.kill("o1")
		w.reach("o2", "r0", "r1", "s0", "s1")
		return inTwo(w, w.takeover("o2", replicas), "x")
	}},

	{"checkpoint comes before the closing", RuleStartOutlivesTrim, func(w *world, _ *Log) error {
		second := w.takeover("o1", replicas)
		pos := w.write(second, "flushed")
		w.check(second.Checkpoint(w.within(time.Second), config.Checkpoint{Through: pos, TrimThrough: pos}))
		w.write(second, "x")
		time.Sleep(time.Second)
		return w.holds(w.takeover("o2", replicas), "x")
	}},

	{"two segments are unclosed", RuleSealEverySegment, func(w *world, _ *Log) error {
		w.write(w.takeover("o1", spares), "x")
		return w.holds(w.takeover("o2", replicas), "x")
	}},

	{"handoff is declared behind a takeover", config.RuleHandoffFollowsServing, func(w *world, first *Log) error {
		w.reach("o0")
		w.write(w.takeover("o1", replicas), "x")
		var refusal error
		epoch := w.change(func(c *config.Config) { refusal = c.DeclareHandoff(0, w.nodes["o2"].options.Self, w.volumes(replicas)) })
		if refusal != nil {
			return nil
		}
		ctx := w.within(time.Second)
		return w.holds(must(w.nodes["o2"].Continue(ctx, 0, epoch, must(first.Stop(ctx)))), "x")
	}},
}

// leaveOn has o0's record reach just one replica, and then cuts o0 off.
func leaveOn(w *world, l *Log, text, replica string) {
	w.reach("o0", replica)
	appendText(l, text)
	time.Sleep(time.Second)
	w.reach("o0")
}

func leaseOver(until clock.Instant) error {
	if left := until.Sub(clock.Virtual{}.Now()); left > 0 {
		return fmt.Errorf("a new owner serves while the old lease has %v to run", left)
	}
	return nil
}

func inTwo(w *world, l *Log, text string) error {
	w.check(w.holds(l, text))
	if w.copies(l, l.Last()) < config.CommitZones {
		return errors.New("a record is served that is in only one zone")
	}
	return nil
}

// needsRule demands that play finds a violation without the rule, and none with it.
func needsRule(t *testing.T, needed *rule.Rule, play func() (violation error)) {
	t.Helper()
	if violation := play(); violation != nil {
		t.Fatal(violation)
	}
	defer needed.Omit()()
	violation := play()
	if violation == nil {
		t.Fatalf("nothing went wrong without the rule that %s", needed.Name())
	}
	t.Log("without the rule:", violation)
}

func TestSchedulesNeedTheirRules(t *testing.T) {
	for _, schedule := range schedules {
		t.Run(schedule.name, func(t *testing.T) {
			needsRule(t, schedule.rule, func() (violation error) {
				apart.run(t, func(w *world) {
					first := w.takeover("o0", replicas)
					w.report(first)
					violation = schedule.play(w, first)
				})
				return violation
			})
		})
	}
}
