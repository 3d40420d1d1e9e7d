package tier

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shoal-fs/shoal/internal/base/bucket"
	"github.com/shoal-fs/shoal/internal/base/clock"
)

const (
	assumedLatency  = 150 * time.Millisecond
	leastHedgeDelay = 100 * time.Millisecond
	hedgePerMiB     = 40 * time.Millisecond

	// mostLargeHedges of GETs run at once, and as many of PUTs. If more are slow, the link is probably full, and each hedge would
	// take a share of it.
	mostLargeHedges = 2

	// A PUT is slow if it takes longer than these allow. Writers may be waiting for the journal's room that it frees.
	promptPut       = time.Second
	promptPutPerMiB = 50 * time.Millisecond
)

// hedged sends a request again if it has taken delay, and again at doubling intervals, since a hedge may fail too. It
// sends none while the store is short of capacity, or futile says so. It returns the first success, or else the first request's failure.
func (g *gateway) hedged(ctx context.Context, l lane, size int64, delay time.Duration, futile func() bool, send func(context.Context) ([]byte, error)) ([]byte, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	won := make(chan []byte, 1)
	large := g.largeGetHedges
	if l == g.writes {
		large = g.largePutHedges
	}
	var hedging sync.WaitGroup
	hedging.Go(func() {
		for ; clock.Sleep(ctx, delay) == nil; delay *= 2 {
			if !l.pacer.calm() || futile() || !l.inFlight.TryAcquire(weight(size)) {
				continue
			}
			g.hedges.Add(1)
			hedging.Go(func() {
				defer l.inFlight.Release(weight(size))
				if size > leastWeight {
					if large.Acquire(ctx, 1) != nil {
						return
					}
					defer large.Release(1)
				}
				if body, err := send(ctx); err == nil {
					select {
					case won <- body:
					default:
					}
					cancel()
				}
			})
		}
	})
	body, err := send(ctx)
	cancel()
	if hedging.Wait(); len(won) > 0 {
		return <-won, nil
	}
	return body, err
}

func (g *gateway) hedgedGet(ctx context.Context, key string, part bucket.Range, size int64) ([]byte, error) {
	start := time.Now()
	delay := max(3*time.Duration(g.getLatency.Load()), leastHedgeDelay) + perMiB(hedgePerMiB, size)
	body, err := g.hedged(ctx, g.readLane(ctx), size, delay, func() bool { return false }, func(ctx context.Context) ([]byte, error) {
		g.gets.Add(1)
		body, _, err := g.bucket.Get(ctx, key, part)
		g.getBytes.Add(uint64(len(body)))
		if errors.Is(err, bucket.ErrChecksum) { // our own checksums tell which parts are sound
			err = nil
		}
		return body, err
	})
	if err == nil && size <= leastWeight {
		g.getLatency.Add(int64(time.Since(start)-time.Duration(g.getLatency.Load())) / 16)
	}
	return body, err
}

// hedgedPut hedges later the slower that recent PUTs were, since on a thin link a hedge only takes its share.
func (g *gateway) hedgedPut(ctx context.Context, key string, data []byte) error {
	size := int64(len(data))
	prompt := promptPut + perMiB(promptPutPerMiB, size)
	delay := 2 * prompt * time.Duration(max(1, g.putSlowness.Load()))
	futile, ended := g.uplink.begin(size)
	began := time.Now()
	_, err := g.hedged(ctx, g.writes, size, delay, futile, func(ctx context.Context) ([]byte, error) {
		g.puts.Add(1)
		g.putBytes.Add(uint64(size))
		start := time.Now()
		_, err := g.bucket.Put(ctx, key, data, bucket.Always)
		if err == nil || errors.Is(err, bucket.ErrSlow) {
			g.putSlowness.Store(max(int64(time.Since(start)/prompt), g.putSlowness.Load()*3/4))
		}
		return nil, err
	})
	ended(err == nil && time.Since(began) <= prompt)
	return err
}

// uplink tells a large PUT that is stuck from one that only shares a full link, where a hedge would slow it and all the others.
type uplink struct {
	busy func() bool // as Options.LinkBusy, or nil
	// begun numbers the large PUTs, and prompt is the number of the last that ended promptly.
	running, begun, prompt atomic.Int64
}

// begin counts a PUT until ended is called. full reports whether calls are late, or whether other large PUTs are under way
// and no later one has shown that the link has room.
func (u *uplink) begin(size int64) (full func() bool, ended func(promptly bool)) {
	if size <= leastWeight {
		return func() bool { return false }, func(bool) {}
	}
	number := u.begun.Add(1)
	u.running.Add(1)
	full = func() bool { return u.busy != nil && u.busy() || u.running.Load() > 1 && u.prompt.Load() < number }
	return full, func(promptly bool) {
		if u.running.Add(-1); promptly {
			u.prompt.Store(number)
		}
	}
}
