package tier

import (
	"container/list"
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shoal-fs/shoal/internal/base/limit"
)

const (
	cachedOverhead = 256

	// Blocks on trial leave first while they have more than one part in trialShare of the cache.
	trialShare = 4
	// A block passes its trial if it is read again, provedAfter or more after its first read. Those of one call come together.
	provedAfter = 250 * time.Millisecond
	// A proven block that has not been read for staleAfter has no claim before one on trial.
	staleAfter = 10 * time.Minute
)

// standing is what a data block has shown of its worth. One above zero is on trial, and is the time of its first read.
type standing = int64

const (
	proven  standing = 0
	onTrial standing = -1 // and unread
	// scanned is for a block that a scan has loaded. That may come back to it at any time, so no read proves it.
	scanned standing = -2
)

// heldSlackBytes is how far held blocks may take the cache past its capacity before further readers wait.
var heldSlackBytes = limit.Declare[int64]("bytes of held blocks past the capacity", 64<<20, 16<<10)

// blockCache keeps the blocks of all of a node's stores in memory. Looking one up takes no lock. Blocks leave in the
// order they came, but one that has been read goes round again. Parts of indexes have first claim on half of it, since
// each serves many times the keys that a data block does. A data block that a reader has loaded begins on trial, so a scan
// pushes out little but its own blocks.
type blockCache struct {
	capacity int64
	blocks   sync.Map // BlockID to *cached; changed under mu

	mu                   sync.Mutex // guards what follows, every hold, and each block's holds, idle, queue, queued and place
	used                 int64
	trial, data, indexes blockQueue
	roomy                chan struct{} // if anyone waits for room; closed once there is some
}

// blockQueue has blocks that nobody holds, next to leave first.
type blockQueue struct {
	list.List // of *cached
	bytes     int64
}

type cached struct {
	block
	id       BlockID
	read     atomic.Bool
	standing atomic.Int64
	holds    int
	idle     int // sweeps in a row at which no open store had its run
	queue    *blockQueue
	queued   time.Time
	place    *list.Element // nil while held
}

// hold keeps blocks in the cache, from when they are added to it until its release.
type hold struct {
	cache   *blockCache
	blocks  []*cached
	fetched atomic.Bool // some came from the bucket
}

func (c *blockCache) find(id BlockID) *cached {
	found, _ := c.blocks.Load(id)
	b, _ := found.(*cached)
	return b
}

// get returns a block, and counts that as a use of it.
func (c *blockCache) get(id BlockID) (block, error) {
	b := c.find(id)
	if b == nil {
		return block{}, errNotInMemory
	}
	if !b.read.Load() {
		b.read.Store(true)
	}
	if first := b.standing.Load(); first == onTrial {
		b.standing.CompareAndSwap(onTrial, time.Now().UnixNano())
	} else if first > 0 && time.Since(time.Unix(0, first)) >= provedAfter {
		b.standing.Store(proven)
	}
	return b.block, nil
}

// add puts one of a run's blocks in the cache unless it is there, and in h unless that is nil.
func (c *blockCache) add(r *run, id BlockID, content block, begins standing, h *hold) {
	c.mu.Lock()
	defer c.mu.Unlock()
	b := c.find(id)
	if b == nil {
		b = &cached{block: content, id: id, queue: &c.data}
		if id.Offset >= r.IndexOffset {
			b.queue = &c.indexes
		} else if begins != proven {
			b.queue = &c.trial
			b.standing.Store(begins)
		}
		b.enqueue()
		c.blocks.Store(id, b)
		c.used += b.cost()
	}
	if b.idle = 0; h != nil {
		if b.holds++; b.holds == 1 {
			b.dequeue()
		}
		h.blocks = append(h.blocks, b)
	}
	c.shrink()
}

func (b *cached) cost() int64 { return int64(len(b.stored)) + cachedOverhead }

func (b *cached) enqueue() {
	b.place, b.queued, b.queue.bytes = b.queue.PushBack(b), time.Now(), b.queue.bytes+b.cost()
}

func (b *cached) dequeue() {
	b.queue.Remove(b.place)
	b.place, b.queue.bytes = nil, b.queue.bytes-b.cost()
}

// newHold waits until earlier holds leave room. Whoever has a hold never waits here, so each of them comes to an end.
func (c *blockCache) newHold(ctx context.Context) (*hold, error) {
	for {
		c.mu.Lock()
		if !heldSlackBytes.Exceeded(c.used - c.capacity) {
			c.mu.Unlock()
			return &hold{cache: c}, nil
		}
		if c.roomy == nil {
			c.roomy = make(chan struct{})
		}
		roomy := c.roomy
		c.mu.Unlock()
		select {
		case <-roomy:
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		}
	}
}

func (h *hold) release() {
	c := h.cache
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, b := range h.blocks {
		if b.holds--; b.holds == 0 {
			b.enqueue()
		}
	}
	if c.shrink(); c.roomy != nil && !heldSlackBytes.Exceeded(c.used-c.capacity) {
		close(c.roomy)
		c.roomy = nil
	}
}

func (c *blockCache) size() int64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.used
}

// forget drops the blocks of a run that has been merged away. Those that it cannot find or take leave in their turn.
func (c *blockCache) forget(r *run) {
	c.mu.Lock()
	defer c.mu.Unlock()
	drop := func(id BlockID) {
		if b := c.find(id); b != nil && b.holds == 0 {
			c.evict(b)
		}
	}
	if found := c.find(r.partID(fencesPart)); found != nil {
		x := index{found.block}
		for i := range x.blocks() {
			drop(r.blockID(x.offset(i)))
		}
	}
	for part := range r.parts() {
		drop(r.partID(part))
	}
}

// sweep drops the blocks whose runs have not been in use at so many sweeps in a row.
func (c *blockCache) sweep(inUse map[uint64]bool, sweeps int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, queue := range []*blockQueue{&c.trial, &c.data, &c.indexes} {
		for next := queue.Front(); next != nil; {
			b := next.Value.(*cached)
			if next = next.Next(); inUse[b.id.Run] {
				b.idle = 0
			} else if b.idle++; b.idle >= sweeps {
				c.evict(b)
			}
		}
	}
}

// shrink needs mu.
func (c *blockCache) shrink() {
	for chances := 2*c.trial.Len() + c.data.Len() + c.indexes.Len(); c.used > c.capacity; chances-- {
		next := c.nextToShrink().Front()
		if next == nil {
			return
		}
		switch b := next.Value.(*cached); {
		case b.queue == &c.trial && b.standing.Load() == proven:
			b.dequeue()
			b.queue = &c.data
			b.enqueue()
		case b.queue != &c.trial && b.read.Swap(false) && chances > 0:
			b.queue.MoveToBack(next)
			b.queued = time.Now()
		default:
			c.evict(b)
		}
	}
}

// nextToShrink returns an empty queue only if all are. It needs mu.
func (c *blockCache) nextToShrink() *blockQueue {
	switch {
	case c.indexes.bytes > c.capacity/2 || c.trial.Len()+c.data.Len() == 0:
		return &c.indexes
	case c.data.Len() == 0 || c.trial.bytes > c.capacity/trialShare && time.Since(c.data.Front().Value.(*cached).queued) < staleAfter:
		return &c.trial
	}
	return &c.data
}

// evict needs mu.
func (c *blockCache) evict(b *cached) {
	b.dequeue()
	c.blocks.Delete(b.id)
	c.used -= b.cost()
}
