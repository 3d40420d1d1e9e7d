package wire

import (
	"net"
	"testing"
	"testing/synctest"
	"time"
)

func TestOnlyACallerWaitsForAPeerThatTakesBytesSlowly(t *testing.T) {
	for _, c := range []struct {
		calling, succeeds bool
		pause             time.Duration
	}{{true, true, time.Second}, {true, false, 3 * writeStall}, {false, false, time.Second}} {
		synctest.Test(t, func(t *testing.T) {
			near, far := net.Pipe()
			go func() {
				for err := error(nil); err == nil; time.Sleep(c.pause) {
					_, err = far.Read(make([]byte, 4<<10))
				}
			}()
			s := newSocket(near)
			s.calling = c.calling
			if err := s.writeWithinStall(make([]byte, batchSize)); (err == nil) != c.succeeds {
				t.Errorf("%+v gave %v", c, err)
			}
			near.Close()
			time.Sleep(2 * c.pause)
		})
	}
}
