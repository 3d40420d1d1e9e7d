package mount

import (
	"sync"
	"time"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/frontend/mount/keeper"
)

const (
	// stallLimit is how long a process may stand still while the kernel has nothing that only it would take back. Its
	// successor is then in time to keep its locks.
	stallLimit = 5 * time.Second
	stopLimit  = 20 * time.Second
	// keeperMargin is what the keeper gets of a lease, to notice and to drop.
	keeperMargin = 4 * keeper.CheckEvery
	// leastStall spares a process that is itself acting on a lapse.
	leastStall = lapseMargin - keeperMargin
)

// watchdog tells the keeper by when this process must have come round again. A mapping makes no request, so nothing else
// would end its pages while the process stands still.
type watchdog struct {
	link *keeper.Link // or nil

	mu       sync.Mutex
	deadline clock.Instant
	relied   clock.Instant // the earliest end of a lease that has been relied on since begin
}

// begin is called before the open files are looked at.
func (w *watchdog) begin() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.relied = never
}

// renew is called afterwards, with the earliest end of their leases.
func (w *watchdog) renew(leasedUntil clock.Instant) {
	w.mu.Lock()
	defer w.mu.Unlock()
	now := leaseClock.Now()
	w.set(min(max(min(leasedUntil, w.relied).Add(-keeperMargin), now.Add(leastStall)), now.Add(stallLimit)))
}

// rely is called before the kernel gets a page or a handle under a lease that ends at until.
func (w *watchdog) rely(until clock.Instant) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.relied = min(w.relied, until)
	if deadline := max(until.Add(-keeperMargin), leaseClock.Now().Add(leastStall)); deadline < w.deadline {
		w.set(deadline)
	}
}

// keeperDroppedIn reports whether the keeper has begun to drop all pages between two instants.
func (w *watchdog) keeperDroppedIn(from, to clock.Instant) bool {
	return w.link != nil && from < w.link.LapsedAt() && w.link.LapsedAt() <= to
}

// stop is for a mount that is ending.
func (w *watchdog) stop() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.set(leaseClock.Now().Add(stopLimit))
}

func (w *watchdog) set(deadline clock.Instant) {
	if w.deadline = deadline; w.link != nil {
		w.link.Renew(deadline)
	}
}
