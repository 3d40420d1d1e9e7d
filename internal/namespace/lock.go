package namespace

import (
	"math"
	"slices"
	"syscall"

	"github.com/shoal-fs/shoal/internal/fsop"
	"github.com/shoal-fs/shoal/internal/ident"
)

func (v View) locks(ino ident.Ino) ([]fsop.Lock, error) {
	held, _, err := get[locks](v.Map, locksKey(ino))
	return held.All, err
}

// HasLock reports whether a client has any lock on an inode.
func (v View) HasLock(ino ident.Ino, client ident.Client) (bool, error) {
	held, err := v.locks(ino)
	return slices.ContainsFunc(held, func(l fsop.Lock) bool { return l.Client == client }), err
}

// Conflict returns a lock that keeps want from being taken, or one of type fsop.Unlocked.
func (v View) Conflict(ino ident.Ino, want fsop.Lock) (fsop.Lock, error) {
	held, err := v.locks(ino)
	return conflict(held, ranged(want)), err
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

func conflict(held []fsop.Lock, want fsop.Lock) fsop.Lock {
	for _, l := range held {
		if want.Type != fsop.Unlocked && l.Flock == want.Flock && !sameOwner(l, want) &&
			l.First <= want.Last && want.First <= l.Last && (l.Type == fsop.Exclusive || want.Type == fsop.Exclusive) {
			return l
		}
	}
	return fsop.Lock{}
}

func (t *Txn) setLock(client ident.Client, set *fsop.SetLock) error {
	want := ranged(set.Lock)
	want.Client = client
	if want.Type > fsop.Exclusive || want.First > want.Last {
		return syscall.EINVAL
	}
	if _, err := t.Attr(set.Ino); err != nil {
		return err
	}
	held, err := t.locks(set.Ino)
	if err != nil {
		return err
	}
	if conflict(held, want).Type != fsop.Unlocked {
		return syscall.EAGAIN
	}
	next := withLock(held, want)
	if len(next) > fsop.MaxFileLocks {
		return syscall.ENOLCK
	}
	t.putLocks(set.Ino, len(held), next)
	return nil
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

// BreakLocks frees the locks of clients that are gone, on a batch of inodes.
func (t *Txn) BreakLocks(gone func(ident.Client) bool) error {
	broken := 0
	return each(t.Map, key(classLocks), key(classLocks+1), func(key string, held locks) bool {
		had := len(held.All)
		if kept := slices.DeleteFunc(held.All, func(l fsop.Lock) bool { return gone(l.Client) }); len(kept) < had {
			t.putLocks(ident.Ino(number(key, 0)), had, kept)
			broken += had
		}
		return !maxRecordKeys.Reached(broken)
	})
}
