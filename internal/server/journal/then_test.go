package journal

import (
	"slices"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
)

func TestThenWaitsForTwoZonesOrTheLogsEnd(t *testing.T) {
	apart.run(t, func(w *world) {
		l, outcomes := w.takeover("o0", replicas), make(chan error, 8)
		watch := func(pos ident.Pos) {
			l.Then(pos, func() { outcomes <- l.Wait(w.within(0), pos) })
			time.Sleep(time.Second)
		}
		w.reach("o0", "r0")
		first := appendText(l, "first")
		if watch(first); len(outcomes) > 0 {
			t.Fatal("one zone was enough")
		}
		w.reach("o0", "r0", "r1")
		w.check(<-outcomes)
		watch(first)
		w.check(<-outcomes)

		w.reach("o0")
		second := appendText(l, "second")
		watch(second)
		l.Close()
		watch(second)
		if got := []error{<-outcomes, <-outcomes}; !slices.Equal(got, []error{errClosed, errClosed}) || len(outcomes) > 0 {
			t.Fatalf("a record that never committed gave %v, and %d more", got, len(outcomes))
		}
	})
}
