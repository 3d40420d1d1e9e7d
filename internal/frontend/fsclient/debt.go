package fsclient

import (
	"context"
	"errors"
	"maps"
	"slices"
	"syscall"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// Debt is a change of a lock that no caller waits for, but that a caller who has left takes for made. It is made before
// any later request for the file's locks, by this process or a successor. It has no pointers.
type Debt struct {
	File               uint64 // a Holding's ID
	Owner, First, Last uint64
	Flock              bool
	Type               fsop.LockType
}

func (d Debt) lock() fsop.Lock {
	return fsop.Lock{Owner: d.Owner, First: d.First, Last: d.Last, Flock: d.Flock, Type: d.Type}
}

type debt struct {
	Debt
	via   *File
	erase func()
}

func (r heldRange) debt(kind fsop.LockType) debt {
	return debt{Debt: Debt{File: r.via.id, Owner: r.owner, First: r.first, Last: r.last, Flock: r.flock, Type: kind}, via: r.via}
}

// UnlockLater is an unlock that nobody waits for.
func (f *File) UnlockLater(lock fsop.Lock) {
	if r := f.rangeOf(lock); f.client.locks.mayHold(f.ino, r) {
		f.Owe(r.debt(fsop.Unlocked).Debt)
	}
}

// Owe takes a debt on, such as a predecessor's. It does not wait.
func (f *File) Owe(d Debt) {
	t := &f.client.locks
	owed := []debt{{Debt: d, via: f}}
	f.client.record(owed)
	t.mu.Lock()
	l := t.of(f.ino)
	l.debts = append(l.debts, owed...)
	t.mu.Unlock()
	f.paySoon()
}

// record makes debts outlive this process, until they are erased.
func (c *Client) record(debts []debt) {
	for i := range debts {
		if debts[i].erase = func() {}; c.keepDebt != nil {
			debts[i].erase = c.keepDebt(debts[i].Debt)
		}
	}
}

// awaitDebts lets the file's debts be paid, if it has any. It reports false if its caller has given up meanwhile.
func (f *File) awaitDebts(ctx context.Context) bool {
	t := &f.client.locks
	t.mu.Lock()
	owes := t.byInode[f.ino] != nil && len(t.byInode[f.ino].debts) > 0
	if t.mu.Unlock(); !owes {
		return true
	}
	awaitOutcome(ctx, f.paySoon())
	return ctx.Err() == nil
}

// debtorsOn returns a File of each inode of a shard that has debts.
func (t *lockTable) debtorsOn(shard ident.Shard) (files []*File) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for ino, l := range t.byInode {
		if ino.Shard() == shard && len(l.debts) > 0 {
			files = append(files, l.debts[0].via)
		}
	}
	return files
}

// paySoon returns a channel that is closed once it has tried.
func (f *File) paySoon() <-chan struct{} {
	c, tried := f.client, make(chan struct{})
	c.spawn(func() {
		defer close(tried)
		if l, leave, err := c.locks.enter(c.life, f.ino); err == nil {
			defer leave()
			_ = c.catchUp(c.life, f.ino, l) // the next request or round tries again
		}
	})
	return tried
}

// retryUnlocks takes up what the nodes have refused while they shut this client out: debts, and the locks of closed files.
func (c *Client) retryUnlocks() {
	var closed, owing []*File
	c.locks.mu.Lock()
	for _, ino := range slices.Sorted(maps.Keys(c.locks.byInode)) {
		l := c.locks.byInode[ino]
		switch i := slices.IndexFunc(l.held, func(r heldRange) bool { return r.via.closed.Load() }); {
		case l.users > 0:
		case i >= 0:
			closed = append(closed, l.held[i].via)
		case len(l.debts) > 0:
			owing = append(owing, l.debts[0].via)
		}
	}
	c.locks.mu.Unlock()
	for _, f := range closed {
		c.spawn(f.releaseLocks)
	}
	for _, f := range owing {
		f.paySoon()
	}
}

// pay needs the turn.
func (c *Client) pay(ctx context.Context, l *inodeLocks) error {
	c.locks.mu.Lock()
	defer c.locks.mu.Unlock()
	for len(l.debts) > 0 {
		d := l.debts[0]
		c.locks.mu.Unlock()
		err := d.via.setLock(ctx, l, fsop.SetLock{Lock: d.lock()})
		if c.locks.mu.Lock(); errors.Is(err, syscall.EINTR) || errors.Is(err, syscall.ENOTCONN) || errors.Is(err, syscall.EACCES) {
			return err
		}
		if err != nil && d.Type != fsop.Unlocked { // a rival came in while the lock was weaker than its holder thinks
			c.locks.everLost.Store(true)
			d.via.lostLock.Store(true)
			d.via.saveHolding(l.tenure)
		}
		d.erase()
		l.debts = l.debts[1:]
	}
	return nil
}

// undoing returns what puts a range back as it is now, whether or not a request for it is granted meanwhile. weakens is
// set if the request asks for nothing that its owner lacks.
func (l *inodeLocks) undoing(asked heldRange) (debts []debt, weakens bool) {
	free := []heldRange{asked}
	for _, r := range l.held {
		if r.overlaps(asked) {
			free = without(free, r)
			if r.first, r.last = max(r.first, asked.first), min(r.last, asked.last); r.kind != asked.kind {
				debts = append(debts, r.debt(r.kind))
			}
		}
	}
	for _, r := range free {
		debts = append(debts, r.debt(fsop.Unlocked))
	}
	return debts, len(free) == 0 && asked.kind == fsop.Shared
}

// willShare reports whether a range's owner is known to hold all of it shared, once the debts are paid.
func (t *lockTable) willShare(ino ident.Ino, asked heldRange) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	l := t.byInode[ino]
	if l == nil {
		return false
	}
	held := l.held
	for _, d := range l.debts {
		owed := d.via.rangeOf(d.lock())
		held = append(without(held, owed), owed)
	}
	rest := []heldRange{asked}
	for _, r := range held {
		if !r.unknown && r.kind == fsop.Shared {
			rest = without(rest, r)
		}
	}
	return len(rest) == 0
}
