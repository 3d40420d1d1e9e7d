package lease

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// Open starts to give leases on a shard, and closes any earlier table of it. ownerLease must not block or take locks.
// inherited comes from the previous owner's Export. Without it, every earlier lease must run out before a change is made.
func (g *Grantor) Open(shard ident.Shard, ownerLease func() clock.Instant, inherited []byte) (*Table, error) {
	return g.OpenOn(Copy{}, shard, ownerLease, inherited)
}

// OpenOn is Open for a successor that has named a copy to the previous owner. It uses the copy up.
func (g *Grantor) OpenOn(ahead Copy, shard ident.Shard, ownerLease func() clock.Instant, inherited []byte) (*Table, error) {
	state, err := decodeExported(inherited)
	if state.Copy == 0 {
		ahead = Copy{}
	} else if state.Copy != ahead.serial {
		err = fmt.Errorf("handed over as changes to copy %d, and this node has copy %d", state.Copy, ahead.serial)
	}
	if err != nil {
		return nil, fmt.Errorf("leases of shard %d: %w", shard, err)
	}
	ahead.sets.replace(state.Keys)
	t := &Table{
		grantor: g, shard: shard, ownerLease: ownerLease, opened: g.clock.Now(),
		members:  make([]member, len(state.Terms)),
		sets:     ahead.sets,
		absent:   map[*session]slot{},
		recalls:  map[uint64]*Recall{},
		recalled: map[fsop.Key]*Recall{},
		untold:   map[ident.Client]untold{},
	}
	t.takeover = takeover{at: t.opened.Add(-state.TakenOverFor), pos: state.TakenOverAt, allTold: state.AllTold}
	if len(inherited) > 0 && state.TakenOverFor == 0 { // A node of 0.6.0 names each untold holder.
		t.takeover.allTold = true
	}
	t.inheritMissed(state.Missed)
	g.census.noteGot(state.From, state.Census, t.opened)
	earlier, err := t.inherit(state.Terms)
	if err != nil {
		t.Close()
		return nil, err
	}
	if earlier != nil {
		earlier.Close()
	}
	return t, nil
}

// inherit seats the table and begins its terms. Only then does it take the earlier table's place before heartbeats.
func (t *Table) inherit(terms []exportedTerm) (earlier *Table, _ error) {
	g := t.grantor
	t.mu.Lock()
	defer t.mu.Unlock()
	g.mu.Lock()
	if t.seat = slices.Index(g.seats, nil); t.seat < 0 {
		t.seat, g.seats = len(g.seats), append(g.seats, nil)
	}
	g.seats[t.seat] = t
	g.mu.Unlock()
	if g.closed.Err() != nil {
		return nil, wire.Errorf(wire.NotOwner, "this node is closing")
	}
	now := g.clock.Now()
	for at, carried := range terms {
		if carried.Holder != 0 {
			if err := t.carryOn(carried, slot(at), now); err != nil {
				return nil, err
			}
		}
		if t.members[at].session == nil && t.members[at].absent == nil {
			t.freeSlot(slot(at))
		}
	}
	t.reweigh()
	g.places[t.shard].forward.Store(nil)
	return g.places[t.shard].table.Swap(t), nil
}

func (t *Table) carryOn(carried exportedTerm, at slot, now clock.Instant) error {
	s := t.grantor.lockSession(carried.Holder, now)
	if s == nil {
		return wire.Errorf(wire.Busy, "shard %d would bring this node over %d lease holders", t.shard, maxHolders)
	}
	defer s.mu.Unlock()
	if _, kept := t.absent[s]; kept || s.term(t) != nil {
		return fmt.Errorf("leases of shard %d: damaged in the handoff: holder %v has two slots", t.shard, carried.Holder)
	}
	if !RuleCarryExpiries.Kept() {
		carried.For = 0
	}
	if s.contacts == (contactIDs{}) || now.Sub(s.renewed) > heartbeatBatchEvery && carried.For > 0 {
		s.contacts = contactIDs{contactID(carried.First), contactID(carried.Second)}
	}
	switch s.inherit(carried.Quiet, false, now); {
	case s.left:
	case carried.Term == 0:
		t.keepSlot(s, at)
	default:
		t.begin(s, term{id: carried.Term, until: now.Add(carried.For), slot: at})
	}
	return nil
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

// Successor is the node that a table is handed to.
type Successor struct {
	Addr string
	// Pollers need not be told of it. They come from its Grantor.
	Pollers []ident.Client
	// Copy is the serial of the copy that it has, or zero.
	Copy uint64
	// Census names the silent holders that it has already been told of by this node, or is zero. It comes from its Grantor.
	Census uint64
	// KnowsTakeovers means that it need not be told each holder that a takeover has lost track of.
	KnowsTakeovers bool
}

// Pollers returns, in order, the holders without contacts that have a poll waiting here. They go on polling while they have any lease.
func (g *Grantor) Pollers() []ident.Client {
	g.mu.RLock()
	defer g.mu.RUnlock()
	pollers := make([]ident.Client, 0, len(g.sessions))
	for holder, s := range g.sessions {
		s.mu.Lock()
		if s.wake != nil && s.contacts == (contactIDs{}) {
			pollers = append(pollers, holder)
		}
		s.mu.Unlock()
	}
	slices.Sort(pollers)
	return pollers
}

// Export ends grants and renewals for good, tells holders to poll the successor, and returns what its Open needs.
// The table must be Quiet. If it has already stopped, the result is one that Open refuses.
func (t *Table) Export(successor Successor) []byte {
	state, sets, ok := t.handOver(successor)
	if !ok {
		return []byte{exportVersion}
	}
	keys := sets.keys()
	if sets.changed != nil {
		keys, state.Copy = maps.Keys(sets.changed), successor.Copy
	}
	state.Keys = sets.export(keys)
	return state.encode()
}

func (state *exported) encode() []byte {
	data, err := state.MarshalMsg([]byte{exportVersion})
	if err != nil {
		panic(err) // plain fields always encode
	}
	return data
}

func (t *Table) handOver(successor Successor) (state exported, sets holderSets, ok bool) {
	g := t.grantor
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.stopped {
		return state, sets, false
	}
	if sets = t.sets; successor.Copy != t.copies {
		sets.changed = nil
	}
	for _, r := range t.recalls {
		if r.evicts > 0 {
			r.eachOpen(func(n *notice) {
				for _, key := range n.Keys {
					sets.add(key, n.slot, t.tick)
				}
			})
		}
	}
	t.stop()

	to := &forward{successor.Addr, g.clock.Now()}
	g.places[t.shard].forward.Store(to)
	terms := make([]exportedTerm, len(t.members))
	carry := func(s *session, held term) {
		terms[held.slot] = exportedTerm{
			Holder: s.holder, Term: held.id, For: held.until.Sub(to.at), Quiet: s.quiet(to.at), First: uint32(s.contacts[0]), Second: uint32(s.contacts[1]),
		}
		if s.contacts != (contactIDs{}) {
			return
		}
		if _, polls := slices.BinarySearch(successor.Pollers, s.holder); !polls && held.id != 0 && held.until > to.at {
			g.tellToFollow(s, to)
		}
	}
	if RuleExportEndsRenewals.Kept() {
		t.vacate(carry)
	} else {
		t.eachTerm(func(s *session, held *term) { carry(s, *held) })
	}
	missed, census := t.exportMissed(successor)
	return exported{
		Terms: terms, Missed: missed, From: g.addr, Census: census,
		TakenOverFor: max(to.at.Sub(t.takeover.at), time.Nanosecond), TakenOverAt: t.takeover.pos, AllTold: t.takeover.allTold,
	}, sets, true
}
