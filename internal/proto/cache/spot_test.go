package cache

import (
	"context"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/bucket"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/server/tier"
)

func TestColdReadsGoOnWhileOnlySteadyNodesGetAnythingFromTheBucket(t *testing.T) {
	const nodes, steady, chunks = 18, 3, 6
	withCluster(t, nodes, func(t *testing.T, c *cluster, r *Reader) {
		for n := steady; n < nodes; n++ {
			c.config.Nodes[n+1].Spot = true
			c.services[n].tier = tier.New(tier.Options{Bucket: bucket.NewMemory(bucket.MemoryOptions{Down: true}), Random: ident.SeededRandom(1)})
		}
		c.publish()
		for n := range chunks {
			c.flush(n, n+1, 1000)
			ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
			_, err := r.Read(ctx, testName(n), 0, 1000)
			cancel()
			check(t, err)
		}
	})
}
