package fusedev

import (
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/frontend/mount/thread"
	"github.com/shoal-fs/shoal/internal/testkit/knownbug"
)

func TestWhichSignalsEndACall(t *testing.T) {
	for _, c := range []struct {
		op      Opcode
		signals thread.Signals
		waited  time.Duration
		want    bool
	}{
		{Write, thread.Fatal, 0, true},
		{Write, thread.Cancel, time.Hour, false},
		{Read, thread.Harmless, time.Hour, false},
		{Read, thread.Cancel, cancelAfter / 2, false},
		{Read, thread.Cancel, cancelAfter, true},
		{Rename, thread.Unknown, 10 * time.Second, false},
	} {
		if got := shouldGiveUp(serving{op: c.op}, c.signals, c.waited); got != c.want {
			t.Errorf("%+v: got %v", c, got)
		}
	}
}

// The signal may have been SIGKILL.
func TestASignalThatCannotBeSeenEndsACallAtLast(t *testing.T) {
	knownbug.Open(t, "N19", "the call goes on waiting")
	if !shouldGiveUp(serving{op: Rename}, thread.Unknown, 20*time.Second) {
		t.Error("the call goes on waiting")
	}
}
