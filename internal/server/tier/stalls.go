package tier

import (
	"context"
	"sync"
	"time"
)

const (
	// A try is overdue once it has taken longer than these allow. Its link may only be thin or busy, which a probe finds out.
	overdueAfter  = 2 * time.Second
	overduePerMiB = 250 * time.Millisecond
	// overdueMemory outlasts the pause between two probes.
	overdueMemory = 30 * time.Second
)

// stalls has the GETs and PUTs that go unanswered.
type stalls struct {
	mu       sync.Mutex
	underWay map[*try]bool
	// lost is the latest try that was overdue when it ended in vain, at lostAt.
	lost   request
	lostAt time.Time
}

type try struct {
	request
	due     time.Time
	abandon context.CancelFunc
}

// watched returns send, with each of its tries noted.
func (s *stalls) watched(r request, send func(context.Context) error) func(context.Context) error {
	return func(ctx context.Context) error {
		ctx, abandon := context.WithCancel(ctx)
		defer abandon()
		t := s.begin(r, abandon)
		err := send(ctx)
		s.end(t, err)
		return err
	}
}

func (s *stalls) begin(r request, abandon context.CancelFunc) *try {
	t := &try{r, time.Now().Add(overdueAfter + perMiB(overduePerMiB, r.size)), abandon}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.underWay == nil {
		s.underWay = map[*try]bool{}
	}
	s.underWay[t] = true
	return t
}

func (s *stalls) end(t *try, failure error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.underWay, t)
	if now := time.Now(); failure != nil && now.After(t.due) {
		s.lost, s.lostAt = t.request, now
	} else if failure == nil && t.verb == s.lost.verb && t.size >= s.lost.size {
		s.lost = request{}
	}
}

// Overdue returns the size of the largest GET or PUT that is overdue, or has lately been given up so, or zero.
func (t *Tier) Overdue() (bytes int64) {
	s, now := &t.gateway.stalls, time.Now()
	s.mu.Lock()
	defer s.mu.Unlock()
	if now.Sub(s.lostAt) < overdueMemory {
		bytes = s.lost.size
	}
	for waiting := range s.underWay {
		if now.After(waiting.due) {
			bytes = max(bytes, waiting.size)
		}
	}
	return bytes
}

// RetryOvertaken starts afresh each request of up to so many bytes that was overdue when a probe of that size set out, which
// has since passed. Its try is lost, and after a long stall the next may be minutes away.
func (t *Tier) RetryOvertaken(bytes int64, setOut time.Time) {
	s := &t.gateway.stalls
	s.mu.Lock()
	defer s.mu.Unlock()
	for waiting := range s.underWay {
		if waiting.size <= bytes && !waiting.due.After(setOut) {
			waiting.abandon()
		}
	}
}
