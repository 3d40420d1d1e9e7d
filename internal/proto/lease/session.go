package lease

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// retellAfter is how soon a holder is told again to follow the same node. Holders follow for longer than this plus a
// lease term, so one notice serves a whole batch of handoffs.
const retellAfter = 15 * time.Second

// session is what a grantor knows of one holder.
type session struct {
	holder ident.Client

	mu sync.Mutex // guards all below. To begin or end a term takes its table's lock too.
	// terms are by Table.seat. They lie together, so a heartbeat reads few cache lines and the collector none.
	terms         []*[blockTerms]term
	held          int       // how many terms, and slots without one
	notices       []*notice // the open ones, in order of ID
	follow        []followNotice
	wake          chan struct{} // of the waiting poll, if any
	alarm         *time.Timer   // set while it runs; ends whichever poll is then waiting
	seen          clock.Instant
	renewed       clock.Instant // the last time that any lease was
	takesRepeats  bool
	contacts      contactIDs
	nextPollBy    clock.Instant // see polls
	contactPolled clock.Instant // when the holder last polled this node as its contact
	saidBehind    bool          // in that poll
	left          bool
	forgotten     bool // it is no longer among the grantor's sessions
	presence
	standing
}

const blockTerms = 16

// term is a session's side of one term.
type term struct {
	id    fsop.Term     // zero if there is none
	until clock.Instant // the holder relies on its lease no longer than this
	slot  slot
	// ending is set when the holder is suspended. The term is not renewed again.
	ending bool
}

type followNotice struct {
	id noticeID
	forward
}

func (g *Grantor) knownSession(holder ident.Client) *session {
	g.mu.RLock()
	defer g.mu.RUnlock()
	return g.sessions[holder]
}

// lockSession returns the holder's session, locked, or nil if it is new and there is no room.
func (g *Grantor) lockSession(holder ident.Client, now clock.Instant) *session {
	for {
		s := g.knownSession(holder)
		if s == nil {
			if s = g.newSession(holder, now); s == nil {
				return nil
			}
		}
		if s.mu.Lock(); !s.forgotten {
			s.seen = now
			return s
		}
		s.mu.Unlock()
	}
}

func (g *Grantor) newSession(holder ident.Client, now clock.Instant) *session {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.sessions[holder] == nil && len(g.sessions) < maxHolders {
		g.sessions[holder] = &session{holder: holder, seen: now}
	}
	return g.sessions[holder]
}

// term returns the holder's term in a table that has its seat, or nil.
func (s *session) term(t *Table) *term {
	if block := t.seat / blockTerms; block < len(s.terms) && s.terms[block] != nil {
		if held := &s.terms[block][t.seat%blockTerms]; held.id != 0 {
			return held
		}
	}
	return nil
}

func (s *session) add(t *Table, begun term) *term {
	block := t.seat / blockTerms
	for len(s.terms) <= block {
		s.terms = append(s.terms, nil)
	}
	if s.terms[block] == nil {
		s.terms[block] = new([blockTerms]term)
	}
	held := &s.terms[block][t.seat%blockTerms]
	*held = begun
	s.held++
	return held
}

func (s *session) drop(held *term) {
	*held = term{}
	s.held--
}

// renew extends a lease, and returns how long from now the holder may count on it.
func (s *session) renew(t *Table, held *term, now clock.Instant) time.Duration {
	until := now.Add(clock.LeaseTerm)
	if RuleWithinOwnerLease.Kept() {
		until = min(until, t.ownerLease())
	}
	// A holder that renews but does not confirm must not hold up a change for ever.
	for _, n := range s.notices {
		if n.table == t {
			until = min(until, n.sent.Add(clock.LeaseTerm))
		}
	}
	s.hear(now)
	if held.ending {
		until = min(until, held.until)
	}
	s.renewed, held.until = now, max(held.until, until)
	return max(until.Sub(now), 0)
}

// park ends the waiting poll, if any, and returns what the next one waits on, for pollWait at most.
func (s *session) park() <-chan struct{} {
	s.wakePoll()
	s.wake = make(chan struct{})
	if s.alarm == nil {
		s.alarm = time.AfterFunc(pollWait, s.endPoll)
	}
	return s.wake
}

// endPoll takes the lock.
func (s *session) endPoll() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.alarm != nil {
		s.alarm.Stop()
	}
	s.alarm = nil
	s.wakePoll()
}

func (s *session) wakePoll() {
	if s.wake != nil {
		close(s.wake)
		s.wake = nil
	}
}

// post numbers a notice and adds it to its session's, whose lock the caller holds.
func (g *Grantor) post(n *notice) {
	n.ID = noticeID(g.lastNotice.Add(1))
	if n.session.notices = append(n.session.notices, n); n.away == nil {
		n.session.wakePoll()
	}
}

func (s *session) unlist(n *notice) {
	i, _ := s.find(n.ID)
	s.notices = slices.Delete(s.notices, i, i+1)
}

// find returns the index of the notice, or of the next one.
func (s *session) find(id noticeID) (int, bool) {
	return slices.BinarySearchFunc(s.notices, id, func(n *notice, id noticeID) int { return cmp.Compare(n.ID, id) })
}

// numbered returns an open notice, or nil. The caller holds no lock.
func (s *session) numbered(id noticeID) *notice {
	s.mu.Lock()
	defer s.mu.Unlock()
	if i, open := s.find(id); open {
		return s.notices[i]
	}
	return nil
}

// confirm settles a notice, if it is still open. The caller holds no lock.
func (s *session) confirm(n *notice) {
	s.mu.Lock()
	if n.open {
		n.charge()
	}
	last := n.open && n.acknowledge()
	s.mu.Unlock()
	if last {
		n.tally.over()
	}
}

func (g *Grantor) tellToFollow(s *session, to *forward) {
	// Looking from the newest, a batch of handoffs mostly finds its notice at once.
	for _, f := range slices.Backward(s.follow) {
		if f.addr == to.addr && to.at.Sub(f.at) < retellAfter {
			return
		}
	}
	s.follow = slices.DeleteFunc(s.follow, func(f followNotice) bool { return to.at.Sub(f.at) >= retellAfter })
	s.follow = append(s.follow, followNotice{noticeID(g.lastNotice.Add(1)), *to})
	s.wakePoll()
}
