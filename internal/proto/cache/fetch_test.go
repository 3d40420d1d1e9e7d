package cache

import (
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/bucket"
)

func TestReadersOfAFullNodeTakeTurns(t *testing.T) {
	const readers, chunks, latency = 32, 400, 200 * time.Millisecond
	defer mostFlights.Shrink(1)()
	for _, nodes := range []int{1, 3} {
		withCluster(t, nodes, func(t *testing.T, c *cluster, r *Reader) {
			for n := range chunks {
				c.flush(n, n+1, 100)
			}
			c.bucket.SetOptions(bucket.MemoryOptions{MinLatency: latency})
			var reading sync.WaitGroup
			var taken atomic.Int32
			var took [chunks]time.Duration
			for range readers {
				reading.Go(func() {
					for n := int(taken.Add(1)) - 1; n < chunks; n = int(taken.Add(1)) - 1 {
						_, took[n] = c.cost(r, n, n+1)
					}
				})
			}
			reading.Wait()
			if longest := slices.Max(took[:]); longest > 10*time.Second {
				t.Errorf("with %d nodes a read took %v, though a turn for each reader takes %v", nodes, longest, readers*latency)
			}
		})
	}
}
