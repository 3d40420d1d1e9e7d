package mount

import (
	"cmp"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/clock"
	"github.com/shoal-fs/shoal/internal/fsclient"
	"github.com/shoal-fs/shoal/internal/fsop"
	"github.com/shoal-fs/shoal/internal/ident"
	"github.com/shoal-fs/shoal/internal/mount/fusedev"
	"github.com/shoal-fs/shoal/internal/mount/thread"
)

// The kernel has each directory at one place. Told of it under another parent, it moves it with locks that it only tries
// (__d_unalias in fs/dcache.c). If a rename between directories is running, the call fails with ESTALE, and is repeated
// once at most. So the mount records where the kernel has each directory, and where that may happen it gives the caller a
// twin: a second node for the same directory.

// renamingFor is how long after this mount's last rename between directories it expects another.
const renamingFor = time.Second

// placement is where the kernel has a directory. It is guarded by fileSystem.mu.
type placement struct {
	parent    *node  // nil for the root, and for a directory that came by a file handle
	name      string // empty if only a predecessor knew it
	cookie    fsop.Cookie
	placedAt  clock.Instant
	scattered bool // the kernel may not have managed to put it there
	unnamed   bool // the kernel has since dropped the name
	// A look-up that only checks a cached name moves nothing, and the one that follows it waits for the parent's lock. So a
	// move within a parent is certain only for the thread that was last told of it.
	unconfirmed bool
	toldTo      thread.ID

	movedHere bool           // a change of this mount to its name is under way
	pathLease fsclient.Lease // under which the place was last found right
	following *following
}

// place is a name in a directory.
type place struct {
	dir  *node
	name string
}

// slot is a place as a successor knows it too.
type slot struct {
	dir    *node
	cookie fsop.Cookie
}

func (p place) slot() slot { return slot{p.dir, fsop.CookieOf(p.name)} }

func (n *node) slot() slot { return slot{n.parent, n.cookie} }

// retry says that a thread's call may have had the one ESTALE that the kernel hides.
type retry struct {
	at      clock.Instant
	bounced fsop.Key // the change that this mount answered so; zero if it was something else
	moving  move     // that the thread's last look-up left the kernel to make
}

type move struct {
	dir *node
	to  slot
}

// folderAt returns the node for a reply that puts a directory at a place. It needs fs.mu, and may release it meanwhile.
func (fs *fileSystem) folderAt(caller thread.ID, attr *fsop.Attr, at place) (n *node, lasting bool) {
	if n, lasting = fs.placeFolder(caller, attr, at, nil); n != nil {
		return n, lasting
	}
	fs.mu.Unlock()
	repeats := caller.RepeatsIfStale() // if that cannot be told, the caller gets a twin
	fs.mu.Lock()
	return fs.placeFolder(caller, attr, at, &repeats)
}

// placeFolder returns nil if repeats is nil, and it must know whether the kernel would repeat the call. It needs fs.mu.
func (fs *fileSystem) placeFolder(caller thread.ID, attr *fsop.Attr, at place, repeats *bool) (n *node, lasting bool) {
	known, placed := fs.inodes[attr.Ino], fs.placed[at.slot()]
	if placed != nil && placed.ino != attr.Ino {
		placed = nil
	}
	if wanted := fs.movers[caller]; wanted != nil && known != nil {
		if n = cmp.Or(placed, known[0]); slices.Contains(known, wanted) {
			n = wanted
		}
		fs.put(n, at, n.scattered || n.parent != at.dir)
		n.unconfirmed, n.toldTo = true, caller
		return n, false
	}
	if placed != nil && !placed.scattered {
		placed.name, placed.unnamed, placed.toldTo = at.name, false, caller
		return placed, true
	}
	for _, n := range known {
		if n.parent == nil || n.parent == at.dir && !n.scattered { // these moves cannot fail
			fs.put(n, at, false)
			n.unconfirmed, n.toldTo = true, caller
			return n, true
		}
	}
	if known != nil {
		n = cmp.Or(placed, known[0])
		mayMove := !fs.mayRepeat(caller) && fs.mayMove(n, at)
		if mayMove && repeats == nil {
			return nil, false
		}
		if !mayMove || !*repeats {
			if twin := fs.newTwin(attr, at); twin != nil {
				return twin, true
			}
		}
		fs.put(n, at, true)
		fs.retries[caller] = retry{at: leaseClock.Now(), moving: move{n, at.slot()}}
		return n, false
	}
	return fs.newTwin(attr, at), true
}

// newTwin gives a directory another node, or its first. It returns nil if all its ids are taken. It needs fs.mu.
func (fs *fileSystem) newTwin(attr *fsop.Attr, at place) *node {
	for twin := range fusedev.NodeID(maxTwins + 1) {
		if id := idOf(attr.Ino) | twin<<twinShift; fs.nodes[id] == nil {
			n := fs.newNode(id, attr)
			fs.put(n, at, false)
			return n
		}
	}
	return nil
}

// referenceTwin is reference for a caller who must not get a node that the kernel has. It may return nil.
func (fs *fileSystem) referenceTwin(attr *fsop.Attr, at place) *node {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	n := fs.newTwin(attr, at)
	if n != nil {
		n.count()
	}
	return n
}

// mayMove reports whether the kernel can be left to move a directory: its locks seem free, it has no other move to make,
// and it would not put the directory inside itself. It needs fs.mu.
func (fs *fileSystem) mayMove(n *node, to place) bool {
	const maxDepth = unix.PathMax / 2
	above := to.dir
	for depth := 0; above != nil && above != n && depth < maxDepth; depth++ {
		above = above.parent
	}
	now := leaseClock.Now()
	return above == nil && (!n.scattered || n.slot() == to.slot()) &&
		now >= clock.Instant(fs.renamingUntil.Load()) && now >= clock.Instant(n.parent.lockedUntil.Load())
}

// put records a directory at a place. It needs fs.mu.
func (fs *fileSystem) put(n *node, at place, scattered bool) {
	fs.displace(n)
	n.parent, n.name, n.cookie, n.placedAt = at.dir, at.name, fsop.CookieOf(at.name), leaseClock.Now()
	n.scattered, n.unnamed, n.unconfirmed = scattered, false, false
	fs.placed[n.slot()] = n
	n.save()
}

// displace needs fs.mu.
func (fs *fileSystem) displace(n *node) {
	if fs.placed[n.slot()] == n {
		delete(fs.placed, n.slot())
	}
}

// ageOfDir returns how long the kernel has had a directory at a place, if it has one there.
func (fs *fileSystem) ageOfDir(at place) (age time.Duration, isDir bool) {
	fs.mu.RLock()
	defer fs.mu.RUnlock()
	if n := fs.placed[at.slot()]; n != nil {
		return leaseClock.Now().Sub(n.placedAt), true
	}
	return 0, false
}

// changingHere says that this mount has begun to change the names at some places. It needs fs.mu, and its result does not.
func (fs *fileSystem) changingHere(places []place) (ended func()) {
	var folders []*node
	for _, p := range places {
		if n := fs.placed[p.slot()]; n != nil {
			n.placedAt, n.movedHere, folders = leaseClock.Now(), true, append(folders, n)
		}
	}
	lockUntil := func(until clock.Instant) {
		for _, p := range places {
			p.dir.lockedUntil.Store(int64(until))
		}
		if places[0].dir != places[len(places)-1].dir {
			fs.renamingUntil.Store(int64(until)) // the kernel runs one such rename at a time
		}
	}
	lockUntil(never)
	return func() {
		if lockUntil(leaseClock.Now().Add(renamingFor)); folders == nil {
			return
		}
		fs.mu.Lock()
		defer fs.mu.Unlock()
		for _, n := range folders {
			n.movedHere = false
		}
	}
}

func (fs *fileSystem) renamed(caller thread.ID, from, to place, exchanged bool) {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	moved, other := fs.placed[from.slot()], fs.placed[to.slot()]
	delete(fs.placed, to.slot())
	fs.carry(caller, moved, to)
	if exchanged {
		fs.carry(caller, other, from)
	}
}

// carry records that a rename has moved a directory. If it has twins, the kernel may have moved any one of them.
// It needs fs.mu.
func (fs *fileSystem) carry(caller thread.ID, n *node, to place) {
	if n == nil {
		return
	}
	unsure := n.scattered || n.unconfirmed && (n.toldTo != caller || caller == 0)
	for _, twin := range fs.inodes[n.ino] {
		if twin != n {
			unsure, twin.scattered = true, true
			twin.save()
		}
	}
	fs.put(n, to, unsure)
}

// nameDropped notes that the kernel no longer has a name for an inode.
func (fs *fileSystem) nameDropped(at place, ino ident.Ino) {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	for _, n := range fs.inodes[ino] {
		if n.isDir && n.slot() == at.slot() {
			n.unnamed = true
			fs.followLocked(n)
		}
		if n.shownAt == at {
			n.shownUntil = 0
		}
	}
}

// confirmMove follows a GETATTR. If that is about the directory which the thread's last look-up left the kernel to move,
// the move worked: otherwise the thread's next request is another look-up.
func (fs *fileSystem) confirmMove(caller thread.ID, n *node) {
	if moving, _ := fs.takeTrail(caller); moving.dir == n {
		fs.mu.Lock()
		defer fs.mu.Unlock()
		n.scattered = n.slot() != moving.to
		n.save()
		delete(fs.retries, caller)
	}
}

// takeTrail returns, once, what a thread's last request left if it was a look-up.
func (fs *fileSystem) takeTrail(caller thread.ID) (moving move, left trail) {
	fs.mu.RLock()
	last, left := fs.retries[caller], fs.trails[caller]
	fs.mu.RUnlock()
	if last.moving.dir != nil || left.when != 0 {
		fs.mu.Lock()
		defer fs.mu.Unlock()
		if delete(fs.trails, caller); last.moving.dir != nil {
			fs.retries[caller] = retry{at: last.at}
		}
	}
	return last.moving, left
}
