package cache

import (
	"context"
	"sync"
	"time"

	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/proto/chunk"
)

const (
	// widestWindow carries about 1 GB/s from a bucket that answers in 125 ms, and leaves half of the tier's background lane free.
	narrowestWindow, widestWindow = 2, 32
	// tolerableDelay is how much longer than its best a round trip may take before the window narrows.
	tolerableDelay = 5 * time.Millisecond
)

// window bounds the fetches from the bucket that no reader waits for. As in LEDBAT, it widens while a round trip to a
// neighbour stays short, and narrows once that shows a queue, whether at the link or at the processors.
type window struct {
	widest float64
	freed  chan struct{} // has a value if a fetch has ended since begin last looked

	mu      sync.Mutex // guards the rest
	size    float64
	running int
	best    time.Duration // of the round trips
}

// newWindow keeps the chunks that are on their way within so many bytes.
func newWindow(memory int64) *window {
	return &window{
		widest: float64(min(max(memory/chunk.Size, narrowestWindow), widestWindow)), freed: make(chan struct{}, 1),
		size: narrowestWindow, best: pingTimeout,
	}
}

func (w *window) tryBegin() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.running >= int(w.size) {
		return false
	}
	w.running++
	return true
}

// begin waits for room. It serves one goroutine.
func (w *window) begin(ctx context.Context) error {
	for ctx.Err() == nil {
		if w.tryBegin() {
			return nil
		}
		select {
		case <-w.freed:
		case <-ctx.Done():
		}
	}
	return context.Cause(ctx)
}

func (w *window) end() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.running--
	select {
	case w.freed <- struct{}{}:
	default:
	}
}

func (w *window) adjust(roundTrip time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.best = min(w.best, roundTrip); roundTrip <= w.best+tolerableDelay {
		w.size = min(w.size+1, w.widest)
	} else {
		w.size = max(w.size*7/8, narrowestWindow)
	}
}

// copyFromBucket fetches a chunk that no reader waits for. The caller has a place in the window.
func (s *Service) copyFromBucket(ctx context.Context, name chunk.Name) (chunk.Summed, error) {
	ctx, cancel := context.WithTimeout(ctx, flightTimeout)
	defer cancel()
	whole, err := s.locate(ctx, name, &flight{errand: &errand{reach: ownZone}}, func(location chunk.Location) (chunk.Summed, error) {
		return s.tier.ReadChunkUnhurried(ctx, name, location)
	})
	if err != nil {
		return whole, err
	}
	s.copied.Add(1)
	neighbour := s.placement().all.nearest(placeHash(name), s.self.zone, func(m *member) bool {
		return m.name != s.self.name && s.watchdog.trusts(m.addr)
	})
	began := time.Now()
	if neighbour != nil {
		_ = s.watchdog.call(ctx, neighbour.addr, 1, func(ctx context.Context) error { // only its time matters
			_, _, err := pingMethod.Call(ctx, s.peers, neighbour.addr, &wire.Empty{})
			return err
		})
	}
	s.unhurried.adjust(time.Since(began))
	return whole, nil
}
