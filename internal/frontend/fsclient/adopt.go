package fsclient

import (
	"cmp"
	"context"
	"slices"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// Holding is all that a successor, a later process with this client's id, needs to carry an open file on.
type Holding struct {
	Ino ident.Ino
	// ID tells the file from the others that the client has open. It is not zero.
	ID uint64
	// Fence is not zero while locks that were taken through the file are held.
	Fence ident.Pos
	// Began is as in fsop.Change.
	Began ident.Pos
	// InDoubt is set while a request is on its way that may take the first lock, or give the last up.
	InDoubt bool
	// Lost is set once they have been lost.
	Lost bool
	// Fenced is set if the file was open when locks that were taken through another were lost.
	Fenced bool
}

// OpenHolding is Open for a file that may outlive this process. It needs no message. A new file has only its Ino and ID
// set, and a successor passes what was last saved. save is called with each change, before any call returns that made
// it. It must not block, or call the client.
func (c *Client) OpenHolding(h Holding, save func(Holding)) *File {
	f := c.open(h.Ino, h.ID, save)
	f.lostLock.Store(h.Lost)
	f.began.Store(uint64(h.Began))
	if h.Fenced {
		c.locks.everLost.Store(true)
		lost := &tenure{}
		lost.lost.Store(true)
		f.under.Store(lost)
	}
	if h.Fence == 0 && !h.InDoubt {
		return f
	}
	t := &c.locks
	t.mu.Lock()
	defer t.mu.Unlock()
	l := t.of(h.Ino)
	if l.tenure == nil && h.Fence != 0 {
		l.tenure = &tenure{token: h.Fence}
	}
	f.triedToLock.Store(true)
	f.under.Store(l.tenure)
	f.inDoubt = h.InDoubt
	c.watchLocks(h.Ino.Shard())
	l.replace(append(slices.Clip(l.held), heldRange{via: f, unknown: true}))
	return f
}

// KeepAdopted tells the owners at once of the files that a successor has adopted. It may itself be replaced before its
// first round of that, and so may the next.
func (c *Client) KeepAdopted() {
	c.opened.aged() // which all are
	c.inBatches(c.opened.aged(), keepOpenEvery, c.keepOpen)
	c.inBatches(c.locks.inodes(), fsop.KeepLocksFor, c.keepLocks)
	c.keepMaking()
}

// saveHolding needs the lock table's mu.
func (f *File) saveHolding(held *tenure) {
	if f.save == nil {
		return
	}
	h := Holding{Ino: f.ino, ID: f.id, Began: f.ReliesOn(), InDoubt: f.inDoubt, Lost: f.lostLock.Load()}
	if h.Fenced = f.Fenced(); f.locked.Load() {
		h.Fence = held.fence()
	}
	f.save(h)
}

// learnRanges asks the owner which locks an earlier process took through the files that were adopted. It needs the turn.
func (c *Client) learnRanges(ctx context.Context, ino ident.Ino, l *inodeLocks) error {
	c.locks.mu.Lock()
	adopted := slices.DeleteFunc(slices.Clone(l.held), func(r heldRange) bool { return !r.unknown })
	c.locks.mu.Unlock()
	if len(adopted) == 0 {
		return nil
	}
	if err := c.awaitWithdrawn(ctx, ino.Shard()); err != nil {
		return err
	}
	reply, err := call(ctx, c, fsop.OwnLocks, ino.Shard(), &fsop.InodeRequest{Holder: c.id, Ino: ino})
	if err != nil {
		return err
	}
	c.locks.mu.Lock()
	defer c.locks.mu.Unlock()
	if len(reply.Locks) == 0 {
		c.lose(ino, l)
		return nil
	}
	// Every lock at the owner must be in the mirror, or nobody would keep it or give it up.
	var held []heldRange
	for _, lock := range reply.Locks {
		via := c.takenThrough(lock, adopted)
		via.triedToLock.Store(true)
		held = append(held, via.rangeOf(lock))
	}
	l.tenure = cmp.Or(l.tenure, &tenure{token: reply.Locks[0].Since})
	for _, r := range adopted {
		r.via.inDoubt = false
	}
	l.replace(held)
	return nil
}

// takenThrough returns the file that a lock belongs to. The owner merges a process's locks that touch, and names only the
// file of the newest. That one may hold nothing by its own account, or have been closed.
func (c *Client) takenThrough(lock fsop.Lock, adopted []heldRange) *File {
	if i := slices.IndexFunc(adopted, func(r heldRange) bool { return r.via.id == lock.Via }); i >= 0 {
		return adopted[i].via
	}
	for key := range c.files.Range {
		if f, _ := key.(*File); f.ino == adopted[0].via.ino && f.id == lock.Via {
			return f
		}
	}
	return adopted[0].via
}
