package wire

import (
	"sync"
	"sync/atomic"
)

// idleWorkersLimit bounds the goroutines that wait for a call.
const idleWorkersLimit = 256

type job interface{ run() }

// workers gives each job a goroutine at once. Goroutines are reused, so that their stacks need not grow again.
type workers struct {
	running sync.WaitGroup
	jobs    chan job // unbuffered
	idle    atomic.Int32

	mu     sync.RWMutex // held to send on jobs, and exclusively to close it
	closed bool
}

// start reports false once the workers are closed.
func (w *workers) start(j job) bool {
	w.mu.RLock()
	defer w.mu.RUnlock()
	if w.closed {
		return false
	}
	select {
	case w.jobs <- j:
	default:
		w.running.Go(func() { w.work(j) })
	}
	return true
}

func (w *workers) work(j job) {
	for ; j != nil; j = w.next() {
		j.run()
	}
}

func (w *workers) next() job {
	defer w.idle.Add(-1)
	if w.idle.Add(1) > idleWorkersLimit {
		return nil
	}
	return <-w.jobs
}

// close waits for the jobs that have started.
func (w *workers) close() {
	w.mu.Lock()
	if !w.closed {
		w.closed = true
		close(w.jobs)
	}
	w.mu.Unlock()
	w.running.Wait()
}
