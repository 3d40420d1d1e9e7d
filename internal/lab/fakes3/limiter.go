package fakes3

import (
	"sync"
	"time"

	"golang.org/x/time/rate"
)

// limiter allows each prefix a number of requests a second, in bursts of up to a second's worth.
type limiter struct {
	allowances sync.Map // from allowance to *rate.Limiter. Shoal has one prefix for each shard
}

type allowance struct {
	prefix    string
	perSecond int
}

func (l *limiter) allow(prefix string, perSecond int, now time.Time) bool {
	if perSecond == 0 {
		return true
	}
	found, _ := l.allowances.LoadOrStore(allowance{prefix, perSecond}, rate.NewLimiter(rate.Limit(perSecond), perSecond))
	return found.(*rate.Limiter).AllowN(now, 1)
}
