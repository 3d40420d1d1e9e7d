package simcluster_test

import (
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/calltrace"
	"github.com/shoal-fs/shoal/internal/ops/admin"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

func (w *world) slowCalls(while time.Duration) []admin.SlowCall {
	w.Helper()
	operator := w.Admin()
	status, err := operator.Status(w.ctx)
	w.check(err)
	var gathered admin.SlowCalls
	operator.GatherSlowCalls(w.ctx, status.Nodes, while, &gathered)
	return gathered.List()
}

func TestASlowCallIsShownWithItsStagesOnBothEnds(t *testing.T) {
	simulate(t, 6, func(w *world) {
		time.Sleep(time.Minute)
		holder, err := w.Client(w.ctx, "holder", "a")
		w.check(err)
		_, _, err = holder.Stat(w.ctx, w.dirs[0])
		w.check(err)
		if calls := w.slowCalls(55 * time.Second); len(calls) > 0 {
			w.Errorf("an idle cluster has slow calls: %+v", calls)
		}

		w.Net.Isolate("holder")
		began := time.Now()
		_, err = w.writer.SetAttr(w.ctx, root, fsop.SetAttr{Ino: w.dirs[0], Mode: new(uint32(0o700))})
		w.check(err)
		took := time.Since(began)
		time.Sleep(2 * time.Second)
		calls := w.slowCalls(10 * time.Second)
		if len(calls) != 1 || len(calls[0].AtClient) == 0 || len(calls[0].AtNode) == 0 {
			w.Fatalf("a change that took %v is shown as %+v", took, calls)
		}
		call := calls[0]
		if call.Method != "change" || call.Node == "" || call.Seconds != took.Seconds() ||
			call.AtClient[0].Stage != calltrace.Reply.String() || call.AtNode[0].Stage != calltrace.Revoke.String() {
			w.Errorf("a change that took %v is shown as %+v", took, call)
		}
	})
}
