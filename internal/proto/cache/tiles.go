package cache

import (
	"context"
	"sync"

	"github.com/shoal-fs/shoal/internal/proto/chunk"
)

const (
	// tileRepays is how many bytes of whole chunks each byte of a tile pays for.
	tileRepays = 2
	// blindShare is the part of a cache that tiles may fill before any of them has hit.
	blindShare = 0.2
	// The hit rate follows about the last hitRateReads tiles.
	hitRateReads = 24

	keptSums = 4096
)

// isTile reports whether a read is small, and inside a chunk. One at its start may be a whole file, or begin a sequence.
func isTile(first, count int) bool { return first > 0 && count <= borrowedBlocks }

// tiles decides whether a tile that misses fetches its whole chunk. That is a debt, which later tiles repay. Once a
// share of the cache is filled with chunks of textures that fit in it, at least that share of their tiles hit. So the
// debt may run ahead of the hit rate by only blindShare, and tiles that cannot fit fetch about 1+tileRepays times their bytes.
type tiles struct {
	mu      sync.Mutex
	debt    int64
	hitRate float64
	// sums has the checksums of some chunks that are not cached. They lie apart from the blocks, and would cost a GET each time.
	sums [keptSums]struct {
		name chunk.Name
		all  []byte
	}
}

// note counts a read, if it is a tile.
func (t *tiles) note(first, blocks int, hit bool) {
	if !isTile(first, blocks) {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.debt = max(0, t.debt-int64(tileRepays*blocks*chunk.BlockSize))
	if t.hitRate -= t.hitRate / hitRateReads; hit {
		t.hitRate += 1.0 / hitRateReads
	}
}

// affordChunk adds a chunk to the debt, unless that is too high.
func (t *tiles) affordChunk(capacity int64) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	if float64(t.debt) > float64(capacity)*(blindShare+t.hitRate) {
		return false
	}
	t.debt += chunk.Size
	return true
}

// refund corrects the debt for a chunk that has turned out shorter.
func (t *tiles) refund(length int) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.debt = max(0, t.debt-int64(chunk.Size-length))
}

func (t *tiles) sumsOf(name chunk.Name) []byte {
	t.mu.Lock()
	defer t.mu.Unlock()
	if kept := t.sums[hashName(name)%keptSums]; kept.name == name {
		return kept.all
	}
	return nil
}

func (t *tiles) keepSums(name chunk.Name, all []byte) {
	t.mu.Lock()
	defer t.mu.Unlock()
	kept := &t.sums[hashName(name)%keptSums]
	kept.name, kept.all = name, all
}

// fetchTile gets only some blocks of a chunk from the bucket, and does not cache them. If it fails, a fetch of the whole
// chunk finds out why.
func (s *Service) fetchTile(ctx context.Context, name chunk.Name, first, count int) (chunk.Summed, bool) {
	location, whole, err := s.askOwner(ctx, name, &flight{errand: &errand{reach: noLender}})
	if err != nil {
		return chunk.Summed{}, false
	}
	if location == (chunk.Location{}) {
		s.local.put(name, whole)
		return whole.Blocks(first, count), true
	}
	return s.tileFromPack(ctx, name, location, first, count)
}

func (s *Service) tileFromPack(ctx context.Context, name chunk.Name, location chunk.Location, first, count int) (chunk.Summed, bool) {
	blocks, sums, err := s.tier.ReadBlocks(ctx, name, location, first, count, s.tiles.sumsOf(name))
	s.tiles.keepSums(name, sums)
	return blocks, err == nil
}
