package fusedev

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shoal-fs/shoal/internal/testkit/knownbug"
)

const share = 16

// buffersUsedBy returns the most that many large requests take at once, if each lasts so long.
func buffersUsedBy(t *testing.T, lasts time.Duration) (used int64) {
	synctest.Test(t, func(*testing.T) {
		in := &Inbox{}
		in.buffers.init(new(atomic.Int64), maxBuffers)
		in.Limit(share * bufferSize)
		p := &in.buffers
		for range 10 * share {
			p.awaitShare()
			buffer := p.take()
			p.noteProgress(false)
			time.AfterFunc(lasts, func() { p.put(buffer); p.noteProgress(true) })
		}
		used = p.used.Load()
		time.Sleep(lasts)
	})
	return used
}

func TestLargeRequestsKeepToTheirShareWhileTheyEnd(t *testing.T) {
	if used := buffersUsedBy(t, 100*time.Millisecond); used != share {
		t.Errorf("%d buffers were used, want %d", used, share)
	}
}

func TestLargeRequestsKeepToTheirShareInAnOutage(t *testing.T) {
	knownbug.Open(t, "K8", "buffers were used")
	if used := buffersUsedBy(t, time.Minute); used > 2*share {
		t.Errorf("%d buffers were used, with a share of %d", used, share)
	}
}
