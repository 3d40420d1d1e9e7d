package mount

import (
	"errors"
	"hash/maphash"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/rule"
	"github.com/shoal-fs/shoal/internal/frontend/fsclient"
	"github.com/shoal-fs/shoal/internal/frontend/mount/fusedev"
	"github.com/shoal-fs/shoal/internal/frontend/mount/thread"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// rename returns 0 without asking if both its names give one node (vfs_rename in fs/namei.c), though another mount may have
// moved the file from the first to the second between the two look-ups. So such a second look-up gets a stand-in: an id with
// no state. The rename then goes to the cluster, which decides. A caller that is known to go on using what it finds never gets one.

// RuleStandIn is what gives two renames of one file to one name a single winner.
var RuleStandIn = rule.Declare("a rename is never shown one file under its old name and its new")

// unseenTimeout is how long an unseen caller waits for proof that it is in no rename. No rename's result depends on it.
const unseenTimeout = 10 * time.Millisecond

type holding int

const (
	notHeld      holding = iota
	heldByRename         // the caller is in a rename, or an rmdir
	perhapsHeld          // its call cannot be seen
)

// standInTurns has the inodes take their stand-ins in turn, since both look-ups of one rename may get one.
var standInTurns [256]atomic.Uint32

// firstStandIn makes it unlikely that a successor's first stand-in is its predecessor's last.
var firstStandIn = rand.Uint32N(standIns)

// standInFor returns an id for an inode that the caller's look-up before was not given.
func standInFor(ino ident.Ino, before sighting) fusedev.NodeID {
	for {
		turn := (firstStandIn + standInTurns[maphash.Comparable(standInSeed, ino)%uint64(len(standInTurns))].Add(1)) % standIns
		if id := fusedev.NodeID(ino) | fusedev.NodeID(maxTwins+1+turn)<<twinShift; id != before.id {
			return id
		}
	}
}

var standInSeed = maphash.MakeSeed()

// mayBeHeld reports whether the caller of a look-up is holding what it has found under a name that no longer stands for it.
func (ops *nameOps) mayBeHeld(r *request, t *trail, found *fsclient.Found, at place) (holding, error) {
	if !RuleStandIn.Kept() {
		return notHeld, nil
	}
	if found.Type == unix.S_IFDIR {
		if ops.foundElsewhere(found.Ino, at); t.isRemovingAgain(r.Context(), at) {
			return heldByRename, nil // the kernel may take a stand-in for dead
		}
	}
	if r.Thread() == 0 {
		return ops.mayBeHeldUnseen(r, found, at)
	}
	if found.Type == unix.S_IFDIR && slices.ContainsFunc(ops.unseenSightings(found.Ino), func(s sighting) bool { return s.slot != at.slot() }) {
		if call, err := r.Thread().AwaitCall(r.Context()); (err != nil || call.Renames()) && !ops.isMover(r) {
			if held, err := ops.mayBeHeldUnseen(r, found, at); held != notHeld || err != nil {
				return held, err
			}
		}
	}
	before := t.before(at)
	if ops.inoOf(before.id) != found.Ino || !before.mayBeInUse() || ops.hasLeft(before) {
		return notHeld, nil
	}
	how := perhapsHeld
	if call, err := r.Thread().AwaitCall(r.Context()); err == nil {
		if how = heldByRename; !call.Renames() {
			return notHeld, nil
		}
	}
	if linked, err := ops.bothStand(r, before, found, at); linked || err != nil {
		return notHeld, err
	}
	return how, nil
}

// isOnlyInTheWay reports whether a look-up has found a directory at the name that its call is to create. The kernel would move
// the directory there if it has it elsewhere by then. That can fail, and such a look-up is not repeated. A stand-in gives EEXIST too.
func (ns *names) isOnlyInTheWay(r *request, dir ident.Ino, at place) bool {
	ns.mu.RLock()
	n := ns.placed[at.slot()]
	isThere := n != nil && n.ino == dir && !n.scattered && !n.unnamed
	ns.mu.RUnlock()
	if isThere {
		return false
	}
	call, err := r.Thread().AwaitCall(r.Context())
	return err == nil && call.Creates() && stageOf(r) == thread.Creating
}

// mayBeHeldUnseen takes any unseen caller's sighting for this one's, until that directory's lock has been seen free.
func (ops *nameOps) mayBeHeldUnseen(r *request, found *fsclient.Found, at place) (holding, error) {
	var timeout <-chan time.Time
	for _, s := range ops.unseenSightings(found.Ino) {
		if s.slot == at.slot() || !s.mayBeInUse() {
			continue
		}
		if linked, err := ops.bothStand(r, s, found, at); err != nil {
			return notHeld, err
		} else if linked {
			continue
		}
		if timeout == nil {
			timeout = time.After(unseenTimeout)
		}
		if !ops.awaitDirLockUntil(s.dir, timeout) {
			return perhapsHeld, nil
		}
	}
	return notHeld, nil
}

func (ns *names) unseenSightings(ino ident.Ino) (all []sighting) {
	ns.mu.RLock()
	defer ns.mu.RUnlock()
	for _, n := range ns.inodes[ino] {
		all = append(all, n.unseen...)
	}
	return slices.DeleteFunc(all, func(s sighting) bool { return !s.mayBeInUse() || ns.hasLeftLocked(s) })
}

// hasLeft reports whether the kernel has had a directory elsewhere since a sighting, which a rename's locks would have prevented.
func (ns *names) hasLeft(s sighting) bool {
	ns.mu.RLock()
	defer ns.mu.RUnlock()
	return ns.hasLeftLocked(s)
}

func (ns *names) hasLeftLocked(s sighting) bool {
	n := ns.nodes[s.id]
	return n != nil && n.seenAt.serial >= s.serial && n.seenAt.slot != s.slot
}

// awaitDirLock returns once every rename that had looked a name up in a directory is over.
func (ns *names) awaitDirLock(dir *node) {
	serial := ns.sightings.Load()
	_ = ns.conn.DropName(dir.id, ownName+"-") // no such name is cached
	dir.freeUpTo(serial)
}

// awaitDirLockUntil is awaitDirLock that reports false if the end comes first.
func (ns *names) awaitDirLockUntil(dir *node, end <-chan time.Time) bool {
	freed := make(chan struct{})
	go func() { ns.awaitDirLock(dir); close(freed) }()
	select {
	case <-freed:
		return true
	case <-end:
		return false
	}
}

// bothStand reports whether an earlier name stood for an inode at the same time as the one under which it has been found.
func (ops *nameOps) bothStand(r *request, held sighting, found *fsclient.Found, at place) (bool, error) {
	if held.name == "" {
		return false, nil
	}
	stands := func(p place) (bool, error) {
		there, err := lookupHeld(ops, r, p)
		if errors.Is(err, unix.ESTALE) {
			err = nil // that directory is gone
		}
		return there.Ino == found.Ino, err
	}
	earlier := place{held.dir, held.name}
	if linked, err := stands(earlier); !linked || err != nil {
		return false, err
	}
	// The inode may have been moved back meanwhile, unless the lease on this name has lasted.
	if held.dir.ino == at.dir.ino && held.name == at.name || found.Lease.Until() > leaseClock.Now() {
		return true, nil
	}
	// Each change to one of its names gives it a new version.
	before, _, err := ops.client.Stat(r.Context(), found.Ino)
	for _, p := range []place{earlier, at} {
		if err != nil || before.IsDir() {
			return false, err
		}
		var linked bool
		if linked, err = stands(p); !linked {
			return false, err
		}
	}
	after, _, err := ops.client.Stat(r.Context(), found.Ino)
	return after.Version == before.Version, err
}

// lookupHeld is where tests let time pass.
var lookupHeld = func(fs *nameOps, r *request, held place) (fsclient.Found, error) {
	return fs.client.Lookup(r.Context(), held.dir.ino, held.name)
}

// answerStandIn serves what needs no state, for a caller that was in no rename after all.
func (ops *nameOps) answerStandIn(r *request) error {
	n := &node{id: r.Node(), ino: ops.inoOf(r.Node())}
	switch op := r.Op(); op {
	case fusedev.Getattr:
		inode, _, err := ops.client.Stat(r.Context(), n.ino)
		if err != nil {
			return err
		}
		if inode.Type() != unix.S_IFIFO { // the kernel would go on to open a pipe of its own
			r.Reply(fusedev.Bytes(new(statelessAttr(&inode.Attr))))
			return nil
		}
	case fusedev.Setattr:
		if in, _ := fusedev.Parse[fuse.SetAttrIn](r); in.Valid&fuse.FATTR_SIZE == 0 {
			return ops.dispatch(fusedev.Setattr, r, n)
		}
	case fusedev.Readlink, fusedev.Statfs, fusedev.Getxattr, fusedev.Listxattr, fusedev.Setxattr, fusedev.Removexattr:
		return ops.dispatch(op, r, n)
	}
	return ops.refuseStandIn(r, n.ino)
}

// refuseStandIn has the kernel repeat a call, which then meets no cause for a stand-in.
func (ns *names) refuseStandIn(r *request, ino ident.Ino) error {
	t := ns.trailOf(r.Thread())
	t.mu.Lock()
	t.earlier = sighting{}
	t.mu.Unlock()
	if t.setRepeats(true); r.Thread() == 0 && (r.Op() == fusedev.Open || r.Op() == fusedev.Getattr) { // these hold no lock
		for _, s := range ns.unseenSightings(ino) {
			ns.awaitDirLock(s.dir)
		}
	}
	return unix.ESTALE
}

// nameMayChange follows the revocation of a name, or of a listing.
func (ns *names) nameMayChange(dir *node, key fsop.Key) {
	if dir.hasUnseen.Swap(false) { // so that few look-ups have to wait for this
		go ns.awaitDirLock(dir)
	}
	ns.mu.Lock()
	defer ns.mu.Unlock()
	if n := ns.placed[slot{dir, key.Name}]; n != nil && key.Kind == fsop.KindName {
		ns.followLocked(n)
	}
}
