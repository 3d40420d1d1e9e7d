package journal

import (
	"errors"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/rule"
	"github.com/shoal-fs/shoal/internal/proto/config"
)

// afterUnrecordedHandoff hands a log from s0, which has consented to its own successor, to r0. No configuration says that r0
// has started. wake returns nil if r0's successor does not start.
func afterUnrecordedHandoff(t *testing.T, play func(w *world, handed *Log, wake func() *Log) error) (violation error) {
	small.run(t, func(w *world) {
		first := w.takeover("s0", spares)
		w.report(first)
		w.write(first, "w")
		steer(first, true)
		var epoch ident.Epoch
		dormant := w.change(func(c *config.Config) {
			epoch = c.Epoch
			w.check(c.DeclareHandoff(0, w.nodes["r0"].options.Self, w.volumes(replicas)))
			c.DeclareSuccessorsOfHandoffs()
		})
		ctx := w.within(time.Second)
		handed := must(w.nodes["r0"].Continue(ctx, 0, epoch, must(first.Stop(ctx))))
		w.write(handed, "x")
		violation = play(w, handed, func() *Log {
			woken, _ := w.nodes["r1"].Takeover(w.within(10*time.Second), 0, dormant, nil)
			return woken
		})
	})
	return violation
}

func TestAHandoffsSuccessorGoesOnAndIsListedInItsPlace(t *testing.T) {
	err := afterUnrecordedHandoff(t, func(w *world, handed *Log, wake func() *Log) error {
		steer(handed, true)
		w.kill("r0")
		woken := wake()
		if woken == nil {
			return errors.New("it did not start")
		}
		w.write(woken, "y")
		w.report(woken)
		return w.holds(w.handoff(woken, "o1", spares), "w", "x", "y")
	})
	if err != nil {
		t.Error(err)
	}
}

func TestAHandoffsSuccessorNeedsTheSameRules(t *testing.T) {
	for needed, consents := range map[*rule.Rule]bool{RuleSealTheSuccessor: true, RuleWakeOnlyWithConsent: false} {
		needsRule(t, needed, func() error {
			return afterUnrecordedHandoff(t, func(w *world, handed *Log, wake func() *Log) error {
				steer(handed, consents)
				w.reach("r1", "r2", "s0", "s1", "s2")
				w.reach("r2", "r1", "s0", "s1", "s2")
				acknowledged := []string{"w", "x"}
				if woken := wake(); woken != nil {
					w.write(woken, "y")
					acknowledged = append(acknowledged, "y")
				}
				return w.holds(w.takeOverBeside(), acknowledged...)
			})
		})
	}
}
