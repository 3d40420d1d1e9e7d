package cache

import (
	"math"
	"sync"
	"time"

	"github.com/shoal-fs/shoal/internal/base/limit"
)

const (
	// A read counts as at least leastReadCost.
	leastReadCost = 32 << 10
	heatSlots     = 4096

	spreadSlots = 256
	spreadFor   = time.Minute
)

// copyBytesPerSecond is the demand for a chunk that earns it one more copy.
var copyBytesPerSecond = limit.Declare[int64]("demand that spreads a chunk", 16<<20, 16<<10)

// tally counts the recent bytes of one chunk. Chunks that share a tally wear each other down, so the hottest keeps it.
type tally struct {
	hash  nameHash
	bytes float64
}

// add fades the count by a factor, and counts a read. It returns the chunk's count, or zero if another keeps the tally.
func (t *tally) add(hash nameHash, bytes, fade float64) float64 {
	switch t.bytes *= fade; {
	case t.hash == hash:
		t.bytes += bytes
	case t.bytes > bytes:
		t.bytes -= bytes
		return 0
	default:
		t.hash, t.bytes = hash, bytes
	}
	return t.bytes
}

// heat estimates a node's recent demand for its most wanted chunks.
type heat struct {
	mu    sync.Mutex
	slots [heatSlots]struct {
		tally // fades by 1/e a second, so at steady demand it is a rate
		at    time.Time
	}
}

// note counts a read, and returns this node's demand for the chunk, in copies.
func (h *heat) note(hash nameHash, bytes int) (copies float64) {
	now := time.Now()
	h.mu.Lock()
	defer h.mu.Unlock()
	slot := &h.slots[hash%heatSlots]
	demand := slot.add(hash, float64(max(bytes, leastReadCost)), math.Exp(-now.Sub(slot.at).Seconds()))
	slot.at = now
	return copyBytesPerSecond.Multiples(demand)
}

// deservedSpread turns one node's demand for a chunk into a number of nodes in each zone. Spread is how many its reader
// chose among, which says how much of the demand that node sees. A chunk spreads at a full copy's demand, and stays
// spread down to half.
func deservedSpread(copies float64, spread uint8, zones int) uint8 {
	perZone, least := copies/float64(zones), 1.0
	if spread > 0 {
		perZone, least = copies*float64(spread), 0.5
	}
	if perZone*float64(zones) < least {
		return 0
	}
	return uint8(min(math.Ceil(perZone), math.MaxUint8))
}

// spreads is what a reader has lately been told of popular chunks.
type spreads struct {
	mu    sync.Mutex
	slots [spreadSlots]struct {
		hash   nameHash
		spread uint8
		until  time.Time
	}
}

func (s *spreads) get(hash nameHash) uint8 {
	s.mu.Lock()
	defer s.mu.Unlock()
	if slot := &s.slots[hash%spreadSlots]; slot.hash == hash && time.Now().Before(slot.until) {
		return slot.spread
	}
	return 0
}

// set ignores zero. A new copy has seen little demand yet, so a spread ends only by not being renewed.
func (s *spreads) set(hash nameHash, spread uint8) {
	if spread == 0 {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	slot := &s.slots[hash%spreadSlots]
	slot.hash, slot.spread, slot.until = hash, spread, time.Now().Add(spreadFor)
}
