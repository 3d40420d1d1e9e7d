package cache

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
)

const (
	rememberedSets = 6
	rememberFor    = 6 * time.Hour
)

// history remembers the sets of nodes over which chunks were placed before. It keeps those that lasted longest for
// their age, so a burst of small changes does not push out the set that filled the caches.
type history struct {
	mu      sync.Mutex // guards the rest
	epoch   ident.Epoch
	present members
	since   time.Time
	past    []pastSet
	owners  []ownership // by shard
}

// ownership has the addresses of a shard's owner and of the one before, which has kept what it could not send to a holder.
type ownership struct {
	present, former string
	moved           time.Time
}

type pastSet struct {
	members members // sorted by name
	lasted  time.Duration
	ended   time.Time
	// remaining has those of the members that a placement has, with their zones and addresses.
	remaining members
	asOf      *placement
}

func (s pastSet) worth() float64 {
	return float64(s.lasted+1) / float64(s.lasted+1+time.Since(s.ended))
}

func sameMembers(a, b members) bool {
	return slices.EqualFunc(a, b, func(a, b member) bool { return a.name == b.name })
}

func (h *history) observe(p *placement) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if p.table.Epoch <= h.epoch {
		return
	}
	h.epoch = p.table.Epoch
	if len(h.owners) != p.table.Shards() {
		h.owners = make([]ownership, p.table.Shards())
	}
	for i, was := range h.owners {
		if owner, _ := p.table.Owners(ident.Shard(i)); owner != "" && owner != was.present {
			h.owners[i] = ownership{owner, was.present, time.Now()}
		}
	}
	if !sameMembers(h.present, p.caching) {
		ended := h.presentSet()
		h.present, h.since = p.caching, time.Now()
		h.remember(ended)
	}
}

// presentSet returns the present members as if they had just ended. It needs mu.
func (h *history) presentSet() pastSet {
	return pastSet{members: h.present, lasted: time.Since(h.since), ended: time.Now()}
}

// remember needs mu.
func (h *history) remember(set pastSet) {
	if len(set.members) == 0 {
		return
	}
	h.past = append(h.past, set)
	slices.SortStableFunc(h.past, func(a, b pastSet) int { return cmp.Compare(b.worth(), a.worth()) })
	var kept []pastSet
	for _, s := range h.past {
		known := slices.ContainsFunc(kept, func(k pastSet) bool { return sameMembers(k.members, s.members) })
		if !known && len(kept) < rememberedSets {
			kept = append(kept, s)
		}
	}
	h.past = kept
}

// holders returns the nodes that each zone placed a chunk on before, as far as they are still there. The likeliest to
// have it come first.
func (h *history) holders(hash nameHash, p *placement) (holders []*member) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for i := range h.past {
		set := &h.past[i]
		if set.asOf != p {
			set.asOf, set.remaining = p, slices.DeleteFunc(slices.Clone(p.all), func(m member) bool {
				_, found := slices.BinarySearchFunc(set.members, m, byName)
				return !found
			})
		}
		if time.Since(set.ended) < rememberFor {
			holders = append(holders, set.remaining.holders(hash)...)
		}
	}
	return holders
}

// formerOwner returns "" unless this node has lately seen the shard move.
func (h *history) formerOwner(shard ident.Shard) (addr string) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if int(shard) < len(h.owners) && time.Since(h.owners[shard].moved) < rememberFor {
		return h.owners[shard].former
	}
	return ""
}

// export includes the present set, which the asker may already know to have ended.
func (h *history) export() (exported []pastMembers) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, set := range append([]pastSet{h.presentSet()}, h.past...) {
		past := pastMembers{Lasted: set.lasted, EndedAgo: time.Since(set.ended)}
		for _, m := range set.members {
			past.Names = append(past.Names, m.name)
		}
		exported = append(exported, past)
	}
	return exported
}

func (h *history) learn(exported []pastMembers) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, past := range exported {
		set := pastSet{lasted: past.Lasted, ended: time.Now().Add(-past.EndedAgo)}
		for _, name := range past.Names {
			set.members = append(set.members, memberNamed(name))
		}
		if !sameMembers(set.members, h.present) {
			h.remember(set)
		} else if began := time.Now().Add(-set.lasted); began.Before(h.since) {
			h.since = began
		}
	}
}
