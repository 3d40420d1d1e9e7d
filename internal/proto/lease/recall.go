package lease

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// stage is how far a recall has come.
type stage uint8

const (
	revoking stage = iota
	revoked
	finished
)

// Recall is the revocation of some keys from all their holders. It is open until it has been closed.
// The methods of a nil Recall return at once.
type Recall struct {
	table   *Table
	number  uint64        // It is the key in the table's recalls.
	earlier []*Recall     // open recalls of the same keys, whose holders may still be using them
	revoked chan struct{} // closed on reaching that stage
	err     error
	tally

	stage   stage
	keys    []fsop.Key // those that had holders
	notices []notice
	closing bool
	evicts  int64 // keys, if it is an eviction
	timer   *time.Timer
}

// tally counts a round's open notices, without a lock of its own.
type tally struct {
	unsettled atomic.Int64
	over      func() // called, with no lock held, after a confirmation that leaves none
}

// notice is a recall at one holder.
type notice struct {
	revocation        // the session's lock guards its ID
	table      *Table // nil if it is carried for another node
	tally      *tally
	session    *session
	slot       slot
	sent       clock.Instant
	// The session's lock guards these. An open notice is among the session's, and its term has not ended.
	// Polls pass over one that is away with a forwarder.
	open          bool
	away          *trip
	contactsTried int
}

// Wait returns once each holder has confirmed or lapsed. It fails with wire.NotOwner if the table stops first.
func (r *Recall) Wait(ctx context.Context) error {
	if r == nil {
		return nil
	}
	for _, earlier := range r.earlier {
		if err := earlier.await(ctx); err != nil {
			return err
		}
	}
	return r.await(ctx)
}

// Close ends the recall, once its holders have confirmed or lapsed. Call it when the change is visible or given up, even
// if Wait failed. It fails as Wait does, and never blocks.
func (r *Recall) Close() error {
	if r == nil {
		return nil
	}
	r.table.mu.Lock()
	defer r.table.mu.Unlock()
	r.closing = true
	r.advance()
	return r.err
}

func (r *Recall) await(ctx context.Context) error {
	select {
	case <-r.revoked:
	case <-ctx.Done():
		return context.Cause(ctx)
	}
	r.table.mu.Lock()
	defer r.table.mu.Unlock()
	return r.err
}

func (t *Table) newRecall() *Recall {
	t.lastRecall++
	r := &Recall{table: t, number: t.lastRecall, revoked: make(chan struct{})}
	r.over = func() {
		t.mu.Lock()
		defer t.mu.Unlock()
		r.advance()
	}
	t.recalls[r.number] = r
	return r
}

func (t *Table) failedRecall() *Recall {
	r := t.newRecall()
	r.fail()
	return r
}

// recall sends notices to all but the maker of the change, and returns nil if nobody is to be waited for.
func (t *Table) recall(keys []fsop.Key, maker *Maker, now clock.Instant) *Recall {
	var earlier []*Recall
	var held []fsop.Key
	var round []notice
	for _, key := range keys {
		if open := t.recalled[key]; open != nil && !slices.Contains(earlier, open) {
			earlier = append(earlier, open)
			for _, before := range open.earlier { // a KindSize is leased again before its recall has ended
				if key.Kind == fsop.KindSize && before.stage == revoking {
					earlier = append(earlier, before)
				}
			}
		}
		set := t.sets.take(key)
		if key.Kind == fsop.KindOpen {
			continue
		}
		round = slices.Grow(round, max(0, set.count()-len(round)))
		var justKey []fsop.Key // shared by the notices
		for at := range set.all() {
			if s := t.holderAt(at, set.granted); s != nil {
				if s.holder == maker.of(key) {
					if t.sets.add(key, at, t.tick); !slices.Contains(maker.Spared, key) {
						maker.Spared = append(maker.Spared, key)
					}
					continue
				}
				if justKey == nil {
					justKey, held = []fsop.Key{key}, append(held, key)
				}
				round = t.draft(round, at, justKey)
			} else if int(at) < len(t.members) && t.members[at].absent != nil && t.members[at].since <= set.granted {
				t.missed(at, key)
			}
		}
	}
	t.reweigh()
	if len(round)+len(earlier) == 0 {
		return nil
	}
	r := t.newRecall()
	r.earlier = earlier
	if r.send(round, now) > 0 {
		r.keys = held
		for _, key := range held {
			t.recalled[key] = r
		}
	} else if len(earlier) == 0 {
		r.finish()
		return nil
	}
	return r
}

// draft adds keys to the holder's notice in a round that has yet to be sent.
func (t *Table) draft(round []notice, at slot, keys []fsop.Key) []notice {
	m := &t.members[at]
	if m.draft > 0 {
		round[m.draft-1].Keys = append(round[m.draft-1].Keys, keys...)
		return round
	}
	m.draft = int32(len(round) + 1)
	return append(round, notice{revocation: revocation{Keys: slices.Clip(keys)}, session: m.session, slot: at})
}

// send starts a round, and returns how many holders it waits for. Those whose leases have run out lapse instead.
func (r *Recall) send(round []notice, now clock.Instant) (sent int) {
	t, g := r.table, r.table.grantor
	r.notices = round
	next, keys := now.Add(clock.LeaseTerm), 0
	trips := g.planTrips(len(round))
	for i := range round {
		n, s := &round[i], round[i].session
		t.members[n.slot].draft = 0
		n.table, n.tally, n.sent = t, &r.tally, now
		s.mu.Lock()
		if until := s.term(t).until; until > now {
			n.open, n.away = true, trips.assign(n, now)
			r.unsettled.Add(1)
			g.post(n)
			next, sent, keys = min(next, until), sent+1, keys+len(n.Keys)
		} else {
			if s.expected {
				t.missed(n.slot, n.Keys...)
			}
			t.lapse(s)
		}
		s.mu.Unlock()
	}
	trips.dispatch()
	g.revocations.Add(uint64(keys))
	r.expireAt(next, now.Add(clock.LeaseTerm), now)
	if r.advance(); sent < len(round) {
		t.advanceRecalls()
	}
	return sent
}

// expireAt sets the timer for the first lease that will run out. Those that end within a millisecond share it, but none
// waits beyond the last.
func (r *Recall) expireAt(next, last, now clock.Instant) {
	if r.stopTimer(); r.unsettled.Load() > 0 {
		r.timer = time.AfterFunc(max(next.Sub(now), min(time.Millisecond, last.Sub(now))), r.expire)
	}
}

func (r *Recall) stopTimer() {
	if r.timer != nil {
		r.timer.Stop()
	}
}

// expire lapses the holders whose leases have run out with the round unconfirmed.
func (r *Recall) expire() {
	t, g := r.table, r.table.grantor
	t.mu.Lock()
	defer t.mu.Unlock()
	now := g.clock.Now()
	next, last := now.Add(clock.LeaseTerm), now
	r.eachOpen(func(n *notice) {
		if until := n.session.term(t).until; until > now {
			next, last = min(next, until), max(last, until)
			return
		}
		g.log.Info("a client did not confirm a revocation in time", "client", n.session.holder, "shard", t.shard)
		t.missed(n.slot, n.Keys...)
		n.charge()
		n.acknowledge()
		t.lapse(n.session)
	})
	r.expireAt(next, last, now)
	t.advanceRecalls()
}

// eachOpen calls visit for each unsettled notice, under its session's lock.
func (r *Recall) eachOpen(visit func(*notice)) {
	for i := range r.notices {
		n := &r.notices[i]
		n.session.mu.Lock()
		if n.open {
			visit(n)
		}
		n.session.mu.Unlock()
	}
}

// acknowledge records that the holder has confirmed an open notice, or that its term has ended. The caller holds the
// session's lock.
func (n *notice) acknowledge() (last bool) {
	n.session.unlist(n)
	n.open = false
	return n.tally.unsettled.Add(-1) == 0
}

// advance takes the recall through as many stages as it can.
func (r *Recall) advance() {
	if r.unsettled.Load() > 0 {
		return
	}
	if r.stage == revoking {
		r.stage = revoked
		r.stopTimer()
		close(r.revoked)
	}
	if r.stage == revoked && r.closing {
		r.finish()
	}
}

func (r *Recall) fail() {
	r.err = wire.Errorf(wire.NotOwner, "shard %d has stopped giving leases here", r.table.shard)
	r.eachOpen(func(n *notice) { n.acknowledge() })
	if r.stage == revoking {
		close(r.revoked)
	}
	r.finish()
}

func (r *Recall) finish() {
	t := r.table
	r.stage, r.notices = finished, nil
	r.stopTimer()
	for _, key := range r.keys {
		if t.recalled[key] != r {
			continue
		}
		delete(t.recalled, key)
		for _, earlier := range slices.Backward(r.earlier) { // an eviction does not wait for them
			if earlier.stage == revoking && slices.Contains(earlier.keys, key) {
				t.recalled[key] = earlier
			}
		}
	}
	delete(t.recalls, r.number)
	t.grantor.evicting.Add(-r.evicts)
}
