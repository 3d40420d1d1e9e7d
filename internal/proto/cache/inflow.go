package cache

import (
	"math"
	"sync"
	"time"

	"github.com/shoal-fs/shoal/internal/base/clock"
)

const (
	// inflowTime is about how long the bytes on their way may take to arrive, and so how long a read waits behind them.
	inflowTime = 250 * time.Millisecond
	// leastInflow is what a client that has been idle may have on its way.
	leastInflow = 4 << 20
)

// Inflow bounds the read-ahead of all of a client's files by what its link has lately delivered. Where the link has room,
// the bound doubles with each round trip. Where it is full, the queue stays at inflowTime, however many clients share it.
type Inflow struct {
	mu      sync.Mutex
	coming  int64   // bytes
	arrived float64 // bytes, which fade by 1/e in each inflowTime
	at      clock.Instant
}

// Begin precedes a fetch.
func (f *Inflow) Begin(bytes int) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.coming += int64(bytes)
}

// End follows the fetch of so many bytes, of which some have arrived.
func (f *Inflow) End(bytes, arrived int, now clock.Instant) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.fade(now)
	f.coming, f.arrived = f.coming-int64(bytes), f.arrived+float64(arrived)
}

// HasRoom reports whether more may be read ahead. limit is the most that the cache can spare.
func (f *Inflow) HasRoom(limit int64, now clock.Instant) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.fade(now)
	arrived := int64(f.arrived) // On a thin link, to add all of leastInflow would make most of the queue.
	return f.coming <= min(limit, max(leastInflow, arrived+min(arrived, leastInflow)))
}

// fade needs mu.
func (f *Inflow) fade(now clock.Instant) {
	if now > f.at {
		f.arrived, f.at = f.arrived*math.Exp(-float64(now.Sub(f.at))/float64(inflowTime)), now
	}
}
