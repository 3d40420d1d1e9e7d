package cache

import (
	"sync"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/proto/chunk"
)

// trickle caches chunks of 1 MiB in every zone, and then slows the first zone's node.
func trickle(c *cluster, chunks, bytesPerSecond int) {
	c.flush(0, chunks, 1<<20)
	for n := range chunks {
		for _, s := range c.services {
			s.local.put(testName(n), c.chunk(n))
		}
	}
	c.net.SetSpeed(nodeName(0), bytesPerSecond)
}

func TestReadsBehindATrickleComeFromAnotherZone(t *testing.T) {
	withCluster(t, 3, func(t *testing.T, c *cluster, r *Reader) {
		const chunks = 4
		trickle(c, chunks, 200<<10)
		var reading sync.WaitGroup
		for n := range 2 * chunks { // Tiles wait behind the long reads.
			reading.Go(func() {
				began := time.Now()
				if err := c.read(r, n%chunks, 0, []int{1 << 20 / chunk.BlockSize, 1}[n/chunks]); err != nil || time.Since(began) > 2*hedgeAfter {
					t.Errorf("read %d took %v, and gave the error %v", n, time.Since(began), err)
				}
			})
			time.Sleep(10 * time.Millisecond)
		}
		reading.Wait()
	})
}

func TestHedgesKeepToTheirBudget(t *testing.T) {
	var b hedgeBudget
	if !b.spend(mostHedged) || b.spend(1) {
		t.Error("the budget does not begin with its most")
	}
	if b.earn(100 * hedgeShare); !b.spend(100) || b.spend(1) {
		t.Error("reads do not earn their share")
	}
}
