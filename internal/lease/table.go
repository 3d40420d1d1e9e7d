package lease

import (
	"slices"
	"time"

	"github.com/shoal-fs/shoal/internal/clock"
	"github.com/shoal-fs/shoal/internal/fsop"
	"github.com/shoal-fs/shoal/internal/ident"
)

// Table holds the leases of one shard. Its methods never block. The owner calls Grant, Revoke, Quiet and Export under
// the shard's lock, and never calls Grant for a key with a change pending.
type Table struct {
	grantor    *Grantor
	shard      ident.Shard
	ownerLease func() clock.Instant

	holdings []*holding // by slot; nil where free
	free     []slot
	sets     holderSets
	tick     tick
	recalls  map[*Recall]struct{}
	recalled map[fsop.Key]*Recall // the latest open recall that found holders of the key
	stopped  bool
}

// holding is one term.
type holding struct {
	table   *Table
	session *session
	term    fsop.Term
	until   clock.Instant // the holder relies on its lease no longer than this
	began   tick
	slot    slot
}

// Grant leases keys to holder. It leaves out keys that keep changing or are being recalled, and all of them when there
// is no room. Any grant also renews the holder's lease on the shard.
func (t *Table) Grant(holder ident.Client, keys ...fsop.Key) fsop.Grant {
	if holder == 0 || len(keys) == 0 {
		return fsop.Grant{}
	}
	g := t.grantor
	now := g.clock.Now()
	g.mu.Lock()
	defer g.mu.Unlock()
	if t.stopped || !g.makeRoom(t, now) {
		return fsop.Grant{}
	}
	s := g.session(holder, now)
	if s == nil || s.left {
		return fsop.Grant{}
	}
	t.tick++
	h := s.holdings[t.shard]
	if h == nil {
		h = t.begin(s, t.freeSlot(), ident.Mint[fsop.Term](g.random), now)
	}
	grant := fsop.Grant{Term: h.term, For: h.renew(now), Keys: make([]fsop.Key, 0, len(keys))}
	if grant.For == 0 {
		return fsop.Grant{}
	}
	for _, key := range keys {
		if t.full() || g.heat.hot(key, now) {
			continue
		}
		if r := t.recalled[key]; r != nil && r.stage < purging && RuleNoGrantWhileRecalled.Kept() {
			continue
		}
		g.stats.Leases -= t.sets.weight
		t.sets.add(key, h.slot, t.tick)
		g.stats.Leases += t.sets.weight
		grant.Keys = append(grant.Keys, key)
	}
	return grant
}

// Revoke starts to recall keys for a change. It returns nil if there is nothing to wait for.
func (t *Table) Revoke(keys ...fsop.Key) *Recall {
	if !RuleRevoke.Kept() {
		return nil
	}
	g := t.grantor
	now := g.clock.Now()
	g.mu.Lock()
	defer g.mu.Unlock()
	if t.stopped {
		r := t.newRecall()
		r.fail()
		return r
	}
	r := t.recall(keys, now)
	for _, key := range keys {
		g.heat.changed(key, r != nil && t.recalled[key] == r, now)
	}
	return r
}

// Quiet reports whether no change has a recall open. Evictions do not count: a handoff carries their holders.
func (t *Table) Quiet() bool {
	t.grantor.mu.Lock()
	defer t.grantor.mu.Unlock()
	for r := range t.recalls {
		if r.evicts == 0 && RuleQuietHandoff.Kept() {
			return false
		}
	}
	return true
}

// Holders counts the terms, including those whose lease has run out.
func (t *Table) Holders() int {
	t.grantor.mu.Lock()
	defer t.grantor.mu.Unlock()
	return max(0, len(t.holdings)-len(t.free))
}

// Close ends grants and renewals, and fails open recalls. Holders' leases run out no later than the owner's.
func (t *Table) Close() {
	t.grantor.mu.Lock()
	defer t.grantor.mu.Unlock()
	t.shut()
}

func (t *Table) shut() {
	t.stop()
	for _, h := range t.holdings {
		if h != nil && h.session.holdings[t.shard] == h {
			delete(h.session.holdings, t.shard)
		}
	}
	t.holdings = nil
}

// stop ends all but renewals.
func (t *Table) stop() {
	if t.stopped {
		return
	}
	t.stopped = true
	for r := range t.recalls {
		r.fail()
	}
	t.grantor.stats.Leases -= t.sets.weight
	t.sets = holderSets{}
	delete(t.grantor.tables, t.shard)
}

func (t *Table) full() bool {
	g := t.grantor
	return g.stats.Leases+g.evicting >= g.maxLeases || t.sets.weight >= maxTableLeases
}

func (t *Table) evict(now clock.Instant) {
	g := t.grantor
	keys := t.sets.old(min(evictBatch, g.maxLeases/16+1))
	g.stats.Evictions += uint64(len(keys))
	if r := t.recall(keys, now); r != nil {
		r.evicts = len(keys)
		g.evicting += r.evicts
		r.purgeAsked = true
		r.advance()
	}
}

func (t *Table) freeSlot() slot {
	if last := len(t.free) - 1; last >= 0 {
		free := t.free[last]
		t.free = t.free[:last]
		return free
	}
	t.holdings = append(t.holdings, nil)
	return slot(len(t.holdings) - 1)
}

func (t *Table) begin(s *session, at slot, term fsop.Term, until clock.Instant) *holding {
	h := &holding{table: t, session: s, term: term, until: until, began: t.tick, slot: at}
	t.holdings[at] = h
	s.holdings[t.shard] = h
	return h
}

// renew extends the lease, and returns how long from now the holder may count on it.
func (h *holding) renew(now clock.Instant) time.Duration {
	until := now.Add(clock.LeaseTerm)
	if RuleWithinOwnerLease.Kept() {
		until = min(until, h.table.ownerLease())
	}
	// A holder that renews but does not confirm must not hold up a change for ever.
	for _, n := range h.session.notices {
		if n.holding == h {
			until = min(until, n.sent.Add(clock.LeaseTerm))
			break
		}
	}
	h.until = max(h.until, until)
	return max(until.Sub(now), 0)
}

func (h *holding) ended() bool { return h.table.holdings[h.slot] != h }

// end ends the term, which the holder must no longer be relying on, and so settles its revocations.
func (h *holding) end() {
	t := h.table
	t.holdings[h.slot] = nil
	t.free = append(t.free, h.slot)
	delete(h.session.holdings, t.shard)
	for _, n := range slices.Clone(h.session.notices) {
		if n.holding == h {
			n.settle(false)
		}
	}
}

// lapse ends the term of a holder that misses a revocation.
func (h *holding) lapse() {
	h.table.grantor.stats.Lapses++
	if RuleLapseEndsTerm.Kept() {
		h.end()
	}
}
