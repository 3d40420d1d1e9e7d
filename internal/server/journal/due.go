package journal

import (
	"time"

	"github.com/shoal-fs/shoal/internal/base/clock"
)

// A volume whose machine is about to be taken away is due to be empty by some time. It says so in each of its answers, so
// the owners that must empty it learn of that without an epoch, and whichever release plans. The time is only a hint.

// SetDue says by when the cluster should no longer need this node's volume. Zero withdraws that.
func (s *Service) SetDue(due clock.Instant) { s.due.Store(int64(due)) }

// Overdue reports whether the time of SetDue has passed.
func (s *Service) Overdue() bool {
	due := clock.Instant(s.due.Load())
	return due != 0 && s.clock.Now() >= due
}

// dueIn returns the value of answerBatch.DueIn.
func (s *Service) dueIn(now clock.Instant) time.Duration {
	if due := clock.Instant(s.due.Load()); due != 0 {
		return max(due.Sub(now), time.Nanosecond)
	}
	return 0
}

// noteDue takes in the answerBatch.DueIn of a batch that was sent at sentAt.
func (p *peer) noteDue(sentAt clock.Instant, dueIn time.Duration) {
	var due clock.Instant
	if dueIn != 0 {
		due = sentAt.Add(dueIn)
	}
	p.due.Store(int64(due))
}

// TimeLeft returns how long it is until the first of the draining volumes is due, if any has such a time. It is negative
// once one is overdue.
func (s *Service) TimeLeft() (left time.Duration, limited bool) {
	v, now := s.view.Load(), s.clock.Now()
	s.mu.Lock()
	defer s.mu.Unlock()
	for id, p := range s.peers {
		due := clock.Instant(p.due.Load())
		if node := v.nodes[id]; due != 0 && node != nil && node.Departing() && (!limited || due.Sub(now) < left) {
			left, limited = due.Sub(now), true
		}
	}
	return left, limited
}
