package cache

import (
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/proto/chunk"
)

// afterGrowing returns a chunk of each size that the first three nodes have, and its new holder does not.
func (c *cluster) afterGrowing(sizes ...int) (moved []int) {
	c.grow(9)
	for n := 0; len(moved) < len(sizes); n++ {
		if c.holder(n) >= 3 {
			moved = append(moved, n)
		}
	}
	for i, n := range moved {
		c.flush(n, n+1, sizes[i])
		for _, earlier := range c.services[:3] {
			earlier.local.put(testName(n), c.chunk(n))
		}
	}
	time.Sleep(time.Second)
	return moved
}

func (c *cluster) arrived(n int) bool { return c.services[c.holder(n)].local.has(testName(n)) }

func TestSmallReadBorrowsAndTheWholeChunkFollows(t *testing.T) {
	const borrowed = borrowedBlocks * chunk.BlockSize
	withCluster(t, 3, func(t *testing.T, c *cluster, r *Reader) {
		sizes := []int{1, borrowed, borrowed + 1, chunk.Size}
		for i, n := range c.afterGrowing(sizes...) {
			check(t, c.read(r, n, 0, borrowedBlocks))
			time.Sleep(time.Second)
			if whole, _ := c.services[c.holder(n)].local.get(testName(n), 0, blocksPerChunk); len(whole.Data) != sizes[i] {
				t.Errorf("the new holder has %d of %d bytes", len(whole.Data), sizes[i])
			}
			check(t, c.read(r, n, 0, blocksPerChunk))
		}
		if gets, locates := c.bucket.Stats().Gets, c.locates.Load(); gets > 0 || locates > 0 {
			t.Errorf("%d GETs and %d Locates", gets, locates)
		}
	})
}

func TestBusyHolderLendsBlocksAndGivesTheChunkLater(t *testing.T) {
	withCluster(t, 3, func(t *testing.T, c *cluster, r *Reader) {
		n := c.afterGrowing(chunk.Size)[0]
		for _, giving := range []int32{mostUnhurried, 0} {
			for _, earlier := range c.services[:3] {
				earlier.inherit.giving.Store(giving)
			}
			check(t, c.read(r, n, blocksPerChunk-2, 2))
			if time.Sleep(time.Second); c.arrived(n) != (giving == 0) || c.locates.Load() > 0 {
				t.Errorf("with %d being given, arrived is %v, after %d Locates", giving, c.arrived(n), c.locates.Load())
			}
		}
		for name := range c.services[c.holder(n)].takes.Range {
			t.Errorf("%v is still being taken", name)
		}
	})
}
