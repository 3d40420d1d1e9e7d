package mount

import (
	"cmp"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/frontend/fsclient"
	"github.com/shoal-fs/shoal/internal/frontend/mount/fusedev"
	"github.com/shoal-fs/shoal/internal/frontend/mount/thread"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// The kernel has each directory at one place. Told of it under another parent, it moves it with locks that it only tries
// (__d_unalias in fs/dcache.c). If a rename between directories is running, the call fails with ESTALE, and is repeated
// once at most. So the mount records where the kernel has each directory, and where that may happen it gives the caller a
// twin: a second node for the same directory.

// renamingFor is how long after this mount's last rename between directories it expects another.
const renamingFor = time.Second

// placement is where the kernel has a directory. It is guarded by names.mu.
type placement struct {
	parent    *node  // nil for the root, and for a directory that came by a file handle
	name      string // empty if only a predecessor knew it
	cookie    fsop.Cookie
	below     map[*node]struct{} // the directories whose parent this is
	seenAt    sighting           // where the mount's own walk last found it
	unwalked  bool               // it has been put elsewhere since
	carriedAt uint64             // the serial of its last move by a rename on this mount
	ousted    []sighting         // of the names in it: see heldAt
	scattered bool               // the kernel may not have managed to put it there
	unnamed   bool               // the kernel has since dropped the name
	former    place              // from which a look-up has last moved it, or zero
	leftAt    clock.Instant      // when that was
	dead      bool               // this mount has removed it, so the kernel lets nobody in again (S_DEAD)

	movedHere bool           // a change of this mount to its name is under way
	leaving   *departure     // or nil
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

type move struct {
	dir *node
	to  slot
}

// folderAt returns the node for a reply that puts a directory at a place. It needs ns.mu, and may release it meanwhile.
func (ns *names) folderAt(caller thread.ID, attr *fsop.Attr, at place) (n *node, lasting bool) {
	if n, lasting = ns.placeFolder(caller, attr, at, nil); n != nil {
		return n, lasting
	}
	ns.mu.Unlock()
	repeats := caller.RepeatsIfStale() // if that cannot be told, the caller gets a twin
	ns.mu.Lock()
	return ns.placeFolder(caller, attr, at, &repeats)
}

// placeFolder returns nil if repeats is nil, and it must know whether the kernel would repeat the call. It needs ns.mu.
func (ns *names) placeFolder(caller thread.ID, attr *fsop.Attr, at place, repeats *bool) (n *node, lasting bool) {
	known, placed := ns.inodes[attr.Ino], ns.placed[at.slot()]
	if placed != nil && placed.ino != attr.Ino {
		placed = nil
	}
	defer func() {
		if n != nil && n.unwalked && ns.movers[caller] == nil {
			ns.followLocked(n)
		}
	}()
	if wanted := ns.movers[caller]; wanted != nil && known != nil {
		if n = cmp.Or(placed, known[0]); slices.Contains(known, wanted) {
			n = wanted
		}
		ns.put(n, at, n.scattered || n.parent != at.dir)
		return n, false
	}
	if isDead := func(n *node) bool { return n.dead }; slices.ContainsFunc(known, isDead) && len(known) <= maxTwins { // a salvage has brought it back
		if known = slices.DeleteFunc(slices.Clone(known), isDead); len(known) == 0 {
			known = nil
		}
		if placed != nil && placed.dead {
			placed = nil
		}
	}
	if placed != nil && !placed.scattered {
		placed.name, placed.unnamed = at.name, false
		return placed, true
	}
	for _, n := range known {
		if n.parent == nil || n.parent == at.dir && !n.scattered { // these moves cannot fail
			ns.put(n, at, false)
			return n, true
		}
	}
	if known != nil {
		n = cmp.Or(placed, known[0])
		mayMove := !ns.trailOf(caller).mayRepeat() && ns.mayMove(n, at)
		if mayMove && repeats == nil {
			return nil, false
		}
		if !mayMove || !*repeats {
			if twin := ns.newTwin(attr, at); twin != nil {
				return twin, true
			}
		}
		ns.put(n, at, true)
		ns.trailOf(caller).leaveMove(move{n, at.slot()})
		return n, false
	}
	return ns.newTwin(attr, at), true
}

// newTwin gives a directory another node, or its first. It returns nil if all its ids are taken. It needs ns.mu.
func (ns *names) newTwin(attr *fsop.Attr, at place) *node {
	for twin := range fusedev.NodeID(maxTwins + 1) {
		if id := ns.idOf(attr.Ino) | twin<<twinShift; ns.nodes[id] == nil {
			n := ns.newNode(id, attr)
			ns.put(n, at, false)
			return n
		}
	}
	return nil
}

// referenceTwin is reference for a caller who must not get a node that the kernel has. It may return nil.
func (ns *names) referenceTwin(attr *fsop.Attr, at place) *node {
	ns.mu.Lock()
	defer ns.mu.Unlock()
	n := ns.newTwin(attr, at)
	if n != nil {
		n.count()
	}
	return n
}

// mayMove reports whether the kernel can be left to move a directory: its locks seem free, it has no other move to make,
// and it would not put the directory inside itself. It needs ns.mu.
func (ns *names) mayMove(n *node, to place) bool {
	const maxDepth = unix.PathMax / 2
	above := to.dir
	for depth := 0; above != nil && above != n && depth < maxDepth; depth++ {
		above = above.parent
	}
	now := leaseClock.Now()
	return above == nil && (!n.scattered || n.slot() == to.slot()) &&
		now >= clock.Instant(ns.renamingUntil.Load()) && now >= clock.Instant(n.parent.lockedUntil.Load())
}

// put records a directory at a place. It needs ns.mu.
func (ns *names) put(n *node, at place, scattered bool) {
	ns.displace(n)
	at.dir.gate.endVacancies(func(v *vacancy) bool { return v.name == at.name && (v.folder == n || !v.isShut()) })
	if n.parent != nil && n.slot() != at.slot() {
		n.former, n.leftAt = place{n.parent, n.name}, leaseClock.Now()
	}
	n.unwalked = n.unwalked || n.parent != nil && n.slot() != at.slot()
	n.parent, n.name, n.cookie = at.dir, at.name, fsop.CookieOf(at.name)
	n.scattered, n.unnamed = scattered, false
	if old := ns.placed[n.slot()]; old != nil {
		for _, s := range old.unseen {
			if s.slot == n.slot() {
				oust(s)
			}
		}
	}
	ns.placed[n.slot()] = n
	n.parent.adopt(n)
	n.save()
}

// adopt needs names.mu.
func (n *node) adopt(child *node) {
	if n.below == nil {
		n.below = map[*node]struct{}{}
	}
	n.below[child] = struct{}{}
}

// displace needs ns.mu.
func (ns *names) displace(n *node) {
	if n.parent != nil {
		delete(n.parent.below, n)
	}
	if ns.placed[n.slot()] == n {
		delete(ns.placed, n.slot())
	}
}

// changingHere says that this mount has begun to change the names at some places. It needs ns.mu, and its result does not.
func (ns *names) changingHere(places []place) (ended func()) {
	var folders []*node
	for _, p := range places {
		if n := ns.placed[p.slot()]; n != nil {
			n.movedHere, folders = true, append(folders, n)
		}
	}
	lockUntil := func(until clock.Instant) {
		for _, p := range places {
			p.dir.lockedUntil.Store(int64(until))
		}
		if places[0].dir != places[len(places)-1].dir {
			ns.renamingUntil.Store(int64(until)) // the kernel runs one such rename at a time
		}
	}
	lockUntil(never)
	return func() {
		if lockUntil(leaseClock.Now().Add(renamingFor)); folders == nil {
			return
		}
		ns.mu.Lock()
		defer ns.mu.Unlock()
		for _, n := range folders {
			n.movedHere = false
		}
	}
}

// renamed records that the kernel moves the nodes that it had at a rename's names, whatever the cluster has moved.
func (ns *names) renamed(source, target heldName, from, to place, exchanged bool) {
	ns.mu.Lock()
	defer ns.mu.Unlock()
	delete(ns.placed, to.slot())
	if ns.noteDirMoved(source.node, to, source.sure); exchanged {
		ns.noteDirMoved(target.node, from, target.sure)
	}
}

// noteDirMoved needs ns.mu. For an unseen caller the kernel may have moved another directory, or any twin.
func (ns *names) noteDirMoved(n *node, to place, sure bool) {
	if n == nil || !n.isDir || ns.nodes[n.id] != n {
		return
	}
	for _, twin := range ns.inodes[n.ino] {
		if twin != n && !sure {
			twin.scattered = true
			twin.save()
		}
	}
	ns.clearNameTimeout(n)
	ns.put(n, to, !sure)
	n.unwalked, n.carriedAt, n.former = false, ns.sightings.Add(1), place{}
}

// noteDirRemoved follows a change that has removed the directory that the kernel held.
func (ns *names) noteDirRemoved(n *node) {
	ns.mu.Lock()
	defer ns.mu.Unlock()
	if n.record != nil && ns.nodes[n.id] == n {
		n.dead = true
		n.record.Update(func(r *nodeRecord) { r.Lost = 1 })
	}
}

// noteFound follows a look-up. If the kernel has another directory at that name, it is about to drop the name.
func (ns *names) noteFound(at place, ino ident.Ino) {
	ns.mu.RLock()
	n := ns.placed[at.slot()]
	lost := n != nil && n.ino != ino && !n.unnamed
	ns.mu.RUnlock()
	if lost {
		ns.mu.Lock()
		defer ns.mu.Unlock()
		n.unnamed = true
		ns.followLocked(n)
	}
}

// confirmMove follows a GETATTR. If that is about the directory which the thread's last look-up left the kernel to move,
// the move worked: otherwise the thread's next request is another look-up.
func (ns *names) confirmMove(caller thread.ID, n *node) {
	t := ns.trailOf(caller)
	if moving := t.takeMove(); moving.dir == n {
		t.setRepeats(false)
		ns.mu.Lock()
		defer ns.mu.Unlock()
		n.scattered = n.slot() != moving.to
		n.save()
	}
}
