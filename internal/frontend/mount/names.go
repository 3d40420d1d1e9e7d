package mount

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/frontend/fsclient"
	"github.com/shoal-fs/shoal/internal/frontend/mount/fusedev"
	"github.com/shoal-fs/shoal/internal/frontend/mount/thread"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// No name gets a timeout but those of absent.go, busyfolders.go and immutable.go. The kernel asks about each other step of a path,
// and the client's cache answers under its leases. So no name has to be dropped, and each such answer serves one caller only.

// names knows which nodes the kernel has, under which names, and what each thread was last told of them. It moves the
// kernel's directories after other mounts have. It knows nothing of attributes, sizes, pages or handles.
type names struct {
	*services
	nodeIDs
	state         *State
	refreshOwners func(dir *node) // for each directory that it follows
	voucher       *voucher
	gates         gates
	horizon       horizon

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

func newNames(shared *services, state *State, voucher *voucher, refreshOwners func(*node)) *names {
	return &names{
		services: shared, state: state, refreshOwners: refreshOwners, voucher: voucher,
		gates:   gates{services: shared, voucher: voucher, ledger: state.ledger},
		nodes:   map[fusedev.NodeID]*node{},
		inodes:  map[ident.Ino][]*node{},
		placed:  map[slot]*node{},
		timed:   map[slot]*node{},
		running: map[*node]*fsclient.Tenure{},
		recent:  map[*node]struct{}{},
		movers:  map[thread.ID]*node{},
	}
}

// changeNames makes a change to names, for which the caller holds the lock of each directory.
func (ns *names) changeNames(r *request, change func() error, places ...place) error {
	for _, p := range places {
		p.dir.freeUpTo(ns.sightings.Load())
		p.dir.gate.hold()
		defer p.dir.gate.release()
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

// revokeNames is the part of a revocation that concerns attributes and names. It adds what may take long to waits.
func (ops *nameOps) revokeNames(n *node, key fsop.Key, waits *sync.WaitGroup) {
	switch key.Kind {
	case fsop.KindAttr, fsop.KindAccess:
		if ops.dropAttr(n); n.isDir && key.Kind == fsop.KindAccess {
			ops.dropAttrBelow(n)
			waits.Go(func() { ops.awaitNamesUnder(n); ops.mayHaveMoved(n) })
			waits.Go(func() { ops.moves.expect(n) })
		}
	case fsop.KindSize:
		if n.isDir {
			waits.Go(func() { ops.revokeOwners(n) })
			waits.Go(func() { ops.moves.catchUp(n) })
		}
	case fsop.KindName, fsop.KindListing:
		ops.nameMayChange(n, key)
	}
}
