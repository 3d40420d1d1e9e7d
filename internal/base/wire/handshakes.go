package wire

import (
	"context"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

const (
	// longestHandshakeTurn is when a handshake that waits for its node lets the next one begin.
	longestHandshakeTurn = 250 * time.Millisecond
	// A process is strained for strainedFor after a handshake has waited strainedWait for its turn.
	strainedWait, strainedFor = 500 * time.Millisecond, 5 * time.Second
	// aheadEachSecond bounds the connections that no call waits for, to about a tenth of a core.
	aheadEachSecond = 100
)

// Handshakes has the clients of one process take turns at connecting. A process that is short of processors would otherwise
// begin more handshakes than it can finish in time, give them all up, and begin again. A nil Handshakes holds nobody back.
type Handshakes struct {
	turns      chan struct{}
	ahead      *rate.Limiter
	strainedAt atomic.Pointer[time.Time]
}

// ProcessHandshakes returns those of the real process.
var ProcessHandshakes = sync.OnceValue(func() *Handshakes { return NewHandshakes(max(8, 2*runtime.GOMAXPROCS(0))) })

// NewHandshakes allows so many at once.
func NewHandshakes(atOnce int) *Handshakes {
	return &Handshakes{turns: make(chan struct{}, atOnce), ahead: rate.NewLimiter(aheadEachSecond, atOnce)}
}

// await returns once a handshake may begin, or ctx has ended.
func (h *Handshakes) await(ctx context.Context) (done func()) {
	began := time.Now()
	select {
	case h.turns <- struct{}{}:
	case <-ctx.Done():
		return func() {}
	}
	if time.Since(began) >= strainedWait {
		h.strainedAt.Store(new(time.Now()))
	}
	pass := sync.OnceFunc(func() { <-h.turns })
	overdue := time.AfterFunc(longestHandshakeTurn, pass)
	return func() { overdue.Stop(); pass() }
}

// awaitSpare returns once there is time for a connection that no call waits for.
func (h *Handshakes) awaitSpare(ctx context.Context) error {
	for h != nil {
		if err := h.ahead.Wait(ctx); err != nil || len(h.turns) < cap(h.turns) {
			return err
		}
	}
	return nil
}

// Strained reports whether the client's own process has lately kept handshakes waiting. A slow connection then says nothing
// of its node, or of the way there.
func (c *Client) Strained() bool {
	if c.handshakes == nil {
		return false
	}
	at := c.handshakes.strainedAt.Load()
	return at != nil && time.Since(*at) < strainedFor
}
