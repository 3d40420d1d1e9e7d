// Package stall puts a deadline on reads of a disk. The kernel has none, and a dying drive can hold a read for minutes.
package stall

import (
	"context"
	"errors"
	"math"
	"sync"
	"time"
)

// Timeout is longer than a bucket or another node takes to answer instead.
const Timeout = 500 * time.Millisecond

// mostReads bounds those that are in the disk at once. Each holds a thread, and the runtime ends a process that has 10,000.
const mostReads = 1024

// ErrStalled means that the disk has not answered in time, and that another source should be asked.
var ErrStalled = errors.New("the disk has not answered within " + Timeout.String())

// Guard watches the reads of one disk. Its zero value is ready for use.
type Guard struct {
	mu      sync.Mutex
	places  chan struct{} // has a value for each read in the disk
	stalled chan struct{} // closed while any read is overdue
	overdue int           // reads that were given up, and still run
	took    time.Duration // by the reads that have ended since Latency was last called
	reads   int
}

// Read runs read on another goroutine, and gives it up once any read of the disk has taken Timeout. While such a read still
// runs, no other is begun, so a hung disk costs one wait and few threads.
func Read[T any](g *Guard, read func() (T, error)) (T, error) {
	return Await(g, func(end func(T, error)) { go func() { end(read()) }() })
}

// Await is Read for a read that start only begins, and that calls end once. Neither of them blocks.
func Await[T any](g *Guard, start func(end func(T, error))) (T, error) {
	type result struct {
		value T
		err   error
	}
	places, stalled, overdue := g.state()
	if overdue {
		return *new(T), ErrStalled
	}
	timeout := time.NewTimer(Timeout)
	defer timeout.Stop()
	began, done := time.Now(), make(chan result, 1)
	select {
	case places <- struct{}{}:
	case <-stalled:
		return *new(T), ErrStalled
	case <-timeout.C:
		return *new(T), ErrStalled
	}
	start(func(value T, err error) {
		<-places
		done <- result{value, err}
	})
	select {
	case r := <-done:
		g.note(began, 0)
		return r.value, r.err
	case <-stalled:
	case <-timeout.C:
	}
	g.note(began, +1)
	go func() {
		<-done
		g.note(began, -1)
	}()
	return *new(T), ErrStalled
}

// Begin is Await for a caller that does not wait. If it has begun, the caller starts a read that calls end. Then done is called
// once, with the read's outcome or after Timeout with ErrStalled.
func (g *Guard) Begin(done func(n int, err error)) (end func(n int, err error), begun bool) {
	places, _, overdue := g.state()
	if overdue {
		return nil, false
	}
	select {
	case places <- struct{}{}:
	default:
		return nil, false
	}
	began := time.Now()
	var first sync.Once // of the end and the timeout
	timeout := time.AfterFunc(Timeout, func() {
		late := false
		first.Do(func() {
			late = true
			g.note(began, +1)
		})
		if late {
			done(0, ErrStalled)
		}
	})
	return func(n int, err error) {
		<-places
		timeout.Stop()
		inTime := false
		if first.Do(func() { inTime = true }); !inTime {
			g.note(began, -1)
			return
		}
		g.note(began, 0)
		done(n, err)
	}, true
}

// ReadPatiently is for a reader that has no other source. It waits for the disk however long that takes, but shares Read's
// bound on threads. Only the wait for a place ends with ctx.
func ReadPatiently[T any](ctx context.Context, g *Guard, read func() (T, error)) (T, error) {
	places, _, _ := g.state()
	select {
	case places <- struct{}{}:
		defer func() { <-places }()
		return read()
	case <-ctx.Done():
		return *new(T), context.Cause(ctx)
	}
}

func (g *Guard) state() (places, stalled chan struct{}, overdue bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.places == nil {
		g.places, g.stalled = make(chan struct{}, mostReads), make(chan struct{})
	}
	return g.places, g.stalled, g.overdue > 0
}

func (g *Guard) note(began time.Time, overdue int) {
	g.mu.Lock()
	defer g.mu.Unlock()
	switch g.overdue += overdue; {
	case overdue == 0:
		g.took, g.reads = g.took+time.Since(began), g.reads+1
	case overdue > 0 && g.overdue == 1:
		close(g.stalled)
	case overdue < 0 && g.overdue == 0:
		g.stalled = make(chan struct{})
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
