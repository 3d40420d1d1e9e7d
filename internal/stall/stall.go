// Package stall puts a deadline on reads of a disk. The kernel has none, and a dying drive can hold a read for minutes.
package stall

import (
	"errors"
	"math"
	"sync"
	"time"
)

// Timeout is longer than a bucket or another node takes to answer instead.
const Timeout = 500 * time.Millisecond

// ErrStalled means that the disk has not answered in time, and that another source should be asked.
var ErrStalled = errors.New("the disk has not answered within " + Timeout.String())

// Guard watches the reads of one disk. Its zero value is ready for use.
type Guard struct {
	mu      sync.Mutex
	overdue int           // reads that were given up, and still run
	took    time.Duration // by the reads that have ended since Latency was last called
	reads   int
}

// Read runs read on another goroutine, and gives it up after Timeout. While such a read still runs, no other is begun,
// so a hung disk costs one wait and few threads.
func Read[T any](g *Guard, read func() (T, error)) (T, error) {
	type result struct {
		value T
		err   error
	}
	if g.stalled() {
		return *new(T), ErrStalled
	}
	began, done := time.Now(), make(chan result, 1)
	go func() {
		value, err := read()
		done <- result{value, err}
	}()
	timeout := time.NewTimer(Timeout)
	defer timeout.Stop()
	select {
	case r := <-done:
		g.note(began, 0)
		return r.value, r.err
	case <-timeout.C:
	}
	g.note(began, +1)
	go func() {
		<-done
		g.note(began, -1)
	}()
	return *new(T), ErrStalled
}

func (g *Guard) stalled() bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.overdue > 0
}

func (g *Guard) note(began time.Time, overdue int) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.overdue += overdue; overdue == 0 {
		g.took, g.reads = g.took+time.Since(began), g.reads+1
	}
}

// Latency returns the mean time of the reads since it was last called. While one is overdue, that is for ever.
func (g *Guard) Latency() time.Duration {
	g.mu.Lock()
	defer g.mu.Unlock()
	mean := g.took / time.Duration(max(1, g.reads))
	if g.took, g.reads = 0, 0; g.overdue > 0 {
		return math.MaxInt64
	}
	return mean
}
