package walk

import (
	"sync"
	"time"
)

const (
	// Some calls are always allowed, so that a walk ends however busy the cluster is.
	leastCalls, firstCalls, mostCalls = 4, 16, 256
	probeEvery                        = 10 * time.Millisecond
	// A probe has met a queue if it takes this much longer than one and a half times the quickest.
	allowedDelay = 2 * time.Millisecond
)

// window limits a walk's calls in flight, so that others' calls do not queue behind them. The time of a listing cannot tell a
// busy node from a slow bucket. So a probe asks again about a folder that has just been listed, which only a queue can delay.
type window struct {
	mu             sync.Mutex
	room           sync.Cond
	size, inFlight int
	probing        bool
	probedAt       time.Time
	quickest       time.Duration
}

func newWindow() *window {
	w := &window{size: firstCalls, quickest: time.Hour}
	w.room.L = &w.mu
	return w
}

// enter waits for room, and must be followed by leave.
func (w *window) enter() {
	w.mu.Lock()
	defer w.mu.Unlock()
	for w.inFlight >= w.size {
		w.room.Wait()
	}
	w.inFlight++
}

func (w *window) leave() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.inFlight--
	w.room.Signal()
}

// probe times a call and resizes the window, unless that has been done lately.
func (w *window) probe(call func() error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.probing || time.Since(w.probedAt) < probeEvery {
		return
	}
	w.probing, w.probedAt = true, time.Now()
	w.mu.Unlock()
	err := call()
	w.mu.Lock()
	took := time.Since(w.probedAt)
	if w.probing = false; err != nil {
		return
	}
	if w.quickest = min(w.quickest, took); took > w.quickest*3/2+allowedDelay {
		w.size = max(w.size*2/3, leastCalls)
	} else if 2*w.inFlight >= w.size { // Room that is not used has not been tried.
		w.size = min(w.size+1+w.size/8, mostCalls)
		w.room.Broadcast()
	}
}
