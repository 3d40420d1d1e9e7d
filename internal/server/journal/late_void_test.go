package journal

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/proto/config"
	"github.com/shoal-fs/shoal/internal/server/volume"
)

// A takeover that finds no start record on all replicas but one reports the segment void, and the planner drops it
// whenever that report comes. But once the segment's owner has restarted, its sealed replicas copy the start record from
// each other. Another takeover then finds it in two zones, and leaves the segment's records where they are.
func TestALateVoidReportDropsNoSegmentThatATakeoverHasBuiltOn(t *testing.T) {
	play := func(ownerRestarts bool) (violation error) {
		small.run(t, func(w *world) {
			leaveStartOnOneSpare(w)

			// o2 hears s0 and s1, finds that segment void, and is cut off before it can start or report.
			w.reach("o2", "r0", "r1", "s0", "s1")
			w.beginTakeover(0, "o2", []string{"o0", "r2"})
			time.Sleep(time.Second)
			w.reach("o2")
			late := w.nodes["o2"].Report()
			if len(late.Void) != 1 {
				t.Fatalf("o2 reports %v as void", late.Void)
			}

			if ownerRestarts {
				w.restart("o1")
			}
			time.Sleep(time.Second)
			w.restart("o0")
			w.reach("o0", "r0", "r1", "r2", "s1", "s2")
			for _, name := range replicas { // so that both spares answer before the takeover decides
				w.net.SetLinkDelay("o0", name, 5*time.Millisecond, 5*time.Millisecond)
			}
			violation = holdsDespite(w, w.takeover("o0", replicas), late)
		})
		return violation
	}
	if violation := play(false); violation != nil {
		t.Errorf("its owner stays down: %v", violation)
	}
	needsRule(t, config.RuleOnlyTheNewestVoids, func() error { return play(true) })
}

// The same, but it is the reporting takeover that hears of the other one late, and would build on that.
func TestATakeoverBuildsOnNoSegmentThatItHasCalledVoid(t *testing.T) {
	thirds := []string{"t0", "t1", "t2"}
	needsRule(t, RuleVoidIsFinal, func() (violation error) {
		setup{limit: volume.MinLimit, nodes: slices.Concat(apart.nodes, thirds, []string{"p0"})}.run(t, func(w *world) {
			leaveStartOnOneSpare(w)
			w.reach("p0")
			w.reach("o2", "s0", "s1", "t0", "t1")
			w.beginTakeover(0, "p0", thirds)
			last := w.beginTakeover(0, "o2", replicas)
			time.Sleep(time.Second)
			report := w.nodes["o2"].Report()
			if len(report.Void) != 2 {
				t.Fatalf("o2 reports %v as void", report.Void)
			}

			w.restart("o1")
			time.Sleep(time.Second)
			for _, name := range replicas {
				w.net.SetLinkDelay("p0", name, 200*time.Millisecond, 200*time.Millisecond)
			}
			w.reach("p0", "r0", "r1", "s1", "s2", "t2")
			time.Sleep(10 * time.Second)
			w.reach("o2", "s0", "s1", "t0", "t1", "t2")
			time.Sleep(5 * time.Second)
			w.reach("o2", w.names...)
			violation = holdsDespite(w, w.finish(last), report)
		})
		return violation
	})
}

// leaveStartOnOneSpare has o1 copy an acknowledged record, and die when that and its start record have reached s2 alone.
func leaveStartOnOneSpare(w *world) {
	first := w.takeover("o0", replicas)
	w.report(first)
	w.reach("o0", "r1", "r2")
	w.write(first, "acknowledged")
	w.reach("o0")
	w.reach("o1", "r0", "r1", "s2")
	w.beginTakeover(0, "o1", spares)
	time.Sleep(5 * time.Second)
	w.kill("o1")
}

func holdsDespite(w *world, last *Log, late config.VolumeReport) error {
	w.change(func(c *config.Config) { c.ApplyVolumeReport(late) })
	w.report(last)
	if err := w.holds(last, "acknowledged"); err != nil {
		return fmt.Errorf("%w; the configuration has the segments %+v, and the log needs %+v", err, w.epochsOfShard0(), last.Report().Needed)
	}
	return nil
}

func (w *world) epochsOfShard0() (epochs []uint64) {
	for _, segment := range w.config.Shards[0].Segments {
		epochs = append(epochs, uint64(segment.Epoch))
	}
	return epochs
}
