package lease

import (
	"context"
	"slices"
	"time"

	"github.com/shoal-fs/shoal/internal/clock"
	"github.com/shoal-fs/shoal/internal/fsop"
	"github.com/shoal-fs/shoal/internal/wire"
)

// stage is how far a recall has come.
type stage uint8

const (
	revoking stage = iota
	revoked
	purging
	finished
)

// Recall is the revocation of some keys from all their holders. It is open until its Purge has run its course.
// The methods of a nil Recall return at once.
type Recall struct {
	table   *Table
	earlier []*Recall     // open recalls of the same keys, whose holders may still be using them
	revoked chan struct{} // closed on reaching that stage
	done    chan struct{} // closed on finishing
	err     error

	stage      stage
	keys       []fsop.Key // those that had holders
	notices    []*notice  // of the running round
	unsettled  int
	pages      []*notice // of the first round, whose holders may hold pages
	purgeAsked bool
	evicts     int // keys, if it is an eviction
	timer      *time.Timer
}

// notice is one round of a recall at one holder.
type notice struct {
	revocation
	recall  *Recall
	holding *holding
	sent    clock.Instant
	settled bool
}

// Wait returns once each holder has confirmed or lapsed. It fails with wire.NotOwner if the table stops first.
func (r *Recall) Wait(ctx context.Context) error {
	if r == nil {
		return nil
	}
	for _, earlier := range r.earlier {
		if err := earlier.await(ctx, earlier.revoked); err != nil {
			return err
		}
	}
	return r.await(ctx, r.revoked)
}

// Purge runs the second round, at holders that said they may hold pages, and closes the recall. Call it once the change
// is visible or given up, even if Wait failed. The round goes on if ctx ends.
func (r *Recall) Purge(ctx context.Context) error {
	if r == nil {
		return nil
	}
	r.table.grantor.mu.Lock()
	r.purgeAsked = true
	r.advance()
	r.table.grantor.mu.Unlock()
	return r.await(ctx, r.done)
}

func (r *Recall) await(ctx context.Context, reached chan struct{}) error {
	select {
	case <-reached:
	case <-ctx.Done():
		return context.Cause(ctx)
	}
	r.table.grantor.mu.Lock()
	defer r.table.grantor.mu.Unlock()
	return r.err
}

func (t *Table) newRecall() *Recall {
	r := &Recall{table: t, revoked: make(chan struct{}), done: make(chan struct{})}
	t.recalls[r] = struct{}{}
	return r
}

// recall sends the first round, and returns nil if nobody is to be waited for.
func (t *Table) recall(keys []fsop.Key, now clock.Instant) *Recall {
	g := t.grantor
	var r *Recall
	opened := func() *Recall {
		if r == nil {
			r = t.newRecall()
		}
		return r
	}
	g.stats.Leases -= t.sets.weight
	for _, key := range keys {
		if earlier := t.recalled[key]; earlier != nil && earlier != r && !slices.Contains(opened().earlier, earlier) {
			r.earlier = append(r.earlier, earlier)
		}
		set, held := t.sets.take(key)
		if !held {
			continue
		}
		var justKey []fsop.Key // shared by the notices
		for at := range set.all() {
			if int(at) >= len(t.holdings) {
				continue
			}
			switch h := t.holdings[at]; {
			case h == nil || h.began > set.granted:
			case h.until <= now:
				h.lapse()
			default:
				if justKey == nil {
					justKey = []fsop.Key{key}
					t.recalled[key] = opened()
					r.keys = append(r.keys, key)
				}
				r.notify(h, justKey, now)
				g.stats.Revocations++
			}
		}
	}
	g.stats.Leases += t.sets.weight
	if r != nil {
		r.watch(now)
	}
	return r
}

// notify adds keys to the holder's notice of the round that is being sent.
func (r *Recall) notify(h *holding, keys []fsop.Key, now clock.Instant) {
	s, g := h.session, r.table.grantor
	if last := len(s.notices) - 1; last >= 0 && s.notices[last].recall == r {
		s.notices[last].Keys = append(s.notices[last].Keys, keys...)
		return
	}
	g.lastNotice++
	n := &notice{
		revocation: revocation{ID: g.lastNotice, Purge: r.stage == purging, Keys: slices.Clip(keys)},
		recall:     r, holding: h, sent: now,
	}
	s.notices = append(s.notices, n)
	r.notices = append(r.notices, n)
	r.unsettled++
	s.wakePoll()
}

// watch moves on if the round is over, and otherwise sets a timer for the first lease that will run out.
func (r *Recall) watch(now clock.Instant) {
	if r.unsettled == 0 {
		r.advance()
		return
	}
	next := now.Add(clock.LeaseTerm)
	for _, n := range r.notices {
		if !n.settled {
			next = min(next, n.holding.until)
		}
	}
	r.stopTimer()
	r.timer = time.AfterFunc(max(next.Sub(now), time.Millisecond), r.expire)
}

func (r *Recall) stopTimer() {
	if r.timer != nil {
		r.timer.Stop()
	}
}

// expire lapses the holders whose leases have run out with the round unconfirmed.
func (r *Recall) expire() {
	g := r.table.grantor
	g.mu.Lock()
	defer g.mu.Unlock()
	now := g.clock.Now()
	for _, n := range r.notices {
		if h := n.holding; !n.settled && h.until <= now {
			g.log.Info("a client did not confirm a revocation in time", "client", h.session.holder, "shard", r.table.shard)
			h.lapse()
			n.settle(false)
		}
	}
	r.watch(now)
}

// settle records that the holder has confirmed, or that its term has ended.
func (n *notice) settle(pages bool) {
	if n.settled {
		return
	}
	n.withdraw()
	r := n.recall
	if pages && !n.Purge {
		r.pages = append(r.pages, n)
	}
	r.advance()
}

func (n *notice) withdraw() {
	n.settled = true
	n.recall.unsettled--
	s := n.holding.session
	i, _ := s.find(n.ID)
	s.notices = slices.Delete(s.notices, i, i+1)
}

// advance takes the recall through as many stages as it can.
func (r *Recall) advance() {
	if r.unsettled > 0 {
		return
	}
	if r.stage == revoking {
		r.stage = revoked
		r.stopTimer()
		close(r.revoked)
	}
	if r.stage == revoked && r.purgeAsked {
		r.stage = purging
		r.sendPurges()
	} else if r.stage == purging {
		r.finish()
	}
}

func (r *Recall) sendPurges() {
	now := r.table.grantor.clock.Now()
	r.notices = nil
	// An earlier recall's holders have no lease now, but may have filled pages since its purge.
	for _, source := range append(slices.Clip(r.earlier), r) {
		for _, n := range source.pages {
			if !n.holding.ended() {
				r.notify(n.holding, n.Keys, now)
			}
		}
	}
	r.watch(now)
}

func (r *Recall) fail() {
	r.err = wire.Errorf(wire.NotOwner, "shard %d has stopped giving leases here", r.table.shard)
	for _, n := range r.notices {
		if !n.settled {
			n.withdraw()
		}
	}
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
		if t.recalled[key] == r {
			delete(t.recalled, key)
		}
	}
	delete(t.recalls, r)
	t.grantor.evicting -= r.evicts
	close(r.done)
}
