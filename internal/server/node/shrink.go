package node

import (
	"time"

	"github.com/shoal-fs/shoal/internal/server/planner"
)

// A leaver's lending has died down once it answers under leastLending calls a second, or under a fifth of its most.
const (
	leastLending = 1
	lendingFalls = 5
)

// lendingMeter follows how much others still use a node's caches in a shrink.
type lendingMeter struct {
	calls meter
	most  float64 // since the shrink began
}

func (m *lendingMeter) after(elapsed time.Duration, calls uint64, shrinking bool) (lending bool) {
	m.calls = m.calls.after(elapsed, calls)
	if m.most = max(m.most, m.calls.perSecond); !shrinking {
		m.most = 0
	}
	return shrinking && m.calls.perSecond > max(leastLending, m.most/lendingFalls)
}

// reportShrink is part of Report.
func (p *parts) reportShrink(elapsed time.Duration) planner.ShrinkReport {
	former, toCopy := p.host.Homecoming()
	chunks := p.cache.Stats()
	return planner.ShrinkReport{
		Former: former, ShardsToCopy: uint32(toCopy), Congested: p.journal.Congested(),
		Lending: p.lending.after(elapsed, chunks.Hits+chunks.Lent+p.tier.Stats().Lent, p.shrinking),
	}
}
