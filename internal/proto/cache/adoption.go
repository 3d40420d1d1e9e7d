package cache

import (
	"math/rand/v2"
	"slices"
	"sync"
	"time"
)

const (
	// adoptWithin spreads out the moment at which readers turn to a new set of nodes. The first few have the chunks
	// moved, and the rest find them there.
	adoptWithin = 10 * time.Second
	// Nodes that are leaving carry their share of the reads until they go, or for stayFor. Those that stay are busy
	// taking over the rest of their work.
	stayFor = 30 * time.Second
)

// adoption keeps a reader with the nodes that it has been using for a random while, as far as they are still there.
type adoption struct {
	mu     sync.Mutex // guards the rest
	newest *placement
	inUse  *placement
	until  time.Time // when inUse gives way to newest, if it is another
}

func (a *adoption) of(newest *placement, random *rand.Rand) *placement {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.inUse != a.newest && time.Now().After(a.until) {
		a.inUse = a.newest
	}
	if newest == a.newest {
		return a.inUse
	}
	var kept members
	if a.inUse != nil {
		kept = slices.DeleteFunc(slices.Clone(a.inUse.caching), func(m member) bool { return newest.addrs[m.name] != m.addr })
	}
	if len(kept) == 0 || sameMembers(kept, newest.caching) {
		a.newest, a.inUse = newest, newest
		return newest
	}
	if a.inUse == a.newest {
		a.until = time.Now().Add(time.Duration(random.Int64N(int64(adoptWithin))))
		if len(newest.caching) < len(kept) {
			a.until = a.until.Add(stayFor)
		}
	}
	a.newest, a.inUse = newest, &placement{table: newest.table, caching: kept, zones: a.inUse.zones, addrs: newest.addrs}
	return a.inUse
}
