package fsclient

import (
	"context"
	"slices"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

const (
	// giveWayFor is how long one contended reply counts, and a round is how often the window is judged.
	giveWayFor  = 2 * time.Second
	windowRound = 50 * time.Millisecond
	// One change is always allowed in flight, so that a job ends however busy the cluster is. A round times at least leastTimed.
	leastWindow, leastTimed = 1, 8
	// YieldingWrite is the most to write at a time while the client GivesWay, since others' changes wait for the disk behind it.
	YieldingWrite = 128 << 10
	// The time of a change without a queue is measured afresh after so many rounds.
	roundsPerProbe = 100
)

// background limits the changes in flight of a client that gives way. Small and bulky ones take such different times that each
// kind has its own window.
type background struct{ small, bulky sendWindow }

func newBackground() *background {
	b := &background{}
	for _, w := range []*sendWindow{&b.small, &b.bulky} {
		w.turns, w.next = semaphore.NewWeighted(windowUnits), make(chan struct{}, 1)
	}
	return b
}

func (b *background) windowFor(payload []byte) *sendWindow {
	if len(payload) > YieldingWrite/2 {
		return &b.bulky
	}
	return &b.small
}

func (b *background) noteContended(now clock.Instant) {
	b.small.noteContended(now)
	b.bulky.noteContended(now)
}

// GivesWay reports whether the client is in the Background, and others have lately been making changes.
func (b Bulk) GivesWay() bool {
	if b.client.background == nil {
		return false
	}
	w := &b.client.background.bulky
	w.mu.Lock()
	defer w.mu.Unlock()
	return b.client.clock.Now() < w.contendedUntil
}

// windowUnits is shared out among the changes that a window allows.
const windowUnits = 1 << 20

// sendWindow is wide open while nobody else makes changes. Otherwise it starts at leastWindow, times a change there, and grows only
// while changes take under half as long again. So it uses what is idle, and builds no queue for others to wait in.
type sendWindow struct {
	turns *semaphore.Weighted
	next  chan struct{} // Only the first in line has weighed its turn, so a new size applies at once.

	mu             sync.Mutex
	contendedUntil clock.Instant
	size, rounds   int
	unqueued       time.Duration
	roundBegan     clock.Instant
	times          []time.Duration // They are those of the changes that began in this round.
}

type withoutTurnKey struct{}

// withoutTurn is for a change that has had a turn, and will mostly wait for something that loads no journal.
func withoutTurn(ctx context.Context) context.Context {
	return context.WithValue(ctx, withoutTurnKey{}, true)
}

// enter waits for a turn. Call leave when the change is over.
func (w *sendWindow) enter(ctx context.Context, c clock.Clock) (leave func(), _ error) {
	if ctx.Value(withoutTurnKey{}) != nil {
		return func() {}, nil
	}
	if err := acquire(ctx, w.next); err != nil {
		return nil, err
	}
	defer func() { <-w.next }()
	w.mu.Lock()
	weight := int64(windowUnits / fsop.MaxSlots)
	if c.Now() < w.contendedUntil {
		weight = int64(windowUnits / w.size)
	}
	w.mu.Unlock()
	if w.turns.Acquire(ctx, weight) != nil {
		return nil, syscall.EINTR
	}
	began := c.Now()
	return func() {
		w.judge(began, c.Now())
		w.turns.Release(weight)
	}, nil
}

func (w *sendWindow) noteContended(now clock.Instant) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if now >= w.contendedUntil {
		w.size, w.rounds, w.roundBegan, w.times = leastWindow, 0, now, nil
	}
	w.contendedUntil = now.Add(giveWayFor)
}

func (w *sendWindow) judge(began, now clock.Instant) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if now >= w.contendedUntil || began < w.roundBegan {
		return
	}
	if w.times = append(w.times, now.Sub(began)); now.Sub(w.roundBegan) < windowRound || len(w.times) < leastTimed {
		return
	}
	slices.Sort(w.times)
	usual := w.times[len(w.times)/2]
	if w.size == leastWindow || usual < w.unqueued {
		w.unqueued = usual
	}
	switch w.rounds++; {
	case w.rounds%roundsPerProbe == 0:
		w.size = leastWindow
	case usual > w.unqueued*3/2:
		w.size = max(w.size*3/4, leastWindow)
	default:
		w.size = min(w.size+1+w.size/4, fsop.MaxSlots)
	}
	w.roundBegan, w.times = now, w.times[:0]
}
