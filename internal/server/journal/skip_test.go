package journal

import (
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
)

func TestALogSkipsOnceAfterAnUnvouchedTakeover(t *testing.T) {
	small.run(t, func(w *world) {
		first := w.takeover("o0", replicas)
		w.report(first)
		before := w.write(first, "before")
		w.restart(append([]string{"o0"}, replicas...)...)
		w.report(w.takeover("o1", spares))
		inheritor := w.takeover("o2", replicas)
		if first.MustSkip() || !inheritor.MustSkip() {
			t.Fatalf("the first log must skip: %v, and the one that follows an unvouched one: %v", first.MustSkip(), inheritor.MustSkip())
		}
		next := w.handoff(inheritor, "o2", spares)
		after := w.write(next, "after")
		last := w.takeover("o1", replicas)
		if after != before+skipped+1 || next.MustSkip() || last.MustSkip() {
			t.Errorf("position %d follows %d, and the logs must skip again: %v, %v", after, before, next.MustSkip(), last.MustSkip())
		}
		w.check(w.holds(last, "before", "after"))

		w.report(last)
		remains := must(FindRemains(w.within(time.Second), w.nodes["o1"].client, w.config, 0))
		for from, want := range map[ident.Pos]ident.Pos{before - 1: before - 1, before: after - 1, after: after} {
			if got := remains.PastSkips(from); got != want {
				t.Errorf("a salvage that has read through %d goes on after %d, not %d", from, got, want)
			}
		}
	})
}
