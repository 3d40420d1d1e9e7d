package standin

import (
	"maps"
	"sync"
	"time"

	"github.com/zeebo/xxh3"
)

// limiter allows each prefix a number of requests a second, in bursts of up to a second's worth.
type limiter struct {
	stripes [64]struct {
		mu sync.Mutex
		// paidAt says when the requests allowed so far will have been earned. A prefix that owes nothing may be absent.
		paidAt map[string]time.Time
	}
}

// forgetAbove is the size at which a stripe drops its idle prefixes.
const forgetAbove = 256

func (l *limiter) allow(prefix string, perSecond int, now time.Time) bool {
	if perSecond == 0 {
		return true
	}
	stripe := &l.stripes[xxh3.HashString(prefix)%uint64(len(l.stripes))]
	stripe.mu.Lock()
	defer stripe.mu.Unlock()
	paidAt := stripe.paidAt[prefix]
	if paidAt.Before(now) {
		paidAt = now
	}
	paidAt = paidAt.Add(time.Second / time.Duration(perSecond))
	if paidAt.Sub(now) > time.Second {
		return false
	}
	if stripe.paidAt == nil {
		stripe.paidAt = map[string]time.Time{}
	} else if len(stripe.paidAt) > forgetAbove {
		maps.DeleteFunc(stripe.paidAt, func(_ string, at time.Time) bool { return at.Before(now) })
	}
	stripe.paidAt[prefix] = paidAt
	return true
}
