package shard

import (
	"slices"
	"syscall"
	"time"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/rule"
	"github.com/shoal-fs/shoal/internal/server/namespace"
	"github.com/shoal-fs/shoal/internal/server/shard/commit"
)

// RuleSpareNumber keeps a kernel from having two files under one number.
var RuleSpareNumber = rule.Declare("a file that is announced before its commit takes the number of a committed record")

const (
	mostSpares = 256
	// spareNumberLife keeps Ino.Born close to the truth, since a file's age is judged by it.
	spareNumberLife = time.Second
)

// spareNumbers has the inode numbers of recent records that made no inode of their own number.
//
// An inode is usually numbered by its record's position, and a later owner gives the position of a lost record to another.
// A committed position is never given again, and only the owner that logged it knows it for spare. So a file with such a number
// can be announced before its commit: whatever becomes of its record, no other inode gets that number.
//
// The owner's mu guards it.
type spareNumbers struct {
	wantedUntil clock.Instant
	spares      []spareNumber // They are in order of position.
}

type spareNumber struct {
	ino    ident.Ino
	logged clock.Instant
}

// next returns the number for a file that is to be announced, or zero if there is none. It stays spare until note.
func (s *spareNumbers) next(committed ident.Pos, now clock.Instant) ident.Ino {
	s.wantedUntil = now.Add(spareNumberLife)
	for len(s.spares) > 0 && now.Sub(s.spares[0].logged) > spareNumberLife {
		s.spares = s.spares[1:]
	}
	if len(s.spares) == 0 || s.spares[0].ino.Born() > committed {
		return 0
	}
	return s.spares[0].ino
}

// note takes in a record that is entering the log, with its own number and that of the inode which it makes, if any. It must be
// given each record that was built after a call of next, and no intent.
func (s *spareNumbers) note(own, born ident.Ino, now clock.Instant) {
	if born != 0 {
		s.spares = slices.DeleteFunc(s.spares, func(spare spareNumber) bool { return spare.ino == born })
	}
	if now >= s.wantedUntil {
		s.spares = nil
	} else if born != own {
		s.spares = append(s.spares[max(0, len(s.spares)+1-mostSpares):], spareNumber{own, now})
	}
}

// numberFor returns a spare number for a file that its maker wants announced, or zero. The caller holds o.mu.
func numberFor(o *owner, req *namespace.Request) ident.Ino {
	switch c := req.Create; {
	case c == nil || !c.Announce || c.Mode&syscall.S_IFMT != syscall.S_IFREG || c.Whole != nil || req.Ticket.Retry || req.Home != o.id:
		return 0
	case !RuleSpareNumber.Kept():
		return ident.NewIno(o.id, o.commits.Last()+1)
	}
	return o.spares.next(o.log.Committed(), o.host.Clock.Now())
}

// noteNumbers is part of a commit.Proposal's Answer.
func noteNumbers(o *owner, r *commit.Record, t *namespace.Txn) {
	o.spares.note(ident.NewIno(o.id, r.Pos()), t.Born(), o.host.Clock.Now())
}
