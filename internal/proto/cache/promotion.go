package cache

import (
	"math"
	"sync"
)

const (
	// A chunk on disk moves to memory at its first read if it is up to smallChunkBytes.
	smallChunkBytes = 128 << 10
	// A larger one moves once its recent reads come to promoteAfterLengths times its length, which one pass never does.
	promoteAfterLengths = 2
	// A read is recent until the disk has served recentMemories times the memory's size.
	recentMemories = 2

	countedChunks = 1 << 14
)

// promotions decides which chunks on disk deserve memory. Reads fade as the disk serves others, so a chunk qualifies only
// if it has such a share of them that all its equals would fit. A working set that is larger than the memory stays on disk.
type promotions struct {
	memory int64

	mu     sync.Mutex // guards the rest
	served int64
	slots  [countedChunks]struct {
		tally
		at int64 // the value of served when it last faded
	}
}

// note counts a read of some bytes of a chunk, and reports whether the chunk should now move to memory.
func (p *promotions) note(hash nameHash, bytes, length int) bool {
	if fits := int64(length) <= p.memory; !fits || length <= smallChunkBytes {
		return fits
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	slot := &p.slots[hash%countedChunks]
	p.served += int64(bytes)
	recent := slot.add(hash, float64(bytes), math.Exp(-float64(p.served-slot.at)/float64(recentMemories*p.memory)))
	if slot.at = p.served; recent < float64(promoteAfterLengths*length) {
		return false
	}
	slot.bytes = 0
	return true
}
