package journal

import (
	"context"
	"slices"
	"time"
)

// overtakeWait is how long a batch waits for earlier records, which may have been lost.
const overtakeWait = 100 * time.Millisecond

// awaitEarlier puts pipelined batches back in order. It only saves resending: a replica takes no record after a gap.
func (s *Service) awaitEarlier(ctx context.Context, batch *offerBatch) {
	var late <-chan time.Time
	for {
		s.mu.Lock()
		if !s.anyComesEarly(batch.Offers) {
			s.mu.Unlock()
			return
		}
		owner := s.sender(batch.Envelope.From)
		if owner.advanced == nil {
			owner.advanced = make(chan struct{})
		}
		advanced := owner.advanced
		s.mu.Unlock()
		if late == nil {
			late = time.After(overtakeWait)
		}
		select {
		case <-advanced:
		case <-late:
			return
		case <-ctx.Done():
			return
		}
	}
}

// anyComesEarly goes by each log's first offer, since that fills the gap before the log's others. The caller holds mu.
func (s *Service) anyComesEarly(offers []offer) bool {
	for i, o := range offers {
		if s.comesEarly(o) && !slices.ContainsFunc(offers[:i], func(before offer) bool { return before.Segment == o.Segment }) {
			return true
		}
	}
	return false
}

// comesEarly reports whether an offer leaves a gap that another batch may be about to fill. The caller holds mu.
func (s *Service) comesEarly(o offer) bool {
	r := s.replicas[o.Segment]
	if r == nil || r.sealed || r.segment.Closed || s.restarted(r) || r.lackedRoom {
		return false
	}
	queued, _ := s.volume.State(r.stream())
	return o.First > max(queued.Last, o.From, o.Trim)+1
}
