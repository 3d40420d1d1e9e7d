package tier

import (
	"context"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/shoal-fs/shoal/internal/base/clock"
)

// Rates are in requests a second. At the store's limit the gain and the loss balance with one request in twenty
// refused, so a stray 503 does not wear the rate down.
const (
	fullRate      = 20_000
	leastRate     = 1
	lossPer503    = 2
	gainPerAnswer = 0.1

	// leastReadRate is for clients' reads. Where all requests share one limit, it is every node's flushes that give way.
	leastReadRate = 10

	// After calmAfter without a 503, a rate that is being used rises sevenfold each second.
	calmAfter         = 3 * time.Second
	calmGainPerAnswer = 2

	// spellOverAfter is longer than the gaps that chance leaves between refusals at a low rate.
	spellOverAfter = 15 * time.Second
	// countLag is how long a recentCount may still show an earlier rate.
	countLag = 2 * time.Second

	// longestNap lets the caller at the head of the queue follow a rate that has risen.
	longestNap = 50 * time.Millisecond
)

// pacer spaces requests out to the rate that the store accepts. Callers go in turn.
type pacer struct {
	turn    chan struct{} // held by the one caller who waits for the limiter, so the queue follows changes of rate
	limiter *rate.Limiter
	least   float64

	mu            sync.Mutex // guards the rest, and changes to the limiter
	lastThrottled time.Time
	// freshAnswered is when a write that had never been throttled was answered, unless such a one has been throttled since.
	freshAnswered time.Time
	sent, served  recentCount
	refusals      refusals
	// slowingSince is when refusals were last tolerable or absent, and mostServed the highest rate of answers since then.
	slowingSince time.Time
	mostServed   float64
	// lastHeld is when a request last had to wait for the pace.
	lastHeld time.Time
}

func newPacer(least float64) *pacer {
	return &pacer{
		turn: make(chan struct{}, 1), limiter: rate.NewLimiter(fullRate, burstFor(fullRate)), least: least,
		refusals: refusals{alwaysHurried: least >= leastReadRate},
	}
}

func burstFor(perSecond float64) int { return 1 + int(perSecond/10) }

func (p *pacer) wait(ctx context.Context) error {
	select {
	case p.turn <- struct{}{}:
		defer func() { <-p.turn }()
	case <-ctx.Done():
		return context.Cause(ctx)
	}
	// A token is taken only by a request that is then sent, so one that is given up leaves no debt.
	held := false
	for ; !p.limiter.Allow(); held = true {
		short := time.Duration((1 - p.limiter.Tokens()) / float64(p.limiter.Limit()) * float64(time.Second))
		if err := clock.Sleep(ctx, min(max(short, time.Microsecond), longestNap)); err != nil {
			return err
		}
	}
	pressed := isPressed(ctx)
	p.mu.Lock()
	defer p.mu.Unlock()
	if pressed {
		p.refusals.pressedAt = time.Now()
	}
	if p.sent.add(1); held {
		p.lastHeld = time.Now()
	}
	return nil
}

func (p *pacer) answered() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.served.add(1)
	p.refusals.noteAnswer()
	gain := gainPerAnswer
	unrefused, tolerable := time.Since(p.lastThrottled), p.refusals.tolerable()
	if unrefused > calmAfter || tolerable {
		gain = calmGainPerAnswer
	}
	if unrefused > spellOverAfter || tolerable {
		p.slowingSince, p.mostServed = time.Now(), 0
	} else if time.Since(p.slowingSince) > countLag || p.refusals.hurried() {
		p.mostServed = max(p.mostServed, p.served.add(0))
	}
	p.setRate(float64(p.limiter.Limit()) + gain)
}

// throttled reports whether the refusal is tolerable, and otherwise cuts the pace.
func (p *pacer) throttled() (tolerable bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.lastThrottled = time.Now()
	current := float64(p.limiter.Limit())
	// At a limit of the store's, refusals end once the pace is below what it has just served.
	if p.refusals.noteRefusal(); current <= max(p.floor(), p.mostServed/2) {
		p.refusals.noteFutile()
	}
	if p.refusals.tolerable() {
		return true
	}
	inUse := min(current, 2*p.sent.add(0))
	p.setRate(min(current, max(inUse-lossPer503, p.served.add(0)/2)))
	return false
}

// noteFresh takes the outcome of a write that had never been throttled.
func (p *pacer) noteFresh(answered bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.freshAnswered = (time.Time{}); answered {
		p.freshAnswered = time.Now()
	}
}

// takesFresh reports whether new writes get through. One that is throttled again then shows only a limit on its own prefix.
func (p *pacer) takesFresh() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return time.Since(p.freshAnswered) < calmAfter
}

func (p *pacer) calm() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return time.Since(p.lastThrottled) > calmAfter
}

// throttling describes the last throttlingMemory.
func (p *pacer) throttling() Throttling {
	p.mu.Lock()
	defer p.mu.Unlock()
	if time.Since(p.lastThrottled) > throttlingMemory {
		return Throttling{}
	}
	return Throttling{Share: p.refusals.share, Paced: time.Since(p.lastHeld) < throttlingMemory}
}

// hurry lifts the pace at once, for those who are queued already too.
func (p *pacer) hurry() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.refusals.hurriedAt = time.Now()
	p.setRate(float64(p.limiter.Limit()))
}

func (p *pacer) hurried() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.refusals.hurried()
}

// floor is the lowest pace. The caller holds p.mu.
func (p *pacer) floor() float64 {
	if p.refusals.hurried() {
		return max(p.least, leastReadRate)
	}
	return p.least
}

func (p *pacer) setRate(perSecond float64) {
	perSecond = min(max(perSecond, p.floor()), fullRate)
	p.limiter.SetLimit(rate.Limit(perSecond))
	p.limiter.SetBurst(burstFor(perSecond))
}

// recentCount estimates events a second, as the greater of this second's count and the last one's.
type recentCount struct {
	second            int64
	current, previous float64
}

func (c *recentCount) add(events float64) (perSecond float64) {
	switch second := time.Now().Unix(); second {
	case c.second:
	case c.second + 1:
		*c = recentCount{second: second, previous: c.current}
	default:
		*c = recentCount{second: second}
	}
	c.current += events
	return max(c.current, c.previous)
}
