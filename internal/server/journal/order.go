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
		if !slices.ContainsFunc(batch.Offers, s.comesEarly) {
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

// comesEarly reports whether an offer leaves a gap that another batch may be about to fill. The caller holds mu.
func (s *Service) comesEarly(o offer) bool {
	r := s.replicas[o.Segment]
	if r == nil || r.sealed || r.segment.Closed || s.restarted(r) || r.lackedRoom {
		return false
	}
	queued, _ := s.volume.State(r.stream())
	return o.First > max(queued.Last, o.From, o.Trim)+1
}
