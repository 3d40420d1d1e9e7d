package fsclient

import (
	"math/bits"
	"sync"
	"sync/atomic"
	"unsafe"

	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/proto/lease"
)

const (
	firstBuckets = 16
	// maxReprieves bounds the work of one eviction.
	maxReprieves = 1024
)

// table is a cache bounded in bytes, whose readers take no lock and write nothing once an entry is marked used.
// It evicts by CLOCK. A reader may miss an entry while the table grows, but never finds one that was removed before the
// reader began.
type table[V any] struct {
	buckets atomic.Pointer[[]atomic.Pointer[entry[V]]]
	limit   int64
	left    func(*V) // if set, is called under mu with each value that leaves or is replaced

	mu    sync.Mutex // guards every write
	bytes int64
	count int
	hand  int
}

// entry's value never changes once it is in the table.
type entry[V any] struct {
	next   atomic.Pointer[entry[V]]
	id     uint64
	tenure *lease.Tenure // nil for what needs no lease
	extra  uint32        // bytes that value points to
	used   atomic.Bool
	value  V
}

func (e *entry[V]) size() int64 { return int64(unsafe.Sizeof(*e)+2*unsafe.Sizeof(e)) + int64(e.extra) }

// mix folds one more number into an id. Whoever makes ids this way checks the value for a collision.
func mix(id, more uint64) uint64 {
	high, low := bits.Mul64(id^0x2d358dccaa6c78a5, 0x9e3779b97f4a7c15)
	return high ^ low ^ more
}

func bucketOf[T any](buckets []T, id uint64) *T { return &buckets[mix(id, 0)&uint64(len(buckets)-1)] }

func (t *table[V]) get(id uint64) *entry[V] {
	buckets := t.buckets.Load()
	if buckets == nil {
		return nil
	}
	for e := bucketOf(*buckets, id).Load(); e != nil; e = e.next.Load() {
		if e.id == id {
			if !e.used.Load() {
				e.used.Store(true)
			}
			return e
		}
	}
	return nil
}

// leased returns a value and its lease, or nil if the cache may not answer now.
func (t *table[V]) leased(holder *lease.Holder, id uint64, key fsop.Key) (*V, Lease) {
	mark := holder.Mark()
	if e := t.get(id); e != nil {
		if held, ok := e.tenure.Use(key, mark); ok {
			return &e.value, held
		}
	}
	return nil, Lease{}
}

// put adds an entry that needs no lease.
func (t *table[V]) put(id uint64, e *entry[V]) { t.update(id, func(*entry[V]) *entry[V] { return e }) }

// putLeased adds an entry, unless its lease is void.
func (t *table[V]) putLeased(id uint64, held Lease, e *entry[V]) {
	t.update(id, func(*entry[V]) *entry[V] {
		if e.tenure = held.Standing(); e.tenure == nil {
			return nil
		}
		return e
	})
}

// update calls change, under the lock, with the present entry or nil. If it returns an entry, that takes the place.
func (t *table[V]) update(id uint64, change func(old *entry[V]) *entry[V]) {
	t.mu.Lock()
	defer t.mu.Unlock()
	old := t.get(id)
	e := change(old)
	if e == nil {
		return
	}
	if e.size() > t.limit {
		t.unlink(old)
		return
	}
	t.grow()
	e.id = id
	e.used.Store(true)
	bucket := bucketOf(*t.buckets.Load(), id)
	e.next.Store(bucket.Load())
	bucket.Store(e)
	t.count++
	t.bytes += e.size()
	t.unlink(old)
	t.evict()
}

func (t *table[V]) remove(id uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.unlink(t.get(id))
}

func (t *table[V]) clear() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.buckets.Store(nil)
	t.bytes, t.count, t.hand = 0, 0, 0
}

// drain empties the table and returns its entries, if it has at least so many.
func (t *table[V]) drain(least int) (all []*entry[V]) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.count < max(least, 1) {
		return nil
	}
	buckets := *t.buckets.Swap(nil)
	for i := range buckets {
		for e := buckets[i].Load(); e != nil; e = e.next.Load() {
			all = append(all, e)
		}
	}
	t.bytes, t.count, t.hand = 0, 0, 0
	return all
}

func (t *table[V]) unlink(e *entry[V]) {
	if e == nil {
		return
	}
	link := bucketOf(*t.buckets.Load(), e.id)
	for link.Load() != e {
		link = &link.Load().next
	}
	link.Store(e.next.Load())
	t.count--
	if t.bytes -= e.size(); t.left != nil {
		t.left(&e.value)
	}
}

func (t *table[V]) grow() {
	var old []atomic.Pointer[entry[V]]
	if present := t.buckets.Load(); present != nil {
		old = *present
	}
	if t.count < len(old) {
		return
	}
	buckets := make([]atomic.Pointer[entry[V]], max(2*len(old), firstBuckets))
	for i := range old {
		for e := old[i].Load(); e != nil; {
			next, bucket := e.next.Load(), bucketOf(buckets, e.id)
			e.next.Store(bucket.Load())
			bucket.Store(e)
			e = next
		}
	}
	t.buckets.Store(&buckets)
}

func (t *table[V]) evict() {
	buckets := *t.buckets.Load()
	for reprieves := 0; t.bytes > t.limit; t.hand = (t.hand + 1) % len(buckets) {
		for e := buckets[t.hand].Load(); e != nil; e = e.next.Load() {
			void := e.tenure != nil && e.tenure.Ended()
			if e.used.Swap(false) && !void && reprieves < maxReprieves {
				reprieves++
			} else {
				t.unlink(e)
			}
		}
	}
}
