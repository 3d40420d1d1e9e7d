package lease

import (
	"context"
	"iter"
	"time"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// Opening a file takes no message, so a holder that has fallen silent may have any file open that it had a lease on.
// This file keeps track of that, so that an owner keeps such files and no others. Nothing here affects what is leased.

// silentAfter is three polls' time. A holder that comes back is given as long again to say what it has open.
const silentAfter = 3 * pollWait

// presence tells a holder that is cut off from one that is idle. A holder says when it stops
// polling. The session's lock guards it.
type presence struct {
	expected  bool // it has not said that it stops
	heard     clock.Instant
	heardHere clock.Instant // and not by way of another node
	backAt    clock.Instant // when its last silence ended, or zero
	// presumed is set while it counts as silent only because this node has just started.
	presumed bool
	// guessed is set while it counts as silent only because an owner has asked about it. It may have left long ago.
	guessed bool
	// A holder that is heard still counts as silent if its list of open files may not get through: if its last poll said that
	// it is behind with that, or if its polls do not get through either.
	behind bool
	polled clock.Instant
	// asked is set once an owner may ask about the holder. Its session then outlasts its terms.
	asked bool
	// rough is set while heard comes from the bucket's list, which may put it up to an hour late.
	rough bool
	// steady is since when the holder has been heard without a break, and told is toldThrough as of the last break.
	steady, told clock.Instant
}

// toldThrough returns an instant after which the holder has named all that it has open, or had nothing open at.
func (p *presence) toldThrough() clock.Instant {
	if p.heard.Sub(p.steady) >= toldAllAfter {
		return max(p.told, p.heard.Add(-toldAllAfter))
	}
	return p.told
}

func (p *presence) hear(now clock.Instant) {
	if !p.expected || p.guessed {
		p.told, p.steady = now, now
	}
	if !p.expected || p.presumed {
		p.polled, p.steady = now, now
	}
	if p.behind || now.Sub(p.polled) >= silentAfter {
		p.told = p.toldThrough()
		p.backAt, p.steady = now, now
	}
	p.expected, p.presumed, p.guessed, p.rough, p.heard, p.heardHere = true, false, false, false, now, now
}

func (p *presence) hearPoll(now clock.Instant, behind bool) {
	p.behind = behind
	p.hear(now)
	p.polled = now
}

// quiet returns for how long the holder has been missed, or zero if it is not expected.
func (p *presence) quiet(now clock.Instant) time.Duration {
	switch {
	case !p.expected:
		return 0
	case p.backAt != 0 && now.Sub(p.backAt) < silentAfter:
		return max(now.Sub(p.heard), silentAfter)
	}
	return max(now.Sub(p.heard), time.Nanosecond)
}

// inherit takes in another node's quiet, unless this one knows better, and reports whether it has. A rough quiet replaces
// nothing, and an exact one any that is rough. Each resize would otherwise make a dead holder younger.
func (p *presence) inherit(quiet time.Duration, rough bool, now clock.Instant) bool {
	unknown := !p.expected || p.guessed || p.rough && !p.presumed && !rough
	if quiet <= 0 || !unknown && (rough || quiet >= now.Sub(p.heard)) {
		return false
	}
	heard := now.Add(-quiet)
	if unknown {
		if p.told, p.steady = heard.Add(-toldAllAfter), heard; rough {
			p.told = longAgo
		}
	}
	p.expected, p.guessed, p.rough, p.heard, p.polled = true, false, rough, heard, heard
	return true
}

func (s *session) silent(now clock.Instant) bool { return !s.left && s.quiet(now) >= silentAfter }

func (g *Grantor) serveRest(_ context.Context, _ creds.Identity, req *leaveRequest, _ []byte) (*wire.Empty, [][]byte, error) {
	if s := g.knownSession(req.Holder); s != nil {
		s.mu.Lock()
		s.expected = s.expected && s.wake != nil // a later poll has overtaken this
		s.mu.Unlock()
	}
	return &wire.Empty{}, nil, nil
}

// rest tells the node that the holder's polls end because it needs nothing there, unless contacts vouch for the holder.
func (l *link) rest() {
	h := l.holder
	ctx, cancel := context.WithTimeout(h.life, clock.LeaseTerm)
	defer cancel()
	h.mu.Lock()
	vouchedFor := len(h.contacts.chosen) > 0
	h.mu.Unlock()
	if !vouchedFor && h.Routes.Has(l.addr) {
		_, _, _ = restMethod.Call(ctx, h.Client, l.addr, &leaveRequest{Holder: h.ID}) // or some removed files are kept longer
	}
}

// Silent reports whether a holder may be cut off. One that this node has never heard of may be.
func (g *Grantor) Silent(holder ident.Client) bool {
	now, known := g.clock.Now(), g.knownSession(holder) != nil
	s := g.lockSession(holder, now)
	if s == nil {
		return true
	}
	defer s.mu.Unlock()
	if s.asked = true; !known {
		s.inherit(silentAfter, true, now)
		s.guessed = true
	}
	return s.silent(now)
}

// Missed returns for how long a holder has not been heard, or zero if this node does not expect to hear it.
func (g *Grantor) Missed(holder ident.Client) time.Duration {
	s := g.knownSession(holder)
	if s == nil {
		return 0
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.expected || s.guessed || s.presumed {
		return 0
	}
	return g.clock.Now().Sub(s.heard)
}

// NoteOpen records that a holder may have files open.
func (t *Table) NoteOpen(holder ident.Client, files []ident.Ino) {
	if holder == 0 || len(files) == 0 {
		return
	}
	now := t.grantor.clock.Now()
	t.grantor.makeRoom(t, now)
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.stopped {
		return
	}
	s := t.grantor.lockSession(holder, now)
	if s == nil {
		return
	}
	defer s.mu.Unlock()
	s.hear(now)
	s.asked = true
	t.tick++
	var at slot
	if held := s.term(t); held != nil {
		at = held.slot
	} else {
		at = t.slotFor(s)
		t.keepSlot(s, at)
	}
	for _, ino := range files {
		t.mayHaveOpen(at, ino)
	}
}

// NoteUser records that a holder has learnt the shard's position without a lease, and so may send a change.
func (t *Table) NoteUser(holder ident.Client) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.stopped {
		return
	}
	if s := t.grantor.lockSession(holder, t.grantor.clock.Now()); s != nil {
		defer s.mu.Unlock()
		if t.tick++; s.term(t) == nil {
			t.keepSlot(s, t.slotFor(s))
		}
	}
}

// GrantOrNote is Grant for a reply that tells the shard's position whether or not anything is leased.
func (t *Table) GrantOrNote(holder ident.Client, keys ...fsop.Key) fsop.Grant {
	grant := t.Grant(holder, keys...)
	if grant.Term == 0 {
		t.NoteUser(holder)
	}
	return grant
}

// NoteHolders records who holds a file's attributes, before a change revokes them.
func (t *Table) NoteHolders(file ident.Ino) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for at := range t.users(fsop.AttrKey(file)) {
		t.mayHaveOpen(at, file)
	}
}

// SilentUsers returns the silent holders that may have a file open. The same one may come twice.
func (t *Table) SilentUsers(file ident.Ino) (holders []ident.Client) {
	now := t.grantor.clock.Now()
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, key := range []fsop.Key{fsop.OpenKey(file), fsop.SizeKey(file), fsop.DataKey(file), fsop.AttrKey(file)} {
		for _, s := range t.users(key) {
			if s.mu.Lock(); s.silent(now) {
				holders = append(holders, s.holder)
			}
			s.mu.Unlock()
		}
	}
	return holders
}

// users yields those who were given a key, whether or not their terms have ended since.
func (t *Table) users(key fsop.Key) iter.Seq2[slot, *session] {
	return func(yield func(slot, *session) bool) {
		set := t.sets.peek(key)
		for at := range set.all() {
			if int(at) >= len(t.members) || t.members[at].since > set.granted {
				continue
			}
			if s := t.members[at].holder(); s != nil && !yield(at, s) {
				return
			}
		}
	}
}

func (t *Table) hasUser(key fsop.Key) bool {
	for range t.users(key) {
		return true
	}
	return false
}

func (t *Table) mayHaveOpen(at slot, file ident.Ino) {
	switch {
	case t.stopped:
	case t.full():
		t.loseTrack(t.members[at].holder())
	default:
		t.sets.add(fsop.OpenKey(file), at, t.tick)
		t.reweigh()
	}
}

// missed records that a holder has not heard of the revocation of some keys.
func (t *Table) missed(at slot, keys ...fsop.Key) {
	for _, key := range keys {
		if key.LetsOpen() {
			t.mayHaveOpen(at, key.Ino)
		}
	}
}

// keepSlot gives a slot to a holder that has no term. It and giveUpSlot need the locks of the table and the session.
func (t *Table) keepSlot(s *session, at slot) {
	t.members[at] = member{absent: s, since: t.members[at].since}
	t.absent[s] = at
	s.held++
}

// giveUpSlot undoes keepSlot, and leaves the slot to the caller.
func (t *Table) giveUpSlot(s *session) slot {
	at := t.absent[s]
	t.members[at].absent = nil
	delete(t.absent, s)
	s.held--
	return at
}

// sweepAbsent frees the slots of holders that have stopped, and of those that have been silent for longer than longest.
func (t *Table) sweepAbsent(now clock.Instant, longest time.Duration) {
	for _, m := range t.members {
		if s := m.absent; s != nil {
			s.mu.Lock()
			if s.left || !s.expected || s.quiet(now) > longest {
				t.freeSlot(t.giveUpSlot(s))
			}
			s.mu.Unlock()
		}
	}
}
