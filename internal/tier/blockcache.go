package tier

import (
	"container/list"
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shoal-fs/shoal/internal/clock"
	"github.com/shoal-fs/shoal/internal/limit"
)

const (
	// holdFor is how long the blocks of a Load stay in memory whatever the pressure, so that its caller finds them.
	holdFor        = 2 * time.Second
	cachedOverhead = 256
)

// heldSlackBytes is how far held blocks may take the cache past its capacity before further Loads wait.
var heldSlackBytes = limit.Declare[int64]("bytes of held blocks past the capacity", 64<<20, 64<<10)

// blockCache keeps the blocks of all of a node's stores in memory. Looking one up takes no lock. Blocks leave in the
// order they came, but one that has been read goes round again.
type blockCache struct {
	capacity int64
	blocks   sync.Map // BlockID to *cached; changed under mu

	mu       sync.Mutex // guards what follows, every hold, and each block's holds and place
	used     int64
	queue    list.List // of the *cached that nobody holds, next to leave first
	expiring []*hold   // by until
}

type cached struct {
	block
	id    BlockID
	read  atomic.Bool
	holds int
	place *list.Element // nil while held
}

// hold keeps blocks in the cache, from when they are added to it until holdFor after its release.
type hold struct {
	blocks []*cached
	until  time.Time
}

func (c *blockCache) find(id BlockID) *cached {
	found, _ := c.blocks.Load(id)
	b, _ := found.(*cached)
	return b
}

// get returns a block, and counts that as a use of it.
func (c *blockCache) get(id BlockID) (block, bool) {
	b := c.find(id)
	if b == nil {
		return block{}, false
	}
	if !b.read.Load() {
		b.read.Store(true)
	}
	return b.block, true
}

// add puts a block in the cache unless it is there, and in h unless that is nil.
func (c *blockCache) add(id BlockID, content block, h *hold) {
	c.mu.Lock()
	defer c.mu.Unlock()
	b := c.find(id)
	if b == nil {
		b = &cached{block: content, id: id}
		b.place = c.queue.PushBack(b)
		c.blocks.Store(id, b)
		c.used += b.cost()
	}
	if h != nil {
		if b.holds++; b.holds == 1 {
			c.queue.Remove(b.place)
			b.place = nil
		}
		h.blocks = append(h.blocks, b)
	}
	c.shrink()
}

func (b *cached) cost() int64 { return int64(len(b.stored)) + cachedOverhead }

// newHold waits until earlier holds leave room.
func (c *blockCache) newHold(ctx context.Context) (*hold, error) {
	for heldSlackBytes.Exceeded(c.size() - c.capacity) {
		if err := clock.Sleep(ctx, holdFor/16); err != nil {
			return nil, err
		}
	}
	return &hold{}, nil
}

func (c *blockCache) release(h *hold) {
	c.mu.Lock()
	defer c.mu.Unlock()
	h.until = time.Now().Add(holdFor)
	c.expiring = append(c.expiring, h)
}

func (c *blockCache) size() int64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.shrink()
	return c.used
}

// forget drops the blocks of a run that has been merged away. Those that it cannot find or take leave in their turn.
func (c *blockCache) forget(r *run) {
	c.mu.Lock()
	defer c.mu.Unlock()
	found := c.find(r.indexID())
	if found == nil {
		return
	}
	x := index{found.block}
	for i := range x.blocks() + 1 {
		if b := c.find(r.blockID(x.offset(i))); b != nil && b.holds == 0 {
			c.evict(b)
		}
	}
}

// shrink needs mu.
func (c *blockCache) shrink() {
	for len(c.expiring) > 0 && time.Now().After(c.expiring[0].until) {
		for _, b := range c.expiring[0].blocks {
			if b.holds--; b.holds == 0 {
				b.place = c.queue.PushBack(b)
			}
		}
		c.expiring[0] = nil
		c.expiring = c.expiring[1:]
	}
	for chances := c.queue.Len(); c.used > c.capacity && c.queue.Len() > 0; chances-- {
		if b := c.queue.Front().Value.(*cached); b.read.Swap(false) && chances > 0 {
			c.queue.MoveToBack(b.place)
		} else {
			c.evict(b)
		}
	}
}

// evict needs mu.
func (c *blockCache) evict(b *cached) {
	c.queue.Remove(b.place)
	c.blocks.Delete(b.id)
	c.used -= b.cost()
}
