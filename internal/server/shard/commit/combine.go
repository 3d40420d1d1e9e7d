package commit

import "sync"

// On a busy shard, a lock that passes from one goroutine to the next lies idle while each wakes, and the state moves from core to
// core. Each writer also waits for a batch of readers. So whoever has the lock does the work of those who have queued meanwhile,
// which is known as flat combining.

// combinedRounds is how often one goroutine takes the lock before it leaves the queue to another, and goes back to its own call.
const combinedRounds = 8

// combiner runs functions under a lock, in order of arrival. Its zero value needs only lock.
type combiner struct {
	lock *sync.RWMutex

	mu     sync.Mutex // It guards the fields below.
	active bool       // Some goroutine will see to the queue.
	queue  []*queued
}

type queued struct {
	work func()
	// outcome gets true once the work is done, or false if its goroutine is to do that, and then see to the queue.
	outcome chan bool
}

// run returns once work has run under the lock, perhaps on another goroutine. work must not block.
func (c *combiner) run(work func()) {
	c.mu.Lock()
	if c.active {
		q := &queued{work, make(chan bool, 1)}
		c.queue = append(c.queue, q)
		if c.mu.Unlock(); <-q.outcome {
			return
		}
	} else {
		c.active = true
		c.mu.Unlock()
	}
	for round := 1; ; round++ {
		c.lock.Lock()
		if round == 1 {
			work()
		}
		batch := c.take()
		for _, q := range batch {
			q.work()
			q.outcome <- true
		}
		c.lock.Unlock()
		if !c.goOn(round < combinedRounds) {
			return
		}
	}
}

func (c *combiner) take() (batch []*queued) {
	c.mu.Lock()
	defer c.mu.Unlock()
	batch, c.queue = c.queue, nil
	return batch
}

// goOn reports whether the caller is to take another round. If it is not willing, the first in the queue takes over.
func (c *combiner) goOn(willing bool) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.active = len(c.queue) > 0; c.active && !willing {
		c.queue[0].outcome <- false
		c.queue = c.queue[1:]
	}
	return c.active && willing
}
