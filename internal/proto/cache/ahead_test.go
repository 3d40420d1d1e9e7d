package cache

import (
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/proto/chunk"
)

func TestChunksLoadedAheadDoNotPushEachOtherOut(t *testing.T) {
	withCluster(t, 1, func(t *testing.T, c *cluster, r *Reader) {
		const chunks = nodeMemory / chunk.Size * 3 / 2
		for n := range chunks {
			c.flush(n, n+1, chunk.Size)
		}
		for n := range chunks {
			go func() { _ = r.Load(t.Context(), testName(n), time.Second) }()
			time.Sleep(10 * time.Millisecond)
		}
		for n := range chunks {
			time.Sleep(2 * slowBucket.MaxLatency)
			if _, took := c.cost(r, n, n+1); took >= slowBucket.MinLatency {
				t.Errorf("chunk %d took %v", n, took)
			}
		}
		if gets := c.bucket.Stats().Gets; gets != chunks {
			t.Errorf("%d chunks took %d GETs", chunks, gets)
		}
	})
}
