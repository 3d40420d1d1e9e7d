package cache

import (
	"cmp"
	"container/list"
	"math/bits"
	"slices"
	"sync"

	"github.com/shoal-fs/shoal/internal/proto/chunk"
)

const (
	mostChances = 3
	// lentChances outlast those of any chunk that only this zone reads, which may well be a copy.
	lentChances = 2 * mostChances

	memoryEntryOverhead = 320
	bytesPerGhost       = 8 << 10
)

// memory evicts as S3-FIFO does. New chunks wait on probation, and only those used again go on to the protected queue,
// so a scan pushes out nothing but other scans. A use counts only if it repeats a block, since one pass over a chunk
// takes many reads.
type memory struct {
	capacity int64
	shares   queueShares

	mu      sync.Mutex // guards the rest, and the entries
	entries map[chunk.Name]*memoryEntry
	queues  [queues]memoryQueue
	ghosts  []nameHash // of chunks that left probation lately. One that comes back is protected
}

type memoryQueue struct {
	list.List // of *memoryEntry, next to leave first
	bytes     int64
}

type memoryEntry struct {
	name    chunk.Name
	whole   chunk.Summed
	seen    [blocksPerChunk / 64]uint64 // a bit for each block that has been read
	reuses  uint32
	chances uint8 // to go round again

	queue *memoryQueue
	place *list.Element
}

func newMemory(capacity int64) *memory {
	return &memory{capacity: capacity, shares: shares, entries: map[chunk.Name]*memoryEntry{}, ghosts: make([]nameHash, 1+capacity/bytesPerGhost)}
}

func (e *memoryEntry) cost() int64 {
	return int64(len(e.whole.Data)+len(e.whole.Sums)) + memoryEntryOverhead
}

// get returns a whole chunk, and notes a read of some of its blocks. It also reports whether that raised its standing.
func (m *memory) get(name chunk.Name, first, count int) (whole chunk.Summed, found, reused bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	e := m.entries[name]
	if e == nil {
		return whole, false, false
	}
	// Unaligned reads in order share their first block with the read before, so the last block tells.
	end := min(first+count, (len(e.whole.Data)+chunk.BlockSize-1)/chunk.BlockSize, blocksPerChunk)
	var repeats bool
	for block := first; block < end; block++ {
		word, bit := &e.seen[block/64], uint64(1)<<(block%64)
		repeats = *word&bit != 0
		*word |= bit
	}
	if repeats {
		e.reuses++
		if reused = e.chances < mostChances; reused {
			e.chances++
		}
	}
	return e.whole, true, reused
}

// noteLent puts a chunk that another zone relies on ahead of the rest. It reports whether that raised its standing.
func (m *memory) noteLent(name chunk.Name) (raised bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if e := m.entries[name]; e != nil {
		raised, e.chances = e.chances < lentChances, lentChances
	}
	return raised
}

// peek returns a chunk without counting that as a use.
func (m *memory) peek(name chunk.Name) (chunk.Summed, bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if e := m.entries[name]; e != nil {
		return e.whole, true
	}
	return chunk.Summed{}, false
}

func (m *memory) put(name chunk.Name, whole chunk.Summed, into queue) {
	m.mu.Lock()
	defer m.mu.Unlock()
	e, queue := &memoryEntry{name: name, whole: whole}, &m.queues[into]
	if e.cost() > m.capacity {
		return
	}
	if old := m.entries[name]; old != nil {
		e.seen, e.reuses, e.chances, queue = old.seen, old.reuses, old.chances, old.queue
		m.remove(old)
	} else if hash, ghost := m.ghost(name); *ghost == hash {
		queue = &m.queues[protected]
	}
	for m.bytes()+e.cost() > m.capacity {
		m.advance()
	}
	m.entries[name] = e
	e.moveTo(queue)
}

func (m *memory) drop(name chunk.Name) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if e := m.entries[name]; e != nil {
		m.remove(e)
	}
}

func (m *memory) size() (bytes int64, entries int) {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.bytes(), len(m.entries)
}

// namesByUse puts the most reused first, and among equals the newest.
func (m *memory) namesByUse() []chunk.Name {
	type used struct {
		name   chunk.Name
		reuses uint32
	}
	m.mu.Lock()
	all := make([]used, 0, len(m.entries))
	for _, queue := range []*memoryQueue{&m.queues[protected], &m.queues[probation], &m.queues[expected]} {
		for place := queue.Back(); place != nil; place = place.Prev() {
			e := place.Value.(*memoryEntry)
			all = append(all, used{e.name, e.reuses})
		}
	}
	m.mu.Unlock()
	slices.SortStableFunc(all, func(a, b used) int { return cmp.Compare(b.reuses, a.reuses) })
	names := make([]chunk.Name, len(all))
	for i := range all {
		names[i] = all[i].name
	}
	return names
}

// advance evicts the next entry, or spends one of its chances. It and what follows need mu.
func (m *memory) advance() {
	from := m.shares.nextToEvict(m.capacity, func(q queue) int64 { return m.queues[q].bytes })
	e := m.queues[from].Front().Value.(*memoryEntry)
	if e.chances > 0 {
		e.chances--
		e.moveTo(&m.queues[protected])
		return
	}
	m.remove(e)
	if from == probation {
		hash, ghost := m.ghost(e.name)
		*ghost = hash
	}
}

func (m *memory) bytes() (bytes int64) {
	for q := range queues {
		bytes += m.queues[q].bytes
	}
	return bytes
}

// ghost returns a name's hash and its slot. There are about as many slots in use as entries, so that a chunk is
// remembered for about as long as the cache could have kept it.
func (m *memory) ghost(name chunk.Name) (nameHash, *nameHash) {
	hash := hashName(name)
	slots := min(len(m.ghosts), 1<<bits.Len(uint(len(m.entries))))
	return hash, &m.ghosts[uint64(hash)%uint64(slots)]
}

func (m *memory) remove(e *memoryEntry) {
	e.unqueue()
	delete(m.entries, e.name)
}

func (e *memoryEntry) unqueue() {
	if e.queue != nil {
		e.queue.Remove(e.place)
		e.queue.bytes -= e.cost()
	}
}

func (e *memoryEntry) moveTo(queue *memoryQueue) {
	e.unqueue()
	e.queue, e.place = queue, queue.PushBack(e)
	queue.bytes += e.cost()
}
