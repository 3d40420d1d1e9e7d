package cache

import (
	"context"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/proto/chunk"
)

func TestWhatAnOwnerHasHeldBackIsReadFromThereInEveryZone(t *testing.T) {
	withCluster(t, 9, func(t *testing.T, c *cluster, _ *Reader) {
		const owner, each = 4, 6
		c.flush(0, 3*3*each, 20*chunk.BlockSize)
		c.config.Shards[0].Segments[0].Owner = c.config.Nodes[1+owner].Boot
		c.publish()
		n := 0
		for zone := range 3 {
			r := c.newReader(zoneOf(zone))
			for _, read := range [][2]int{{0, 1}, {7, 2}, {0, blocksPerChunk}} {
				for range each {
					c.services[owner].Hold(testName(n), c.chunk(n))
					began := time.Now()
					if check(t, c.read(r, n, read[0], read[1])); time.Since(began) >= slowBucket.MinLatency {
						t.Errorf("blocks %v of chunk %d took %v in zone %d", read, n, time.Since(began), zone)
					}
					n++
				}
			}
		}
		if gets := c.bucket.Stats().Gets; gets > 0 {
			t.Errorf("%d GETs", gets)
		}
	})
}

func TestWhatAnOwnerHasHeldBackIsFoundAfterItsShardHasMoved(t *testing.T) {
	withCluster(t, 6, func(t *testing.T, c *cluster, _ *Reader) {
		const chunks = 30
		giveShard := func(node int) {
			c.config.Shards[0].Segments[0].Owner = c.config.Nodes[1+node].Boot
			c.publish()
			time.Sleep(time.Second)
		}
		c.flush(0, chunks, 20*chunk.BlockSize)
		giveShard(4)
		for n := range chunks {
			c.services[4].Hold(testName(n), c.chunk(n))
		}
		c.grow(6)
		time.Sleep(time.Second)
		giveShard(9)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		for n, r := 0, c.newReader(zoneOf(0)); n < chunks; n++ {
			if _, err := r.Read(ctx, testName(n), 0, chunk.Size); err != nil || c.bucket.Stats().Gets > 0 {
				t.Fatalf("chunk %d took %d GETs, and gave %v", n, c.bucket.Stats().Gets, err)
			}
		}
	})
}

func TestSmallReadsDoNotWaitForChunksOnceThoseAreLate(t *testing.T) {
	withCluster(t, 0, func(t *testing.T, c *cluster, r *Reader) {
		c.memory = 64 * chunk.Size
		c.grow(1)
		b := c.withSharedLink(20 << 20) // A chunk takes 300 ms, and a few blocks 100.
		for i, offset := range []int{1 << 20, 0, 1 << 20, 0} {
			b.add(c, 1+i)
			began := time.Now()
			must(r.Read(t.Context(), testName(1+i), offset, 4<<10))
			if took := time.Since(began); took < 150*time.Millisecond != (i > 0) {
				t.Errorf("read %d, at %d, took %v", i, offset, took)
			}
			time.Sleep(time.Second)
		}
	})
}
