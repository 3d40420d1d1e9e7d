package mount

import (
	"context"
	"time"

	"github.com/shoal-fs/shoal/internal/mount/thread"
)

// The kernel keeps one name for a directory, however long ago it expired. If another mount has moved the directory, a
// look-up moves that name too, but a look-up inside rename cannot, and fails with ESTALE. So the mount remembers where
// the kernel has each directory, and drops the old name first.

const dropOldNameWait = 50 * time.Millisecond

// relocate records that the kernel has a directory at a place, or nowhere. It needs fs.mu.
func (fs *fileSystem) relocate(dir *node, to place) {
	if dir == nil {
		return
	}
	if fs.subdirs[dir.place] == dir {
		delete(fs.subdirs, dir.place)
	}
	if dir.place = to; to.dir != nil {
		fs.subdirs[to] = dir
	}
}

func (fs *fileSystem) renamed(from, to place, exchanged bool) {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	moved, other := fs.subdirs[from], fs.subdirs[to]
	fs.relocate(moved, to)
	if exchanged {
		fs.relocate(other, from)
	}
}

// foundAt prepares the kernel for a reply that puts a directory at a place.
func (fs *fileSystem) foundAt(caller thread.ID, dir *node, at place) {
	fs.mu.Lock()
	old := dir.place
	fs.relocate(dir, at)
	fs.mu.Unlock()
	if old.dir == nil || old.dir == at.dir {
		return
	}
	if call, err := caller.WaitingCall(); err == nil && !call.Renames() {
		return
	}
	// If the caller has locked the old parent, the name goes between its ESTALE and its one retry.
	fs.mu.Lock()
	fs.bounced[caller] = bounce{at: leaseClock.Now(), anyName: true}
	fs.mu.Unlock()
	ctx, done := context.WithTimeout(fs.ctx, dropOldNameWait)
	fs.background.Go(func() {
		defer done()
		_ = fs.conn.DropName(old.dir.id(), old.name) // it may be gone already
	})
	<-ctx.Done()
}
