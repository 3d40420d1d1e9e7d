package shard

import (
	"context"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/wire"
)

const (
	// pausesAtOnce is how many shards may be paused on their way to one node. More would only make each pause longer.
	pausesAtOnce = 3
	longestTurn  = 50 * time.Millisecond

	// Each holder of a shard that moves is told, and renews at the new owner. A node makes so many follow each second,
	// for each of its processors. It never waits so long for that as to make the planner give the handoff up.
	holdersPerCore = 2500
	holdersBurst   = 8192
	longestWait    = 20 * time.Second
)

// pace keeps the work of a resize from crowding out clients' requests.
type pace struct {
	pauses    *semaphore.Weighted
	followers *rate.Limiter
	flushed   *rate.Limiter // bytes, to empty volumes that are leaving

	flushTurn      chan struct{} // held by the one flush that waits for flushed
	flushesWaiting atomic.Int64
}

func newPace() *pace {
	return &pace{
		flushTurn: make(chan struct{}, 1),
		pauses:    semaphore.NewWeighted(pausesAtOnce),
		followers: rate.NewLimiter(rate.Limit(holdersPerCore*runtime.GOMAXPROCS(0)), holdersBurst),
		flushed:   rate.NewLimiter(rate.Limit(wire.BackgroundRate()), packBytes),
	}
}

// holders waits until a shard with so many may move.
func (p *pace) holders(ctx context.Context, count int) error {
	if count <= 0 {
		return nil
	}
	turn := p.followers.ReserveN(time.Now(), min(count, holdersBurst))
	err := clock.Sleep(ctx, min(turn.Delay(), longestWait))
	if err != nil {
		turn.Cancel()
	}
	return err
}

// flush waits until so many bytes may be flushed, or until that has become urgent. Only a flush that has waited its turn
// pays, so one that is given up, or goes ahead, leaves no debt for the others.
func (p *pace) flush(ctx context.Context, bytes int64, urgent func() bool) error {
	p.flushesWaiting.Add(1)
	defer p.flushesWaiting.Add(-1)
	for turn := p.flushTurn; !urgent(); {
		wait := tierEvery
		if turn == nil {
			if p.flushed.AllowN(time.Now(), int(bytes)) {
				break
			}
			lacking := (float64(bytes) - p.flushed.Tokens()) / float64(p.flushed.Limit())
			wait = min(wait, time.Duration(lacking*float64(time.Second))+time.Millisecond)
		}
		select {
		case turn <- struct{}{}:
			turn = nil
			defer func() { <-p.flushTurn }()
		case <-time.After(wait):
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	return nil
}

// pause waits until another shard may pause. One that then waits for a slow holder or a dead node loses its turn.
func (p *pace) pause(ctx context.Context) (resumed func(), err error) {
	if err := p.pauses.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	release := sync.OnceFunc(func() { p.pauses.Release(1) })
	overdue := time.AfterFunc(longestTurn, release)
	return func() { overdue.Stop(); release() }, nil
}

// Pacing reports whether flushes that a drain needs are waiting, or have just waited, for their turn.
func (h *Host) Pacing() bool {
	return h.pace.flushesWaiting.Load() > 0 || h.pace.flushed.Tokens() < packBytes/2
}
