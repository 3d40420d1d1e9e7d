package lease

import (
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// Table holds the leases of one shard. Its methods never block. The owner calls Grant, Revoke, Quiet and Export under
// the shard's lock, and never calls Grant for a key with a change pending.
type Table struct {
	grantor    *Grantor
	shard      ident.Shard
	ownerLease func() clock.Instant
	opened     clock.Instant
	seat       int          // its index in each session's terms; no two tables that may have terms share one
	weight     atomic.Int64 // of sets

	mu         sync.Mutex // guards all below, and the table's recalls
	members    []member   // by slot
	free       []slot
	absent     map[*session]slot // holders that have a slot but no term
	untold     map[ident.Client]untold
	takeover   takeover
	littered   bool // A slot has been freed since the sets were last pruned.
	sets       holderSets
	copies     uint64 // It counts the calls of CopyAhead.
	tick       tick
	heat       heat
	recalls    map[uint64]*Recall // They are the open ones by number, since a simulation cannot repeat an order of addresses.
	lastRecall uint64
	recalled   map[fsop.Key]*Recall // the latest open recall that found holders of the key
	stopped    bool
	vacated    bool // it has given up its terms and its seat
}

// member is a table's side of one term. No two terms in a slot began at the same tick.
type member struct {
	session *session // nil if the slot has no term
	began   tick
	absent  *session // a holder that keeps the slot without a term, since it may have files open
	since   tick     // when the holder got the slot
	draft   int32    // while a round is drafted, one more than the index of the holder's notice
}

// Grant leases keys to holder. It leaves out keys that keep changing or are being recalled, and all of them when there
// is no room. Any grant also renews the holder's lease on the shard.
func (t *Table) Grant(holder ident.Client, keys ...fsop.Key) fsop.Grant {
	return t.grant(holder, keys, 0)
}

// grant leases the first few keys, the needed ones, whatever their heat and the room.
func (t *Table) grant(holder ident.Client, keys []fsop.Key, needed int) fsop.Grant {
	if holder == 0 || len(keys) == 0 {
		return fsop.Grant{}
	}
	g := t.grantor
	now := g.clock.Now()
	g.makeRoom(t, now)
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.stopped || needed == 0 && t.full() {
		return fsop.Grant{}
	}
	t.tick++
	grant, at, suspended := t.enrol(holder, needed > 0, now)
	if grant.For == 0 {
		return fsop.Grant{}
	}
	grant.Keys = make([]fsop.Key, 0, len(keys))
	for i, key := range keys {
		if i >= needed && (suspended || t.full() || t.heat.hot(key, holder, now)) {
			continue
		}
		if t.recalled[key] != nil && !key.Retaken() && RuleNoGrantWhileRecalled.Kept() {
			continue
		}
		t.sets.add(key, at, t.tick)
		t.reweigh()
		grant.Keys = append(grant.Keys, key)
	}
	return grant
}

// enrol renews the holder's term, or begins one. It does neither for a suspended holder, unless that needs it.
func (t *Table) enrol(holder ident.Client, needed bool, now clock.Instant) (_ fsop.Grant, _ slot, suspended bool) {
	s := t.grantor.lockSession(holder, now)
	if s == nil {
		return fsop.Grant{}, 0, false
	}
	defer s.mu.Unlock()
	if suspended = s.suspended(now); s.left || suspended && !needed {
		return fsop.Grant{}, 0, suspended
	}
	held := s.term(t)
	// A notice that is still open ends the term by itself, at once.
	if held != nil && held.ending && held.until <= now && !slices.ContainsFunc(s.notices, func(n *notice) bool { return n.table == t }) {
		t.end(s)
		held = nil
	}
	if held == nil {
		held = t.begin(s, term{id: ident.Mint[fsop.Term](t.grantor.random), until: now, slot: t.slotFor(s)})
	}
	return fsop.Grant{Term: held.id, For: s.renew(t, held, now)}, held.slot, suspended
}

// Revoke starts to recall keys for a change. It returns nil if there is nothing to wait for.
func (t *Table) Revoke(keys ...fsop.Key) *Recall { return t.RevokeFor(&Maker{}, keys) }

// RevokeFor is Revoke for a change whose maker has surrendered some of the keys.
func (t *Table) RevokeFor(maker *Maker, keys []fsop.Key) *Recall {
	if !RuleRevoke.Kept() {
		return nil
	}
	now := t.grantor.clock.Now()
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.stopped {
		return t.failedRecall()
	}
	r := t.recall(keys, maker, now)
	for i, key := range keys {
		if by := maker.of(key); !maker.Counted && (by == 0 || !slices.Contains(keys[:i], key)) {
			t.heat.changed(key, by, r != nil && t.recalled[key] == r, now)
		}
	}
	return r
}

// Quiet reports whether no change has a recall open. Evictions do not count: a handoff carries their holders.
func (t *Table) Quiet() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, r := range t.recalls {
		if r.evicts == 0 && RuleQuietHandoff.Kept() {
			return false
		}
	}
	return true
}

// Close ends grants and renewals, and fails open recalls. Holders' leases run out no later than the owner's.
func (t *Table) Close() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.stop()
	t.vacate(func(*session, term) {})
}

// stop ends all but renewals.
func (t *Table) stop() {
	t.stopped = true
	for _, r := range t.recalls {
		r.fail()
	}
	t.sets, t.heat = holderSets{}, heat{}
	t.reweigh()
}

// vacate ends renewals. It passes each term to last, under its session's lock, when it can no longer be extended.
func (t *Table) vacate(last func(*session, term)) {
	if t.vacated {
		return
	}
	g := t.grantor
	g.places[t.shard].table.CompareAndSwap(t, nil)
	t.eachTerm(func(s *session, held *term) {
		last(s, *held)
		s.drop(held)
	})
	for _, m := range t.members {
		if s := m.absent; s != nil {
			s.mu.Lock()
			last(s, term{slot: t.giveUpSlot(s)})
			s.mu.Unlock()
		}
	}
	t.members, t.free, t.vacated = nil, nil, true
	g.mu.Lock()
	defer g.mu.Unlock()
	g.seats[t.seat] = nil
}

// eachTerm calls visit under each session's lock in turn.
func (t *Table) eachTerm(visit func(*session, *term)) {
	for _, m := range t.members {
		if s := m.session; s != nil {
			s.mu.Lock()
			visit(s, s.term(t))
			s.mu.Unlock()
		}
	}
}

// reweigh follows each change to sets.
func (t *Table) reweigh() {
	if gain := int64(t.sets.weight) - t.weight.Load(); gain != 0 {
		t.weight.Add(gain)
		t.grantor.leases.Add(gain)
	}
}

func (t *Table) full() bool {
	g := t.grantor
	return g.leases.Load()+g.evicting.Load() >= g.maxLeases || maxTableLeases.Reached(int64(t.sets.weight))
}

func (t *Table) evict(now clock.Instant) {
	g := t.grantor
	t.mu.Lock()
	defer t.mu.Unlock()
	keys := t.sets.old(int(min(evictBatch, g.maxLeases/16+1)))
	g.evictions.Add(uint64(len(keys)))
	for _, key := range keys {
		if key.LetsOpen() || key.Kind == fsop.KindOpen {
			for _, s := range t.users(key) {
				t.loseTrack(s)
			}
		}
	}
	t.withdraw(keys, &Maker{}, now)
}

// withdraw recalls keys for no change, so the recall closes itself and holds up no handoff.
func (t *Table) withdraw(keys []fsop.Key, spared *Maker, now clock.Instant) {
	if r := t.recall(keys, spared, now); r != nil {
		r.evicts = int64(len(keys))
		t.grantor.evicting.Add(r.evicts)
		r.closing = true
		r.advance()
	}
}

// sweep ends the terms that have long been silent.
func (t *Table) sweep(now clock.Instant, longestSilence time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.heat.age(now)
	t.eachTerm(func(s *session, held *term) {
		if now.Sub(held.until) > forgetAfter {
			t.end(s)
		}
	})
	t.sweepAbsent(now, longestSilence)
	t.advanceRecalls()
	t.prune()
}

// prune drops the keys whose holders have all gone. It needs t.mu, and lets go of it between batches.
func (t *Table) prune() {
	if !t.littered {
		return
	}
	t.littered = false
	seen := 0
	for key := range t.sets.keys() {
		if t.stopped {
			return
		} else if !t.hasUser(key) {
			t.sets.take(key)
			t.reweigh()
		}
		if seen++; copiedAtOnce.Reached(seen) {
			seen = 0
			t.mu.Unlock()
			runtime.Gosched()
			t.mu.Lock()
		}
	}
}

func (t *Table) freeSlot(at slot) {
	t.members[at], t.free, t.littered = member{}, append(t.free, at), true
}

// dismiss ends the term of a holder that has left.
func (t *Table) dismiss(s *session) {
	t.mu.Lock()
	defer t.mu.Unlock()
	s.mu.Lock()
	if !t.vacated && s.term(t) != nil {
		t.end(s)
	}
	s.mu.Unlock()
	t.advanceRecalls()
}

// slotFor returns the slot of a holder that has no term: the one that it has kept, or a free one.
func (t *Table) slotFor(s *session) (at slot) {
	if _, kept := t.absent[s]; kept {
		return t.giveUpSlot(s)
	}
	if last := len(t.free) - 1; last >= 0 {
		at, t.free = t.free[last], t.free[:last]
	} else {
		at, t.members = slot(len(t.members)), append(t.members, member{})
	}
	t.members[at].since = t.tick
	return at
}

// holderAt returns the session in a slot, if its term had begun when a key was last granted.
func (t *Table) holderAt(at slot, granted tick) *session {
	if int(at) < len(t.members) && t.members[at].began <= granted {
		return t.members[at].session
	}
	return nil
}

// begin, end and lapse need the locks of both the table and the session.
func (t *Table) begin(s *session, begun term) *term {
	t.members[begun.slot] = member{session: s, began: t.tick, since: t.members[begun.slot].since}
	return s.add(t, begun)
}

// end ends a term, which the holder must no longer be relying on, and so settles its revocations.
// Call advanceRecalls once the session is unlocked.
func (t *Table) end(s *session) {
	held := s.term(t)
	if s.expected && !s.left {
		t.keepSlot(s, held.slot)
	} else {
		t.freeSlot(held.slot)
	}
	s.drop(held)
	for i := len(s.notices) - 1; i >= 0; i-- {
		if n := s.notices[i]; n.table == t {
			t.missed(n.slot, n.Keys...)
			n.acknowledge()
		}
	}
}

// lapse ends the term of a holder that misses a revocation.
func (t *Table) lapse(s *session) {
	t.grantor.lapses.Add(1)
	if RuleLapseEndsTerm.Kept() {
		t.end(s)
	}
}

func (t *Table) advanceRecalls() {
	for _, r := range t.recalls {
		r.advance()
	}
}
