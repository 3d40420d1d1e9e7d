package lease

import (
	"time"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// A table loses track of what a holder may have open in a takeover, and when it has no room. The holder is then untold:
// it may have any file open, until it has had time to name them all. Each node hears of each client, so a new owner knows
// who they are.

// toldAllAfter is how long a holder takes to name every file that it has open, which is two of its rounds, with some slack.
const toldAllAfter = 45 * time.Second

type untold struct {
	since clock.Instant // when the table last lost track of the holder
	// by is zero, or a position by which the holder had fallen silent, unless it has been heard after noted.
	by    ident.Pos
	noted clock.Instant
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

// Untold returns the silent holders that may have any file open, each with a position by which it had fallen silent.
// inherited was the shard's newest when the table was opened, and last is now.
func (t *Table) Untold(inherited, last ident.Pos) map[ident.Client]ident.Pos {
	now, holders := t.grantor.clock.Now(), map[ident.Client]ident.Pos{}
	t.mu.Lock()
	defer t.mu.Unlock()
	for holder, u := range t.untold {
		s := t.grantor.knownSession(holder)
		if s == nil {
			delete(t.untold, holder)
			continue
		}
		s.mu.Lock()
		switch {
		case !s.awaited(now, fsop.KeepSilentFor), s.heard.Sub(max(u.since, s.backAt)) >= toldAllAfter:
			delete(t.untold, holder)
		case s.silent(now):
			if u.by == 0 { // it may have been silent all along, and only this node can have told it of later files
				u.by, u.noted = max(inherited, 1), max(0, t.opened.Add(-silentAfter))
			}
			if s.heardHere > u.noted {
				u.by, u.noted = last, now
			}
			t.untold[holder], holders[holder] = u, u.by
		}
		s.mu.Unlock()
	}
	return holders
}

// exportMissed returns the untold holders, and the silent ones. The successor may have joined since those last polled,
// and must know of them if it takes another shard over. It needs t.mu.
func (t *Table) exportMissed() (missed []missedHolder) {
	t.grantor.eachAwaited(func(s *session, now clock.Instant) {
		u, isUntold := t.untold[s.holder]
		if s.heardHere > u.noted {
			u.by = 0
		}
		if isUntold || s.silent(now) {
			missed = append(missed, missedHolder{s.holder, s.quiet(now), isUntold, u.by})
		}
	})
	return missed
}

// inheritMissed is for a table that is not in use yet.
func (t *Table) inheritMissed(missed []missedHolder) {
	now := t.grantor.clock.Now()
	for _, m := range missed {
		if s := t.grantor.lockSession(m.Holder, now); s != nil {
			if s.inherit(m.Quiet, now); m.Untold {
				t.untold[m.Holder] = untold{since: now, by: m.By, noted: now}
			}
			s.mu.Unlock()
		}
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
	var unheard []*session
	for holder, quiet := range awaited {
		if s := g.lockSession(holder, now); s != nil {
			if !s.expected || s.guessed {
				s.inherit(max(quiet, silentAfter), now)
				s.presumed = quiet == 0
				unheard = append(unheard, s)
			}
			s.mu.Unlock()
		}
	}
	for _, t := range g.tables() {
		t.mu.Lock()
		for _, s := range unheard {
			t.loseTrack(s)
		}
		t.mu.Unlock()
	}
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
