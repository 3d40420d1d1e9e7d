package lease

import (
	"cmp"
	"maps"
	"time"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// A table loses track of what a holder may have open in a takeover, and when it has no room. The holder is then untold:
// it may have any file open, until it has had time to name them all. Each node hears of each client, so a new owner knows
// who they are. A takeover loses track of all, which may be very many dead ones, so the table then keeps only its time.

// toldAllAfter is how long a holder takes to name every file that it has open, which is two of its rounds, with some slack.
const toldAllAfter = 45 * time.Second

type untold struct {
	since clock.Instant // when the table last lost track of the holder
	// by is zero, or a position by which the holder had fallen silent, unless it has been heard after noted.
	by    ident.Pos
	noted clock.Instant
}

// mostNamed is how many of the silent holders that a takeover has lost track of stand for them all.
const mostNamed = 8

// takeover is when the shard last got an owner that inherited no table.
type takeover struct {
	at      clock.Instant
	pos     ident.Pos // It was then the shard's newest, and is zero until Untold has been called.
	allTold bool      // Each holder from before has since named its files, or is no longer awaited.
}

// untoldFor describes a holder that has not told since the takeover. last is the shard's newest position, or zero if that is unknown.
func (o *takeover) untoldFor(h *counted, last ident.Pos, now clock.Instant) untold {
	if o.at.Sub(h.heard) >= silentAfter {
		last = o.pos
	}
	return untold{since: o.at, by: last, noted: now}
}

// nameUntold adds the few silent holders of the takeover that were heard last. Whatever file any other may have open, those may too.
// The census may be out of date, so only those count that stillSilent confirms. It needs t.mu.
func (t *Table) nameUntold(inherited, last ident.Pos, stillSilent func(ident.Client) bool) {
	over := &t.takeover
	if over.allTold {
		return
	}
	over.pos = cmp.Or(over.pos, inherited, 1)
	informed := t.grantor.Informed()
	all, room := t.grantor.takeCensus(), mostNamed
	over.allTold = informed && all.at >= over.at && all.leastTold >= over.at
	for i := 0; !over.allTold && room > 0 && i < len(all.holders); i++ {
		if h := &all.holders[i]; h.silent && h.told < over.at {
			if _, has := t.untold[h.holder]; !has {
				t.untold[h.holder] = over.untoldFor(h, last, all.at)
			}
			if stillSilent(h.holder) {
				room--
			}
		}
	}
}

// holder returns the session in a slot, with or without a term, or nil.
func (m *member) holder() *session {
	if m.session != nil {
		return m.session
	}
	return m.absent
}

// loseTrack needs t.mu.
func (t *Table) loseTrack(s *session) {
	if s != nil {
		u := t.untold[s.holder]
		u.since = t.grantor.clock.Now()
		t.untold[s.holder] = u
	}
}

// Untold returns silent holders that may have any file open, each with a position by which it had fallen silent. Any that it
// leaves out fell silent earlier.
// inherited was the shard's newest when the table was opened, and last is now.
func (t *Table) Untold(inherited, last ident.Pos) map[ident.Client]ident.Pos {
	now, holders := t.grantor.clock.Now(), map[ident.Client]ident.Pos{}
	t.mu.Lock()
	defer t.mu.Unlock()
	check := func(holder ident.Client) (returned bool) {
		s, u := t.grantor.knownSession(holder), t.untold[holder]
		if s == nil {
			delete(t.untold, holder)
			return false
		}
		s.mu.Lock()
		defer s.mu.Unlock()
		switch {
		case !s.awaited(now, fsop.KeepSilentFor), s.toldThrough() >= u.since:
			delete(t.untold, holder)
		case s.silent(now):
			if u.by == 0 { // it may have been silent all along, and only this node can have told it of later files
				u.by, u.noted = max(inherited, 1), max(0, t.opened.Add(-silentAfter))
			}
			if s.heardHere > u.noted {
				u.by, u.noted = last, now
			}
			t.untold[holder], holders[holder] = u, u.by
			return true
		}
		return false
	}
	t.nameUntold(inherited, last, check)
	for holder := range t.untold {
		check(holder)
	}
	return holders
}

// exportMissed returns the untold holders that the successor cannot work out, and the silent ones that it has not just been told of.
// It may have joined since those last polled, and must know of them if it takes another shard over. It needs t.mu.
func (t *Table) exportMissed(successor Successor) (missed []missedHolder, censusSerial uint64) {
	g, over := t.grantor, &t.takeover
	all, named := g.takeCensus(), maps.Clone(t.untold)
	for i := 0; !over.allTold && i < len(all.holders); i++ {
		// The successor goes by when it has last heard of a silent holder. That would clear one which has come and gone.
		h := &all.holders[i]
		unclear := !h.silent || h.heard.Sub(over.at) >= toldAllAfter/2 || !successor.KnowsTakeovers
		if _, has := named[h.holder]; !has && unclear && h.told < over.at {
			named[h.holder] = over.untoldFor(h, 0, all.at)
		}
	}
	now := g.clock.Now()
	add := func(holder ident.Client, u untold, isUntold bool) {
		s := g.knownSession(holder)
		if s == nil {
			return
		}
		s.mu.Lock()
		defer s.mu.Unlock()
		if s.heardHere > u.noted {
			u.by = 0
		}
		if s.awaited(now, fsop.KeepSilentFor) {
			missed = append(missed, missedHolder{holder, s.quiet(now), isUntold, u.by, s.rough})
		}
	}
	for holder, u := range named {
		add(holder, u, true)
	}
	for _, holder := range g.census.newlySilent(all, successor) {
		if _, has := named[holder]; !has {
			add(holder, untold{}, false)
		}
	}
	return missed, all.serial
}

// inheritMissed is for a table that is not in use yet.
func (t *Table) inheritMissed(missed []missedHolder) {
	g, news := t.grantor, false
	now := g.clock.Now()
	for _, m := range missed {
		if s := g.lockSession(m.Holder, now); s != nil {
			wasAwaited := s.awaited(now, fsop.KeepSilentFor) && !s.rough
			if news = s.inherit(m.Quiet, m.Rough, now) && !wasAwaited || news; m.Untold {
				t.untold[m.Holder] = untold{since: now, by: m.By, noted: now}
			}
			s.mu.Unlock()
		}
	}
	if news {
		g.census.outdate()
	}
}

// Awaited returns the holders that have not left, and for how long each has been silent, or zero.
func (g *Grantor) Awaited() map[ident.Client]time.Duration {
	awaited := map[ident.Client]time.Duration{}
	g.eachAwaited(func(s *session, now clock.Instant) {
		if awaited[s.holder] = 0; s.silent(now) {
			awaited[s.holder] = s.quiet(now)
		}
	})
	return awaited
}

// Expect takes in what Awaited gave on some node before this one started. A holder counts as silent until it is heard.
func (g *Grantor) Expect(awaited map[ident.Client]time.Duration) {
	now := g.clock.Now()
	for holder, quiet := range awaited {
		if s := g.lockSession(holder, now); s != nil {
			if !s.expected || s.guessed {
				s.inherit(max(quiet, silentAfter), true, now)
				s.presumed = quiet == 0
			}
			s.mu.Unlock()
		}
	}
	g.census.outdate()
	g.informed.Store(true)
}

// Informed reports whether Expect has been called. Until then Untold may leave holders out.
func (g *Grantor) Informed() bool { return g.informed.Load() }

// eachAwaited calls visit under each session's lock in turn.
func (g *Grantor) eachAwaited(visit func(*session, clock.Instant)) {
	now := g.clock.Now()
	g.mu.RLock()
	defer g.mu.RUnlock()
	for _, s := range g.sessions {
		if s.mu.Lock(); s.awaited(now, fsop.KeepSilentFor) {
			visit(s, now)
		}
		s.mu.Unlock()
	}
}

// awaited reports whether the holder is there, or has been missed for no longer than longest.
func (s *session) awaited(now clock.Instant, longest time.Duration) bool {
	return s.expected && !s.guessed && !s.left && s.quiet(now) <= longest
}
