package shard

import (
	"context"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/shoal-fs/shoal/internal/clock"
	"github.com/shoal-fs/shoal/internal/wire"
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
}

func newPace() pace {
	return pace{
		pauses:    semaphore.NewWeighted(pausesAtOnce),
		followers: rate.NewLimiter(rate.Limit(holdersPerCore*runtime.GOMAXPROCS(0)), holdersBurst),
		flushed:   rate.NewLimiter(rate.Limit(wire.BackgroundRate()), packBytes),
	}
}

// holders waits until a shard with so many may move.
func (p pace) holders(ctx context.Context, count int) error {
	if count <= 0 {
		return nil
	}
	return clock.Sleep(ctx, min(p.followers.ReserveN(time.Now(), min(count, holdersBurst)).Delay(), longestWait))
}

// flush waits until so many bytes may be flushed, or until that has become urgent.
func (p pace) flush(ctx context.Context, bytes int64, urgent func() bool) error {
	for turn := p.flushed.ReserveN(time.Now(), int(bytes)); turn.Delay() > 0 && !urgent(); {
		if err := clock.Sleep(ctx, min(turn.Delay(), tierEvery)); err != nil {
			return err
		}
	}
	return nil
}

// pause waits until another shard may pause. One that then waits for a slow holder or a dead node loses its turn.
func (p pace) pause(ctx context.Context) (resumed func(), err error) {
	if err := p.pauses.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	release := sync.OnceFunc(func() { p.pauses.Release(1) })
	overdue := time.AfterFunc(longestTurn, release)
	return func() { overdue.Stop(); release() }, nil
}

// Pacing reports whether flushes that a drain needs are waiting, or have just waited, for their turn.
func (h *Host) Pacing() bool { return h.pace.flushed.Tokens() < packBytes/2 }
