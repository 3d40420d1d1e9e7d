package fsclient

import (
	"context"
	"errors"
	"sync/atomic"
	"syscall"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// tenure is one unbroken stretch in which this client has held some lock on an inode. Each change to the inode that is
// made meanwhile names it, whichever descriptor or path it comes by, and the owner refuses the change if it has ended.
type tenure struct {
	token ident.Pos
	lost  atomic.Bool // a rival ended it
}

func (t *tenure) fence() ident.Pos {
	if t == nil {
		return 0
	}
	return t.token
}

// tenure returns nil if this client holds no lock on the inode.
func (t *lockTable) tenure(ino ident.Ino) *tenure {
	t.mu.Lock()
	defer t.mu.Unlock()
	if l := t.byInode[ino]; l != nil {
		return l.tenure
	}
	return nil
}

// changeUnder makes a change to an inode under the locks that this client holds on it, or fails with EIO if they are
// lost. held, which may be nil, is the tenure when the change was asked for.
func (c *Client) changeUnder(ctx context.Context, held *tenure, change fsop.Change, payload []byte) (fsop.Result, error) {
	endTurn, err := c.shareTurn(ctx, &change)
	if err != nil {
		return fsop.Result{}, err
	}
	defer endTurn()
	for {
		try := change
		try.Fence = held.fence()
		result, err := c.change(ctx, &try, payload)
		if !errors.Is(err, fsop.Fenced) {
			return result, err
		}
		if held == nil { // an earlier process made the change, under locks that it had lost
			return fsop.Result{}, syscall.EIO
		}
		// Another thread may have given the last lock up. Its request is over once the turn comes.
		l, leave, err := c.locks.enter(ctx, change.Subject())
		if err != nil {
			return fsop.Result{}, err
		}
		c.locks.mu.Lock()
		if l.tenure == held {
			c.lose(change.Subject(), l)
		}
		lost := held.lost.Load()
		held = l.tenure
		c.locks.mu.Unlock()
		if leave(); lost {
			return fsop.Result{}, syscall.EIO
		}
	}
}

// changeInode is changeUnder for a change that comes by no descriptor.
func (c *Client) changeInode(ctx context.Context, change *fsop.Change) (fsop.Result, error) {
	return c.changeUnder(ctx, c.locks.tenure(change.Subject()), *change, nil)
}

// change makes a change through the descriptor.
func (f *File) change(ctx context.Context, change *fsop.Change, payload []byte) (fsop.Result, error) {
	held := f.client.locks.tenure(f.ino) // first, so that a loss shows either here or at the owner
	if err := f.checkFence(); err != nil {
		return fsop.Result{}, err
	}
	if held != nil {
		f.under.Store(held)
	}
	if change.Began = f.ReliesOn(); change.Write != nil {
		change.Write.ByMaker = f.isSurelyMaker()
	}
	sent := f.client.clock.Now()
	result, err := f.client.changeUnder(ctx, held, *change, payload)
	if err == nil {
		f.confirmedUntil.Store(int64(sent.Add(clock.LeaseTerm)))
		f.RelyOn(result.Attr.Version)
	}
	return result, err
}

// checkFence fails if f may have been relying on a lock that is known to be lost.
func (f *File) checkFence() error {
	if under := f.under.Load(); f.lostLock.Load() || under != nil && under.lost.Load() {
		return syscall.EIO
	}
	return nil
}

// Fenced reports whether the file was open when this client lost its locks on the inode.
func (f *File) Fenced() bool { return f.checkFence() != nil }

// AnyFenced reports whether a file that is open on the inode is Fenced.
func (c *Client) AnyFenced(ino ident.Ino) bool {
	if !c.locks.everLost.Load() {
		return false
	}
	for key := range c.files.Range {
		if f, _ := key.(*File); f.ino == ino && f.Fenced() {
			return true
		}
	}
	return false
}
