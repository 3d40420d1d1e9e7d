package lease

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/retry"
	"github.com/shoal-fs/shoal/internal/base/rule"
)

// A holder that keeps changes waiting is suspended: its terms run out, and for a while it gets only the leases that
// its pages need. It reads the rest from the owners, and so slows only itself.
const (
	// A confirmation is slow if it takes slowConfirmation, and outlierFactor times as long as the typical one. A far
	// holder also has nearly two of its own round trips, up to longestRoundTrip. It needs two only for a file that it has open.
	slowConfirmation = 100 * time.Millisecond
	outlierFactor    = 8
	longestRoundTrip = 400 * time.Millisecond
	// The time that changes wait for slow ones adds up, less one part in debtLeak of all time. mostDebt is more than a
	// single pause can cost.
	debtLeak = 20
	mostDebt = clock.LeaseTerm + 500*time.Millisecond

	// Each suspension is twice as long as the one before, unless that ended forgiveAfter ago.
	firstSuspension   = time.Minute
	longestSuspension = 32 * time.Minute
	forgiveAfter      = 10 * time.Minute
	// At most one holder, and one more in every suspendedShare, is suspended. Beyond that the node is probably at fault.
	suspendedShare = 10
)

// RuleSuspendSlow is about time, and not about safety.
var RuleSuspendSlow = rule.Declare("a holder that is slow to confirm gets no leases for a while")

// standing is how a holder has confirmed. The session's lock guards it.
type standing struct {
	name       string        // as an operator knows the client
	roundTrip  time.Duration // as of its last heartbeat
	debt       time.Duration
	chargedTo  clock.Instant
	suspension time.Duration // the length of the latest
	until      clock.Instant
}

func (s *standing) suspended(now clock.Instant) bool { return now < s.until }

// suspensions is a grantor's view of all its holders' standing.
type suspensions struct {
	typical atomic.Int64 // a running estimate of the median confirmation
	// Both are as of the last call of Suspended, but count includes any since.
	count, holders atomic.Int64
}

// charge notes that a holder has confirmed a notice, or has let it lapse. The caller holds the session's lock.
func (n *notice) charge() {
	if n.table == nil {
		return
	}
	g, s := n.table.grantor, n.session
	now := g.clock.Now()
	took, typical := now.Sub(n.sent), time.Duration(g.slow.typical.Load())
	if took >= mostDebt {
		return // A running node ends every notice within a lease term, so it was the node that stood still.
	}
	if step := typical/32 + time.Microsecond; took > typical {
		g.slow.typical.Add(int64(step))
	} else {
		g.slow.typical.Add(-int64(min(step, typical)))
	}
	if took < max(slowConfirmation, outlierFactor*typical, s.roundTrip*7/4) || s.suspended(now) {
		return
	}
	// Notices that were open together count once.
	since := now.Sub(s.chargedTo)
	s.debt, s.chargedTo = max(0, s.debt-since/debtLeak)+min(took, since), now
	if s.debt < mostDebt || g.slow.count.Load() > g.slow.holders.Load()/suspendedShare || !RuleSuspendSlow.Kept() {
		return
	}
	if now.Sub(s.until) > forgiveAfter {
		s.suspension = 0
	}
	s.suspension = retry.Double(s.suspension, firstSuspension, longestSuspension)
	s.debt, s.until = 0, now.Add(s.suspension)
	for _, block := range s.terms {
		for i := 0; block != nil && i < len(block); i++ {
			block[i].ending = block[i].id != 0
		}
	}
	g.slow.count.Add(1)
	g.log.Warn("a client keeps changes waiting, so it gets no leases for a while", "client", cmp.Or(s.name, s.holder.String()), "for", s.suspension)
}

// Suspended returns the sorted names of the holders that are suspended.
func (g *Grantor) Suspended() (names []string) {
	now := g.clock.Now()
	g.mu.RLock()
	defer g.mu.RUnlock()
	if g.slow.holders.Store(int64(len(g.sessions))); g.slow.count.Load() == 0 {
		return nil
	}
	for _, s := range g.sessions {
		s.mu.Lock()
		if s.suspended(now) {
			names = append(names, cmp.Or(s.name, s.holder.String()))
		}
		s.mu.Unlock()
	}
	g.slow.count.Store(int64(len(names)))
	slices.Sort(names)
	return names
}
