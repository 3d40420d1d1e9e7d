package cache

import (
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/proto/config"
)

// The node's bytes keep coming, so nothing else would make its reader give up.
func TestAReadLeavesANodeThatIsTakenOutOfService(t *testing.T) {
	for _, out := range []config.Node{{State: config.Joining, Fault: config.SlowNetwork}, {State: config.Down}} {
		withCluster(t, 4, func(t *testing.T, c *cluster, r *Reader) {
			const size = 1 << 20
			c.flush(0, 1, size)
			slow := c.holder(0)
			c.net.SetSpeed(nodeName(slow), size/10)
			defer c.net.SetSpeed(nodeName(slow), 0)
			read := make(chan error, 1)
			go func() {
				_, err := r.Read(t.Context(), testName(0), 0, size)
				read <- err
			}()
			if time.Sleep(2 * time.Second); len(read) > 0 {
				t.Fatal("the read has not waited for the slow node")
			}
			c.config.Nodes[slow+1].Fault = out.Fault
			c.setState(out.State, slow, slow+1)
			began := time.Now()
			if err := <-read; err != nil || time.Since(began) > time.Second {
				t.Errorf("once its node was %v, the read took %v, and gave the error %v", out.State, time.Since(began), err)
			}
		})
	}
}
