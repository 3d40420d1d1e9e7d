package mount

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/frontend/mount/fusedev"
)

const (
	// sharedFor is how long one request of a user who is not slowed shields a node.
	sharedFor   = 2 * time.Second
	yieldWithin = 5 * time.Millisecond
)

// brakes delays the requests of slowed users. The kernel holds a folder's lock throughout a change of its names, a file's
// throughout a write, and a page's throughout its fill. Such a request is delayed only until a user who is not slowed, or another
// worker, wants that folder or file. The time is then owed, and the thread pays it at its next close.
type brakes struct {
	// uses has the last requests of users who are not slowed. Its length is a prime, and a node that collides replaces another.
	uses [16381]struct {
		node atomic.Uint64
		at   atomic.Int64 // It is a clock.Instant.
	}
	threads sync.Map // It has the brakedCall of each thread that has been delayed in this minute.
	minute  atomic.Int64
}

type brakedCall struct {
	folder fusedev.NodeID
	until  time.Time
}

func (b *brakes) share(id fusedev.NodeID) {
	use := &b.uses[uint64(id)%uint64(len(b.uses))]
	use.node.Store(uint64(id))
	use.at.Store(int64(clock.System{}.Now()))
}

func (b *brakes) isShared(id fusedev.NodeID) bool {
	use := &b.uses[uint64(id)%uint64(len(b.uses))]
	return use.node.Load() == uint64(id) && clock.System{}.Now().Sub(clock.Instant(use.at.Load())) < sharedFor
}

// slowingOf is a variable so that a test can lengthen a delay.
var slowingOf = func(fs *fileSystem, r *request, bytes int) time.Duration { return fs.client.Slowing(r.Uid, bytes) }

// apply counts a request that moves some bytes, and delays it as far as that holds up nobody else.
func (b *brakes) apply(fs *fileSystem, r *request, bytes int, mayWait bool) {
	switch {
	case r.Op() == fusedev.Release || r.Op() == fusedev.Releasedir: // Those do not name their user.
		return
	case !fs.client.IsSlowed(r.Uid):
		b.share(r.Node())
		return
	case !mayWait && r.Op() != fusedev.Read:
		b.followThread(fs, r)
		return
	}
	delay := slowingOf(fs, r, bytes)
	switch r.Op() {
	case fusedev.Read:
		if h := fs.handle(handleID(r)); mayWait {
			r.Delay(delay)
		} else if isPast(r.Node()) || h != nil && h.isFinal() { // Another worker's write would wait for any other fill.
			b.delayUnlessShared(fs, r, delay)
		}
	case fusedev.Rename, fusedev.Rename2:
		if newDir, _, _ := parseRename(r); newDir == r.Node() { // Any other holds a lock of the whole mount.
			b.delayUnlessShared(fs, r, delay)
		}
	case fusedev.Create, fusedev.Mknod, fusedev.Mkdir, fusedev.Symlink, fusedev.Link, fusedev.Unlink, fusedev.Rmdir,
		fusedev.Setattr, fusedev.Setxattr, fusedev.Removexattr, fusedev.Write, fusedev.Fallocate, fusedev.CopyRange:
		b.delayUnlessShared(fs, r, delay)
	default:
		r.Delay(delay)
	}
}

func (b *brakes) delayUnlessShared(fs *fileSystem, r *request, delay time.Duration) {
	if minute := time.Now().Unix() / 60; b.minute.Swap(minute) != minute {
		b.threads.Clear()
	}
	call := brakedCall{until: time.Now().Add(delay)}
	n := fs.node(r.Node())
	if n != nil && n.isDir {
		call.folder = r.Node()
		_ = fs.conn.DropAttr(call.folder) // Whoever comes to the folder must then ask, before it waits for the lock.
	}
	known, _ := b.threads.Swap(r.Pid, call)
	if last, _ := known.(brakedCall); call.folder != 0 && call.folder != last.folder { // Somebody may have come unseen.
		return
	}
	for time.Now().Before(call.until) && !b.isShared(r.Node()) && !mayBeAwaited(n, r.Uid) && r.Context().Err() == nil {
		r.Delay(min(time.Until(call.until), yieldWithin))
	}
}

// mayBeAwaited reports whether another worker waits for a long write, which would be torn if it took much longer, or another
// user could be waiting for the file's lock, which takes no request.
func mayBeAwaited(n *node, user uint32) bool {
	if n == nil {
		return false
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.call != nil && n.call.lease.Recalled() ||
		slices.ContainsFunc(n.writers.members, func(h *handle) bool { return h.opener != user })
}

func (b *brakes) followThread(fs *fileSystem, r *request) {
	known, _ := b.threads.Load(r.Pid)
	switch last, is := known.(brakedCall); {
	case is && r.Op() == fusedev.Flush:
		r.Delay(time.Until(last.until))
	case last.folder != 0 && (r.Op() == fusedev.Lookup || r.Op() == fusedev.Getattr):
		_ = fs.conn.DropAttr(last.folder) // The reply could otherwise spare other users from asking.
	}
}
