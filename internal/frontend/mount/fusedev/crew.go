package fusedev

import "sync"

// crew counts the goroutines that may use a connection. It can be empty while another connection's pollers stand in, so it is
// over only once a read has failed too.
type crew struct {
	mu     sync.Mutex
	empty  sync.Cond
	count  int
	failed bool
}

// Go runs a function as one of the crew.
func (c *crew) Go(work func()) {
	c.add(1)
	go func() {
		defer c.add(-1)
		work()
	}()
}

func (c *crew) add(change int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.count += change; c.count == 0 && c.failed {
		c.empty.Broadcast()
	}
}

// fail is called by one of the crew.
func (c *crew) fail() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.failed = true
}

func (c *crew) hasFailed() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.failed
}

// await returns once the crew is over.
func (c *crew) await() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for c.empty.L = &c.mu; c.count > 0 || !c.failed; {
		c.empty.Wait()
	}
}
