package mount

import (
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/clock"
	"github.com/shoal-fs/shoal/internal/fsop"
	"github.com/shoal-fs/shoal/internal/ident"
	"github.com/shoal-fs/shoal/internal/mount/fusedev"
	"github.com/shoal-fs/shoal/internal/mount/thread"
)

// The kernel assumes that names move only through it. Told of a node that it has under another name, it can go wrong in
// two ways:
//
//   - rename returns 0 without asking if both names give one node, though another mount may have moved the file from
//     the first to the second between the two look-ups;
//   - it keeps one name for a directory, and moves that with locks that it only tries. If any rename is running, the
//     call fails with ESTALE, and is repeated only once.
//
// So the mount records where the kernel has each node, and where either could happen it gives the inode another node.

// node is an inode as the kernel knows it, and what the kernel may have cached of it.
type node struct {
	id    fusedev.NodeID
	ino   ident.Ino
	isDir bool

	// These are guarded by fileSystem.mu.
	lookups   uint64 // the kernel's references
	place     place  // where the kernel was last told that it is
	placedAt  clock.Instant
	scattered bool // the kernel may have it somewhere else

	mu sync.Mutex // guards what follows
	attrCache
	nameCache
	sizeCache
	pageCache
	stores
	watched
	streams
	woken   chan struct{} // closed at the next change of these, or nil
	unlocks unlocks
}

// place is a name in a directory.
type place struct {
	dir  *node
	name string
}

// retry says that a thread's call may have had the one ESTALE that the kernel hides.
type retry struct {
	at      clock.Instant
	bounced fsop.Key // the change that this mount answered so; zero if the kernel may have made the error itself
	moving  *node    // the directory that the thread's last look-up left the kernel to move
}

// node returns nil for an id that the kernel has forgotten.
func (fs *fileSystem) node(id fusedev.NodeID) *node {
	fs.mu.RLock()
	defer fs.mu.RUnlock()
	return fs.nodes[id]
}

// nodesOf returns an inode's nodes, newest first.
func (fs *fileSystem) nodesOf(ino ident.Ino) []*node {
	fs.mu.RLock()
	defer fs.mu.RUnlock()
	return fs.inodes[ino]
}

// reference returns the node for a reply that puts an inode at a place, and counts the kernel's reference to it. The
// name may be given a timeout only if it is lasting.
func (fs *fileSystem) reference(caller thread.ID, attr *fsop.Attr, at place) (n *node, lasting bool) {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	var (
		call    thread.Call
		callErr error
	)
	if n = fs.nodeAt(attr.Ino, at); n == nil && fs.inodes[attr.Ino] != nil {
		fs.mu.Unlock()
		call, callErr = caller.WaitingCall()
		fs.mu.Lock()
		n = fs.nodeAt(attr.Ino, at)
	}
	known, lasting := fs.inodes[attr.Ino], true
	switch _, retried := fs.retries[caller]; {
	case n != nil:
	case known == nil,
		attr.IsDir() && (retried || callErr != nil || !call.RepeatsIfStale() || call.Renames() || !known[0].mayMove(at)),
		callErr != nil && attr.Type() == unix.S_IFREG && attr.Nlink == 1: // perhaps a rename
		n = fs.newNode(attr)
		fs.inodes[n.ino] = append([]*node{n}, known...)
		fs.put(n, at)
	case attr.IsDir():
		// Moving the old node is worth one try, since getcwd then works again for processes inside it.
		n, lasting = known[0], false
		n.scattered = true
		fs.put(n, at)
		fs.retries[caller] = retry{at: leaseClock.Now(), moving: n}
	case callErr == nil && call.Renames():
		// This node serves one rename. No revocation finds it, so it never gets a timeout.
		n, lasting = fs.newNode(attr), false
		n.attrHot = never
	default:
		n = known[0]
		n.scattered = true
	}
	n.lookups++
	return n, lasting
}

// nodeAt returns the inode's node that the kernel has at a place and nowhere else. It needs fs.mu.
func (fs *fileSystem) nodeAt(ino ident.Ino, at place) *node {
	if n := fs.placed[at]; n != nil && n.ino == ino && !n.scattered {
		return n
	}
	return nil
}

// mayMove reports whether the kernel can be left to move a directory: it has no other move to make, and would not put
// the directory inside itself. It needs fileSystem.mu.
func (n *node) mayMove(to place) bool {
	const maxDepth = unix.PathMax / 2
	above := to.dir
	for depth := 0; above != nil && above != n && depth < maxDepth; depth++ {
		above = above.place.dir
	}
	return above == nil && (!n.scattered || n.place == to)
}

// newNode needs fs.mu.
func (fs *fileSystem) newNode(attr *fsop.Attr) *node {
	fs.lastNode++
	n := &node{id: fs.lastNode, ino: attr.Ino, isDir: attr.IsDir()}
	n.inode.Attr, n.size, n.sizeVersion, n.clear = *attr, attr.Size, attr.DataVersion, true
	fs.nodes[n.id] = n
	return n
}

// put records a node at a place, or nowhere. It needs fs.mu.
func (fs *fileSystem) put(n *node, at place) {
	if n == nil {
		return
	}
	if fs.placed[n.place] == n {
		delete(fs.placed, n.place)
	}
	if n.place, n.placedAt = at, leaseClock.Now(); at.dir != nil {
		fs.placed[at] = n
	}
}

// parentOf returns the directory where the kernel was last told that a node is, or nil.
func (fs *fileSystem) parentOf(n *node) *node {
	fs.mu.RLock()
	defer fs.mu.RUnlock()
	return n.place.dir
}

// ageOfDir returns how long the kernel has had a directory at a place, if it has one there.
func (fs *fileSystem) ageOfDir(at place) (age time.Duration, isDir bool) {
	fs.mu.RLock()
	defer fs.mu.RUnlock()
	if n := fs.placed[at]; n != nil && n.isDir {
		return leaseClock.Now().Sub(n.placedAt), true
	}
	return 0, false
}

// referenceAgain counts one more of the kernel's references to a file that it has. It returns nil for any other id.
func (fs *fileSystem) referenceAgain(id fusedev.NodeID) *node {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	n := fs.nodes[id]
	if n == nil || n.isDir {
		return nil
	}
	n.lookups++
	return n
}

// linked counts the reference that the reply to LINK gives the kernel.
func (fs *fileSystem) linked(n *node) {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	n.scattered = true
	n.lookups++
}

func (fs *fileSystem) renamed(from, to place, exchanged bool) {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	moved, other := fs.placed[from], fs.placed[to]
	delete(fs.placed, to)
	fs.put(moved, to)
	if exchanged {
		fs.put(other, from)
	}
}

// takeMove returns the directory that the thread's last look-up left the kernel to move, once. If the thread's next
// request is about that directory, the move worked: otherwise it is another look-up.
func (fs *fileSystem) takeMove(caller thread.ID) *node {
	fs.mu.RLock()
	last := fs.retries[caller]
	fs.mu.RUnlock()
	if last.moving != nil {
		fs.mu.Lock()
		defer fs.mu.Unlock()
		fs.retries[caller] = retry{at: last.at}
	}
	return last.moving
}

func (fs *fileSystem) confirmMove(caller thread.ID, n *node) {
	if fs.takeMove(caller) == n {
		fs.mu.Lock()
		defer fs.mu.Unlock()
		n.scattered = false
		delete(fs.retries, caller)
	}
}

// Forget implements fusedev.Handler.
func (fs *fileSystem) Forget(id fusedev.NodeID, count uint64) {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	n := fs.nodes[id]
	if n == nil || id == fusedev.RootID {
		return
	}
	if n.lookups -= count; n.lookups > 0 {
		return
	}
	delete(fs.nodes, id)
	delete(fs.busy, n)
	fs.put(n, place{})
	// The list is copied, since nodesOf hands it out.
	if others := slices.DeleteFunc(slices.Clone(fs.inodes[n.ino]), func(o *node) bool { return o == n }); len(others) > 0 {
		fs.inodes[n.ino] = others
	} else {
		delete(fs.inodes, n.ino)
	}
}
