package fusedev

import (
	"os"
	"strconv"
	"strings"
	"sync"
)

// While the kernel has its limit of background requests under way, it holds further ones back (flush_bg_queue in fs/fuse/dev.c).
// An asynchronous write lets go of the inode's lock meanwhile, so a later holder's request can come first.

const (
	idStep = 2 // It lies between the ids of two requests.
	// lookEvery is the number of requests after which a worker tries to renew Conn.inOrderUntil.
	lookEvery = 256
)

// backgroundLimit is no higher than the kernel's, which gives a mount without root less than it asks for on a small machine.
var backgroundLimit = sync.OnceValue(func() int {
	text, _ := os.ReadFile("/sys/module/fuse/parameters/max_user_bgreq")
	if limit, err := strconv.Atoi(strings.TrimSpace(string(text))); err == nil && limit > 0 {
		return min(limit, maxBackground)
	}
	return maxBackground
})

// isInOrder reports whether each request that the kernel had made before this one is known to have been read.
func (r *Request) isInOrder() bool {
	if r.Unique >= r.conn.inOrderUntil.Load() {
		r.conn.lookAtBacklog(r.Unique)
	}
	return r.Unique < r.conn.inOrderUntil.Load()
}

// watchBacklog follows each request, so that isInOrder seldom depends on an empty queue.
func (c *Conn) watchBacklog(unique uint64) {
	if unique >= c.lookedAt.Load()+lookEvery*idStep {
		c.lookAtBacklog(unique)
	}
}

// lookAtBacklog takes the id of any request that has been read. If the queue is empty, each request that is under way has a worker,
// so the limit cannot be reached before enough others have come.
func (c *Conn) lookAtBacklog(unique uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if room := backgroundLimit() - len(c.requests); room > 0 && !c.hasQueued() {
		c.inOrderUntil.Store(max(c.inOrderUntil.Load(), unique+uint64(room)*idStep))
		c.lookedAt.Store(unique)
	}
}
