package lease

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// Every node must know which holders have fallen silent, and only a holder's contacts hear from it. So each node tells
// one, the registrar, whose contact it is, and gets back the sum of all such lists, unless it has that already.
//
// A list says only who is there. Whatever fails on its way makes holders seem silent, so that more is kept for them.
const (
	attendanceEvery = 4 * time.Second
	// attendanceLasts is how long the registrar counts a node's list, and sumLasts how long it uses one sum.
	attendanceLasts = attendanceEvery + attendanceTimeout
	sumLasts        = time.Second
	// presentFor is how long a holder is listed after its poll has arrived.
	presentFor = pollWait + 2*time.Second
	// attendanceLag is the longest that a holder in the sum can have been silent.
	attendanceLag = presentFor + attendanceLasts + sumLasts

	// The first node that answers in time is the registrar, and so many are tried.
	registrars        = 3
	attendanceTimeout = 2 * time.Second
)

// register is the registrar's state.
type register struct {
	mu       sync.Mutex
	lists    map[grantorID]datedAttendance
	sum      *attendance // never changed in place
	summedAt clock.Instant
}

type datedAttendance struct {
	*attendance
	at clock.Instant
}

// shareAttendance runs for as long as the grantor.
func (g *Grantor) shareAttendance(attending func(holders int)) {
	sum := &attendance{}
	for pause := time.Duration(uint64(g.id) % uint64(attendanceEvery)); clock.Sleep(g.closed, pause) == nil; {
		began, nodes := g.clock.Now(), g.nodes()
		for _, registrar := range nodes[:min(len(nodes), registrars)] {
			ctx, cancel := context.WithTimeout(g.closed, attendanceTimeout)
			sent := g.clock.Now()
			reply, _, err := attendanceMethod.Call(ctx, g.peers, registrar, g.ownAttendance(sum.Digest))
			if cancel(); err == nil {
				if reply.Digest != sum.Digest {
					sum = reply
				}
				if g.hearOf(sum, sent.Add(-attendanceLag)); attending != nil {
					attending(len(sum.Present) + len(sum.Behind))
				}
				break
			}
		}
		pause = attendanceEvery - g.clock.Now().Sub(began)
	}
}

func (g *Grantor) ownAttendance(has uint64) *attendance {
	own, now := &attendance{From: g.id, Digest: has}, g.clock.Now()
	g.mu.RLock()
	defer g.mu.RUnlock()
	for holder, s := range g.sessions {
		switch s.mu.Lock(); {
		case s.left: // Even one that had no contact may be in the bucket's list, from which a node that was down learns of it.
			own.Left = append(own.Left, holder)
		case s.contactPolled == 0, now.Sub(s.contactPolled) >= presentFor:
		case s.saidBehind:
			own.Behind = append(own.Behind, holder)
		default:
			own.Present = append(own.Present, holder)
		}
		s.mu.Unlock()
	}
	return own
}

// hearOf takes in a sum, whose holders have all polled since an instant.
func (g *Grantor) hearOf(sum *attendance, since clock.Instant) {
	now := g.clock.Now()
	for i, holder := range slices.Concat(sum.Present, sum.Behind) {
		if s := g.lockSession(holder, now); s != nil {
			heard := max(s.heard, since)
			s.hearPoll(now, i >= len(sum.Present))
			s.heard, s.polled = heard, heard
			s.mu.Unlock()
		}
	}
	for _, holder := range sum.Left {
		if s := g.knownSession(holder); s != nil {
			s.mu.Lock()
			s.expected = false
			s.mu.Unlock()
		}
	}
}

func (g *Grantor) serveAttendance(_ context.Context, _ creds.Identity, own *attendance, _ []byte) (*attendance, [][]byte, error) {
	r, now := &g.register, g.clock.Now()
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.lists[own.From] = (datedAttendance{own, now}); r.sum == nil || now.Sub(r.summedAt) >= sumLasts {
		maps.DeleteFunc(r.lists, func(_ grantorID, list datedAttendance) bool { return now.Sub(list.at) >= attendanceLasts })
		r.sum, r.summedAt = r.add(), now
	}
	if own.Digest == r.sum.Digest {
		return &attendance{Digest: own.Digest}, nil, nil
	}
	return r.sum, nil, nil
}

// add returns the sum of the lists. The caller holds mu.
func (r *register) add() *attendance {
	sum := &attendance{}
	for _, list := range r.lists {
		sum.Present, sum.Behind, sum.Left = append(sum.Present, list.Present...), append(sum.Behind, list.Behind...), append(sum.Left, list.Left...)
	}
	for _, holders := range []*[]ident.Client{&sum.Present, &sum.Behind, &sum.Left} {
		slices.Sort(*holders)
		*holders = slices.Compact(*holders)
		for _, holder := range *holders {
			sum.Digest = digestWith(sum.Digest, fsop.Term(holder))
		}
		sum.Digest = digestWith(sum.Digest, fsop.Term(len(*holders)))
	}
	return sum
}
