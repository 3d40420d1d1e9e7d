package commit

import (
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/server/namespace"
)

// Hold makes the reads and proposals that need one of an intent's keys wait until Release. The caller holds the lock.
func (p *Pipeline) Hold(keys []fsop.Key) {
	for _, key := range keys {
		p.holds[key]++
	}
}

// Release ends one Hold, and wakes those who wait. The caller holds the lock.
func (p *Pipeline) Release(keys []fsop.Key) {
	for _, key := range keys {
		decrement(p.holds, key)
	}
	p.Wake()
}

// Held reports whether an intent holds the key. The caller holds the lock.
func (p *Pipeline) Held(key fsop.Key) bool { return p.holds[key] > 0 }

// HoldsAny reports whether an intent holds any key. The caller holds the lock.
func (p *Pipeline) HoldsAny() bool { return len(p.holds) > 0 }

// Wanted reports whether a request waits for a hold on the key to end. The caller holds the lock.
func (p *Pipeline) Wanted(key fsop.Key) bool { return p.wanted[key] > 0 }

func (p *Pipeline) enforcedHolds() namespace.Holds {
	if !RuleHold.Kept() {
		return nil
	}
	return p.holds
}

func decrement[K comparable](counts map[K]int, key K) {
	if counts[key]--; counts[key] == 0 {
		delete(counts, key)
	}
}
