package lease

import (
	"context"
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
}

func (p *presence) hear(now clock.Instant) {
	if !p.expected || p.presumed {
		p.polled = now
	}
	if p.behind || now.Sub(p.polled) >= silentAfter {
		p.backAt = now
	}
	p.expected, p.presumed, p.guessed, p.heard, p.heardHere = true, false, false, now, now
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

// inherit takes in another node's quiet, unless this one knows better.
func (p *presence) inherit(quiet time.Duration, now clock.Instant) {
	if quiet > 0 && (!p.expected || p.guessed || quiet < now.Sub(p.heard)) {
		p.expected, p.guessed, p.heard, p.polled = true, false, now.Add(-quiet), now.Add(-quiet)
	}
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
		s.inherit(silentAfter, now)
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

// NoteHolders records who holds a file's attributes, before a change revokes them.
func (t *Table) NoteHolders(file ident.Ino) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.eachUser(fsop.AttrKey(file), func(at slot, _ *session) { t.mayHaveOpen(at, file) })
}

// SilentUsers returns the silent holders that may have a file open. The same one may come twice.
func (t *Table) SilentUsers(file ident.Ino) (holders []ident.Client) {
	now := t.grantor.clock.Now()
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, key := range []fsop.Key{fsop.OpenKey(file), fsop.SizeKey(file), fsop.DataKey(file), fsop.AttrKey(file)} {
		t.eachUser(key, func(_ slot, s *session) {
			s.mu.Lock()
			defer s.mu.Unlock()
			if s.silent(now) {
				holders = append(holders, s.holder)
			}
		})
	}
	return holders
}

// eachUser visits those who were given a key, whether or not their terms have ended since.
func (t *Table) eachUser(key fsop.Key, visit func(slot, *session)) {
	set := t.sets.peek(key)
	for at := range set.all() {
		if int(at) >= len(t.members) || t.members[at].since > set.granted {
			continue
		}
		if s := t.members[at].holder(); s != nil {
			visit(at, s)
		}
	}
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
				t.free = append(t.free, t.giveUpSlot(s))
			}
			s.mu.Unlock()
		}
	}
}
