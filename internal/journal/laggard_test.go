package journal

import (
	"testing"
	"time"
)

func TestALogThatWaitsForALaggardIsStalled(t *testing.T) {
	apart.run(t, func(w *world) {
		l := w.takeover("o0", replicas)
		w.report(l)
		w.nodes["r2"].disk.SetLatency(2 * time.Second)
		for range 60 {
			w.check(l.Wait(w.within(time.Second), l.Append([]byte("burst"), make([]byte, 1<<20))))
		}
		time.Sleep(3 * time.Second)
		if w.write(l, "y"); l.Stalled() {
			t.Error("a laggard alone stalls the log")
		}
		w.kill("r1")
		if err := l.Wait(w.within(3*time.Second), appendText(l, "x")); err == nil || !l.Stalled() || l.Err() != nil {
			t.Errorf("the commit gave %v, and the log %v; it is stalled: %v", err, l.Err(), l.Stalled())
		}
	})
}
