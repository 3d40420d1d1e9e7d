package mount

import (
	"maps"
	"slices"
	"sync"

	"golang.org/x/sys/cpu"
)

// idTable is a map by the kernel's ids, whose users seldom share a lock. It takes no other lock.
type idTable[ID ~uint64, V any] [61]struct { // a prime, since the ids have patterns
	mu     sync.Mutex
	values map[ID]*V
	_      cpu.CacheLinePad
}

// get returns nil if there is none.
func (t *idTable[ID, V]) get(id ID) *V {
	stripe := &t[id%ID(len(t))]
	stripe.mu.Lock()
	defer stripe.mu.Unlock()
	return stripe.values[id]
}

func (t *idTable[ID, V]) put(id ID, value *V) {
	stripe := &t[id%ID(len(t))]
	stripe.mu.Lock()
	defer stripe.mu.Unlock()
	if stripe.values == nil {
		stripe.values = map[ID]*V{}
	}
	stripe.values[id] = value
}

// remove does nothing if the id has passed to another value.
func (t *idTable[ID, V]) remove(id ID, value *V) {
	stripe := &t[id%ID(len(t))]
	stripe.mu.Lock()
	defer stripe.mu.Unlock()
	if stripe.values[id] == value {
		delete(stripe.values, id)
	}
}

// all has every value that is in the table throughout the call.
func (t *idTable[ID, V]) all() (values []*V) {
	for i := range t {
		t[i].mu.Lock()
		values = slices.AppendSeq(values, maps.Values(t[i].values))
		t[i].mu.Unlock()
	}
	return values
}
