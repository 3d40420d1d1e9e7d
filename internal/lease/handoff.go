package lease

import (
	"fmt"

	"github.com/shoal-fs/shoal/internal/clock"
	"github.com/shoal-fs/shoal/internal/fsop"
	"github.com/shoal-fs/shoal/internal/ident"
	"github.com/shoal-fs/shoal/internal/wire"
)

// Open starts to give leases on a shard, and closes any earlier table of it. ownerLease must not block or take locks.
// inherited comes from the previous owner's Export. Without it, every earlier lease must run out before a change is made.
func (g *Grantor) Open(shard ident.Shard, ownerLease func() clock.Instant, inherited []byte) (*Table, error) {
	state, err := decodeExported(inherited)
	if err != nil {
		return nil, fmt.Errorf("leases of shard %d: %w", shard, err)
	}
	t := &Table{
		grantor: g, shard: shard, ownerLease: ownerLease,
		holdings: make([]*holding, len(state.Terms)),
		sets:     newHolderSets(),
		recalls:  map[*Recall]struct{}{},
		recalled: map[fsop.Key]*Recall{},
	}
	for _, held := range state.Keys {
		t.sets.put(held.Key, slotSet{few: held.Few, bits: held.Bits})
	}

	g.mu.Lock()
	defer g.mu.Unlock()
	if g.closed.Err() != nil {
		return nil, wire.Errorf(wire.NotOwner, "this node is closing")
	}
	now := g.clock.Now()
	for _, term := range state.Terms {
		if term.Holder != 0 && g.session(term.Holder, now) == nil {
			return nil, wire.Errorf(wire.Busy, "shard %d would bring this node over %d lease holders", shard, maxHolders)
		}
	}
	if earlier := g.tables[shard]; earlier != nil {
		earlier.shut()
	}
	for at, term := range state.Terms {
		s := g.sessions[term.Holder]
		switch {
		case term.Holder == 0 || s.left:
			t.free = append(t.free, slot(at))
		case RuleCarryExpiries.Kept():
			t.begin(s, slot(at), term.Term, now.Add(term.For))
		default:
			t.begin(s, slot(at), term.Term, now)
		}
	}
	g.tables[shard] = t
	g.stats.Leases += t.sets.weight
	delete(g.forwards, shard)
	return t, nil
}

func decodeExported(data []byte) (state exported, err error) {
	if len(data) == 0 {
		return state, nil
	}
	if data[0] != exportVersion {
		return state, fmt.Errorf("handed over in format %d, and this node reads only format %d", data[0], exportVersion)
	}
	if _, err := state.UnmarshalMsg(data[1:]); err != nil {
		return state, fmt.Errorf("damaged in the handoff: %w", err)
	}
	if len(state.Terms) > maxHolders {
		return state, fmt.Errorf("%d holders handed over, and there are at most %d", len(state.Terms), maxHolders)
	}
	return state, nil
}

// Export ends grants and renewals for good, tells holders to poll the successor, and returns what its Open needs.
// The table must be Quiet. If it has already stopped, the result is one that Open refuses.
func (t *Table) Export(successorAddr string) []byte {
	terms, sets, ok := t.handOver(successorAddr)
	if !ok {
		return []byte{exportVersion}
	}
	state := exported{Terms: terms, Keys: make([]exportedKey, 0, len(sets.sole)+len(sets.shared))}
	for key, only := range sets.sole {
		state.Keys = append(state.Keys, exportedKey{Key: key, Few: []slot{only.slot}})
	}
	for key, set := range sets.shared {
		state.Keys = append(state.Keys, exportedKey{Key: key, Few: set.few, Bits: set.bits})
	}
	data, err := state.MarshalMsg([]byte{exportVersion})
	if err != nil {
		panic(err) // plain fields always encode
	}
	return data
}

func (t *Table) handOver(successorAddr string) (terms []exportedTerm, sets holderSets, ok bool) {
	g := t.grantor
	g.mu.Lock()
	defer g.mu.Unlock()
	if t.stopped {
		return nil, sets, false
	}
	to := forward{successorAddr, g.clock.Now()}
	g.forwards[t.shard] = to
	terms = make([]exportedTerm, len(t.holdings))
	for at, h := range t.holdings {
		if h != nil {
			terms[at] = exportedTerm{h.session.holder, h.term, h.until.Sub(to.at)}
			if h.until > to.at {
				g.tellToFollow(h.session, to)
			}
		}
	}
	sets = t.sets
	for r := range t.recalls {
		for _, n := range r.notices {
			if r.evicts > 0 && !n.settled {
				for _, key := range n.Keys {
					sets.add(key, n.holding.slot, t.tick)
				}
			}
		}
	}
	t.stop()
	if RuleExportEndsRenewals.Kept() {
		t.shut()
	}
	return terms, sets, true
}
