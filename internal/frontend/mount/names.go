package mount

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/frontend/fsclient"
	"github.com/shoal-fs/shoal/internal/frontend/mount/fusedev"
	"github.com/shoal-fs/shoal/internal/frontend/mount/thread"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// No name gets a timeout, present or absent, but those of busyfolders.go and immutable.go. The kernel asks at each step of a path, and the
// client's cache answers under its leases. So no name has to be dropped, and each answer serves one caller only.

// names knows which nodes the kernel has, under which names, and what each thread was last told of them. It moves the
// kernel's directories after other mounts have. It knows nothing of attributes, sizes, pages or handles.
type names struct {
	*services
	nodeIDs
	state         *State
	refreshOwners func(dir *node) // for each directory that it follows

	sightings atomic.Uint64 // numbers the answers to look-ups
	trails    sync.Map      // a *trail for each thread.ID

	servesSamba atomic.Bool // Samba has looked a name up, and must be seen to take every step

	starving      atomic.Int32 // callers that wait for a move which the kernel has refused
	renamingUntil atomic.Int64 // a clock.Instant: up to which this mount is likely to be renaming between directories

	inheritedNames clock.Instant // the same for names, if their callers had started them

	// Look-ups of known inodes, opens, reads and releases hold mu only shared.
	mu      sync.RWMutex // guards what follows; may be taken under a node's lock
	nodes   map[fusedev.NodeID]*node
	inodes  map[ident.Ino][]*node
	placed  map[slot]*node             // directories
	timed   map[slot]*node             // the directory that last had a timeout there
	running map[*node]*fsclient.Tenure // the directories whose names may have a timeout, and under what
	recent  map[*node]struct{}         // the directories that were used last
	movers  map[thread.ID]*node        // what each is to move
}

func newNames(shared *services, state *State, refreshOwners func(*node)) *names {
	return &names{
		services: shared, state: state, refreshOwners: refreshOwners,
		nodes:   map[fusedev.NodeID]*node{},
		inodes:  map[ident.Ino][]*node{},
		placed:  map[slot]*node{},
		timed:   map[slot]*node{},
		running: map[*node]*fsclient.Tenure{},
		recent:  map[*node]struct{}{},
		movers:  map[thread.ID]*node{},
	}
}

// replyToLookup is where tests hold a reply back.
var replyToLookup = (*request).ReplyCached

func (fs *nameOps) lookup(r *request, dir *node) error {
	_, rest := fusedev.Parse[fuse.InHeader](r)
	name, _ := fusedev.CutName(rest)
	if len(name) > fsop.MaxName {
		return unix.ENAMETOOLONG
	}
	at, trail := place{dir, name}, fs.trailOf(r.Thread())
	trail.takeMove()
	defer trail.told()
	immutableAt := ident.Pos(dir.immutableAt.Load())
	found, err := fs.client.Lookup(r.Context(), dir.ino, name)
	if err != nil {
		return err
	}
	fs.holdForMove(r, at, found.Ino)
	fs.noteFound(at, found.Ino)
	slot := at.slot()
	trail.absent.note(r, slot, found.Ino != 0)
	if err := trail.listing.complete(r, fs.client, slot, &found); err != nil {
		return err
	}
	barred, err := fs.barsLookup(r, trail, dir, &found)
	if err != nil {
		return err
	}
	finalIn := fs.immutables.folderOfFinalName(dir, immutableAt, &found)
	if found.Ino == 0 {
		fs.saw(trail, at, 0, false)
		if finalIn != nil {
			fs.immutables.replyAbsent(r, finalIn)
		} else {
			r.ReplySmall(fusedev.Bytes(&fuse.EntryOut{}))
		}
		return nil
	}
	inode, lease, err := fs.inodeOf(r.Context(), &found)
	if err != nil {
		return err
	}
	fs.noteRoute(r, trail, at, &inode)
	dir.noteFoundOwner(inode.UID)
	held, err := fs.mayBeHeld(r, trail, &found, at)
	if err != nil {
		return err
	}
	if inode.IsDir() {
		if err := fs.awaitLapsedNames(r.Context(), found.Ino); err != nil {
			return err
		}
	}
	var child *node
	if held == perhapsHeld && inode.IsDir() {
		child = fs.referenceTwin(&inode.Attr, at)
	}
	if held != notHeld && child == nil || held == notHeld && inode.IsDir() && fs.isOnlyInTheWay(r, found.Ino, at) {
		id := standInFor(found.Ino, trail.before(at))
		fs.saw(trail, at, id, barred)
		out := fs.identity.Generation.entry(id, &inode.Attr)
		replyToLookup(r, fusedev.Bytes(&out), func(clock.Instant) bool { return false })
		return nil
	}
	isFirst := fs.nodesOf(found.Ino) == nil && RuleUntimedFirst.Kept()
	var inPlace bool
	if child == nil {
		child, inPlace = fs.reference(r.Thread(), &inode.Attr, at)
	}
	if child.isDir && inode.Parent != dir.ino { // it has moved since the name was read
		inPlace = false
		fs.mayHaveMoved(child)
	}
	mustAsk := barred || checkAccessCall(fs.client, r, &inode.Attr) != nil
	if !inPlace || mustAsk {
		lease = fsclient.Lease{}
	}
	lease = fs.showInLookup(child, &inode, lease)
	// This look-up may be in the way of a walk to the directory. Without a timeout, a GETATTR follows before any check.
	if settled, err := fs.pushAccess(r.Context(), child, &inode.Attr, fs.reachFor(r, fs.reachByID)); err != nil {
		fs.Forget(child.id, 1)
		return err
	} else if !settled || isFirst {
		lease = fsclient.Lease{}
	}
	if child.isDir {
		fs.noteRecent(child)
	}
	if mustAsk {
		fs.dropAttr(child) // so that the caller's next step asks
		fs.immutables.askAgain(child)
	}
	timed := inPlace && !fs.servesSamba.Load()
	if timed && !mustAsk && finalIn != nil && fs.immutables.keepsNameOf(&inode.Attr) {
		fs.saw(trail, at, child.id, false)
		fs.immutables.replyEntry(r, fs.identity.Generation.entry(child.id, &inode.Attr), fs.immutables.attrTimeout(child, &inode.Attr))
		return nil
	}
	var nameLeases []fsclient.Lease
	if timed && !barred {
		nameLeases = fs.leasesIfBusy(trail, child, at)
	}
	fs.saw(trail, at, child.id, barred)
	out := fs.identity.Generation.entry(child.id, &inode.Attr)
	above, nameLease := fs.leasesAbove(child), found.Lease
	replyToLookup(r, fusedev.Bytes(&out), func(deadline clock.Instant) bool {
		out.SetAttrTimeout(fs.grantAttr(child, lease, above, deadline))
		if out.SetEntryTimeout(0); nameLeases != nil {
			out.SetEntryTimeout(fs.grantName(trail, child, at, nameLease, nameLeases, deadline))
		}
		return out.AttrTimeout() > 0 || out.EntryTimeout() > 0
	})
	if nameLeases != nil {
		trail.noteWritten(child)
	}
	return nil
}

// inodeOf returns attributes for a LOOKUP reply. Unleased ones get no timeout there, so stat will not see them.
func (fs *nameOps) inodeOf(ctx context.Context, found *fsclient.Found) (fsop.Inode, fsclient.Lease, error) {
	if found.Inode != nil {
		return *found.Inode, found.InodeLease, nil
	}
	for _, n := range fs.nodesOf(found.Ino) {
		if attr, hot := fs.hotDir(n); hot {
			attr, err := fs.withFreshAccess(ctx, attr)
			return fsop.Inode{Attr: attr}, fsclient.Lease{}, err
		}
	}
	return fs.client.StatToWalk(ctx, found.Ino)
}

// changeNames makes a change to names, for which the caller holds the lock of each directory.
func (ns *names) changeNames(r *request, change func() error, places ...place) error {
	for _, p := range places {
		p.dir.freeUpTo(ns.sightings.Load())
	}
	ns.mu.Lock()
	ended := ns.changingHere(places)
	ns.mu.Unlock()
	defer ended()
	trail := ns.trailOf(r.Thread())
	trail.setRepeats(false)
	err := change()
	if errors.Is(err, unix.ESTALE) {
		trail.setRepeats(true)
	}
	if errors.Is(err, errSpared) {
		trail.noteSpared(r.Context(), places[len(places)-1])
	}
	return err
}

// sparing makes a change after which the kernel takes a directory for dead: the one that it had at the name, whichever the
// cluster had. So the change is made only while the name stands for that one, or once that one is gone.
func (ns *names) sparing(r *request, victim heldName, change func(only ident.Ino) error) error {
	for _, rival := range victim.rivals {
		if isStandIn(rival.id) || victim.node != nil && ns.inoOf(rival.id) == victim.ino {
			continue
		}
		if err := ns.refuseIfAlive(r, ns.inoOf(rival.id)); err != nil {
			return err
		}
	}
	if victim.node == nil || !victim.isDir {
		return change(0)
	}
	err := change(victim.ino)
	if errors.Is(err, unix.ESTALE) {
		if err = ns.refuseIfAlive(r, victim.ino); err == nil {
			err = change(0)
		}
	}
	if err == nil {
		ns.noteDirRemoved(victim.node)
	}
	return err
}

var errSpared = fmt.Errorf("the kernel holds a directory that has gone elsewhere: %w", unix.ESTALE)

// refuseIfAlive has the kernel look the names up again, unless a directory has been removed.
func (ns *names) refuseIfAlive(r *request, dir ident.Ino) error {
	inode, _, err := ns.client.Stat(r.Context(), dir)
	if err == nil && inode.Nlink > 0 {
		return errSpared
	} else if errors.Is(err, unix.ESTALE) {
		return nil
	}
	return err
}
