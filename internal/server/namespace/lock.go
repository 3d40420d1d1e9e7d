package namespace

import (
	"cmp"
	"iter"
	"math"
	"slices"
	"syscall"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/rule"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// The safety rules of file locks.
var (
	RuleLocksExclude = rule.Declare("a lock is refused while another owner's conflicts with it")
	RuleFence        = rule.Declare("a change under a lock that was broken is refused")
)

// Silence reports whether a client has been silent about an inode for so long that it relies on nothing there.
type Silence func(ident.Client) bool

func (v View) locks(ino ident.Ino) ([]fsop.Lock, error) {
	held, _, err := get[locks](v.Map, locksKey(ino))
	return held.All, err
}

// LocksOf returns a client's locks on an inode. They all have the same Since.
func (v View) LocksOf(ino ident.Ino, client ident.Client) ([]fsop.Lock, error) {
	held, err := v.locks(ino)
	return slices.DeleteFunc(held, func(l fsop.Lock) bool { return l.Client != client }), err
}

// since returns zero if the client has none of the locks.
func since(held []fsop.Lock, client ident.Client) ident.Pos {
	if i := slices.IndexFunc(held, func(l fsop.Lock) bool { return l.Client == client }); i >= 0 {
		return held[i].Since
	}
	return 0
}

func (t *Txn) checkFence(req *Request) error {
	if req.Fence == 0 || !RuleFence.Kept() {
		return nil
	}
	held, err := t.locks(req.Subject())
	if err == nil && since(held, req.Ticket.Client) != req.Fence {
		return fsop.Fenced
	}
	return err
}

// TestLock returns the lowest lock that keeps want from being taken, or one of type fsop.Unlocked. If only silent clients' locks
// do, it breaks them.
func (t *Txn) TestLock(ino ident.Ino, want fsop.Lock, silent Silence) (fsop.Lock, error) {
	held, err := t.locks(ino)
	if err != nil {
		return fsop.Lock{}, err
	}
	want = ranged(want)
	var rivals []ident.Client
	for _, l := range slices.SortedStableFunc(slices.Values(held), func(a, b fsop.Lock) int { return cmp.Compare(a.First, b.First) }) {
		switch {
		case !conflicts(l, want):
		case l.Client == want.Client || !silent(l.Client):
			return l, nil
		default:
			rivals = append(rivals, l.Client)
		}
	}
	return fsop.Lock{}, t.breakLocks(ino, held, func(c ident.Client) bool { return slices.Contains(rivals, c) })
}

// Yields returns one of the locks ahead that conflicts with want and could be had now, or one of type fsop.Unlocked.
// To yield to a waiter that cannot go on either could make a deadlock.
func (v View) Yields(ino ident.Ino, want fsop.Lock, ahead iter.Seq[fsop.Lock]) (fsop.Lock, error) {
	if ahead == nil {
		return fsop.Lock{}, nil
	}
	held, err := v.locks(ino)
	for first := range ahead {
		first = ranged(first)
		if conflicts(first, ranged(want)) && !slices.ContainsFunc(held, func(l fsop.Lock) bool { return conflicts(l, first) }) {
			return first, err
		}
	}
	return fsop.Lock{}, err
}

// breakLocks takes all their locks on an inode from some clients, and the write lease under which they may have made
// changes that the owner has not seen.
func (t *Txn) breakLocks(ino ident.Ino, held []fsop.Lock, loses func(ident.Client) bool) error {
	if !slices.ContainsFunc(held, func(l fsop.Lock) bool { return loses(l.Client) }) {
		return nil
	}
	node, _, err := get[inode](t.Map, inodeKey(ino))
	if err == nil && node.Writer != 0 && loses(node.Writer) && RuleBreakClosesLease.Kept() {
		if err = t.BreakWrites(node.writeLease()); err == nil {
			held, err = t.locks(ino)
		}
	}
	if had := len(held); err == nil {
		t.putLocks(ino, had, slices.DeleteFunc(held, func(l fsop.Lock) bool { return loses(l.Client) }))
	}
	return err
}

// ranged gives a flock the whole file.
func ranged(l fsop.Lock) fsop.Lock {
	if l.Flock {
		l.First, l.Last = 0, math.MaxInt64
	}
	l.Last = min(l.Last, math.MaxInt64)
	return l
}

func sameOwner(a, b fsop.Lock) bool {
	return a.Client == b.Client && a.Owner == b.Owner && a.Flock == b.Flock
}

func conflicts(l, want fsop.Lock) bool {
	return want.Type != fsop.Unlocked && l.Heeds(want) && !sameOwner(l, want) &&
		l.First <= want.Last && want.First <= l.Last && (l.Type == fsop.Exclusive || want.Type == fsop.Exclusive)
}

// setLock returns the Since of the client's locks.
func (t *Txn) setLock(req *Request) (ident.Pos, error) {
	ino, want := req.SetLock.Ino, ranged(req.SetLock.Lock)
	want.Client = req.Ticket.Client
	if want.Type > fsop.Exclusive || want.First > want.Last {
		return 0, syscall.EINVAL
	}
	attr, err := t.Attr(ino)
	if err == nil && want.Type == fsop.Exclusive && !want.Flock { // a mount hears late of the closes that end readers' locks
		err = mayAlter(&attr, fsop.FixedContents)
	}
	if err != nil {
		return 0, err
	}
	if own, err := t.LocksOf(ino, want.Client); err != nil {
		return 0, err
	} else if slices.ContainsFunc(own, func(l fsop.Lock) bool { return sameOwner(l, want) && l.PID == fsop.GatewayPID }) {
		want.PID = fsop.GatewayPID // A client that undoes an abandoned request names no process.
	}
	if conflict, err := t.TestLock(ino, want, req.Silent); err != nil {
		return 0, err
	} else if conflict.Type != fsop.Unlocked && RuleLocksExclude.Kept() {
		return 0, syscall.EAGAIN
	}
	if first, err := t.Yields(ino, want, req.Ahead); err != nil || first.Type != fsop.Unlocked {
		return 0, cmp.Or[error](err, syscall.EAGAIN)
	}
	held, err := t.locks(ino)
	if err != nil {
		return 0, err
	}
	want.Since, want.Spoilt = cmp.Or(since(held, want.Client), t.pos), isSpoilt(held)
	next := withLock(held, want)
	t.putLocks(ino, len(held), next)
	if len(next) <= fsop.MaxFileLocks {
		return want.Since, nil
	}
	// Dead clients' locks that conflict with nothing must not fill the table for ever.
	if err := t.breakLocks(ino, next, func(c ident.Client) bool { return c != want.Client && req.Silent(c) }); err != nil {
		return 0, err
	}
	if next, err = t.locks(ino); len(next) > fsop.MaxFileLocks {
		return 0, syscall.ENOLCK
	}
	return want.Since, err
}

// withLock replaces the owner's locks in want's range. Its locks of one type that touch become one.
func withLock(held []fsop.Lock, want fsop.Lock) (next []fsop.Lock) {
	merged := want
	for _, l := range held {
		switch {
		case !sameOwner(l, want) || l.Last+1 < want.First || want.Last+1 < l.First:
			next = append(next, l)
		case l.Type == want.Type:
			merged.First, merged.Last = min(merged.First, l.First), max(merged.Last, l.Last)
		default:
			if before := l; l.First < want.First {
				before.Last = min(l.Last, want.First-1)
				next = append(next, before)
			}
			if after := l; l.Last > want.Last {
				after.First = max(l.First, want.Last+1)
				next = append(next, after)
			}
		}
	}
	if want.Type != fsop.Unlocked {
		next = append(next, merged)
	}
	return next
}

func (t *Txn) putLocks(ino ident.Ino, had int, next []fsop.Lock) {
	t.Summary.LockedInodes += int64(min(len(next), 1) - min(had, 1))
	if len(next) > 0 {
		t.put(locksKey(ino), &locks{All: next})
	} else if had > 0 {
		t.delete(locksKey(ino))
	}
}
