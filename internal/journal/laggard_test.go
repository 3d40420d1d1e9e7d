package journal

import (
	"testing"
	"time"
)

func TestALogThatWouldWaitForALaggardEnds(t *testing.T) {
	apart.run(t, func(w *world) {
		l := w.takeover("o0", replicas)
		w.report(l)
		w.nodes["r2"].disk.SetLatency(2 * time.Second)
		for range 60 {
			w.check(l.Wait(w.within(time.Second), l.Append([]byte("burst"), make([]byte, 1<<20))))
		}
		time.Sleep(3 * time.Second)
		w.write(l, "a laggard alone ends nothing")
		w.kill("r1")
		ctx := w.within(4 * time.Second)
		if _ = l.Wait(ctx, appendText(l, "x")); ctx.Err() != nil {
			t.Error("the record is not committed, and the log has not ended")
		}
	})
}
