package fusedev

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestLargeRequestsKeepToTheirShareWhileTheyEnd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const share = 16
		in := &Inbox{}
		in.buffers.init(new(atomic.Int64), maxBuffers)
		in.Limit(share * bufferSize)
		p := &in.buffers
		read := func() int64 {
			p.awaitShare()
			defer p.noteProgress(false)
			return p.take()
		}
		for range 10 * share {
			buffer := read()
			time.AfterFunc(100*time.Millisecond, func() { p.put(buffer); p.noteProgress(true) })
		}
		if used := p.used.Load(); used != share {
			t.Errorf("%d buffers were used, want %d", used, share)
		}
		time.Sleep(time.Second)
		for range 2 * share { // none of these ends, as in an outage, and later requests must still be read
			read()
		}
	})
}
