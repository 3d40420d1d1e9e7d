package wire_test

import (
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/wire"
)

// The first calls find no connection, and the large ones fill its backlog.
func TestEveryStartedCallGetsItsReply(t *testing.T) {
	bothWays(t, func(f *fixture) {
		for _, size := range []int{0, 0, 1 << 20} {
			var open sync.WaitGroup
			for i := range 20 {
				open.Add(1)
				echo.Start(f.client, f.node.Addr, &text{Name: strconv.Itoa(i)}, time.Minute, func(reply *text, err error) {
					if err != nil || reply.Name != strconv.Itoa(i) {
						f.Errorf("call %d got %v and %v", i, reply, err)
					}
					open.Done()
				}, source[:size])
			}
			open.Wait()
		}
	})
}

func TestStartedCallEndsAtItsTimeoutOrWithItsClient(t *testing.T) {
	bothWays(t, func(f *fixture) {
		f.mustEcho()
		began, ended := time.Now(), make(chan error, 4)
		for _, timeout := range []time.Duration{20 * time.Second, time.Hour} {
			hang.Start(f.client, f.node.Addr, nil, timeout, func(_ *text, err error) { ended <- err })
		}
		f.wantHanging(2)
		f.wantCode(<-ended, wire.Unreachable, "no reply")
		if took := time.Since(began); took < 20*time.Second || took > 21*time.Second {
			f.Fatalf("a call with a timeout of 20 s ended after %v", took)
		}
		f.wantHanging(1)
		f.client.Close()
		f.wantCode(<-ended, wire.Unreachable, "closed")
		if time.Sleep(2 * time.Hour); len(ended) > 0 {
			f.Fatal("a call ended twice")
		}
	})
}
