package mount

import (
	"sync"
	"sync/atomic"

	"github.com/shoal-fs/shoal/internal/frontend/mount/fusedev"
)

// A mount is built in layers, which follow from the lowest up. Each embeds those that it may call, so the compiler refuses a
// call upwards, and any call between nameOps, readOps and writeOps. A layer embeds *services itself, to keep selectors unambiguous.

// selfCalls makes the mount's calls on its own files.
type selfCalls struct {
	*services
	actingFor sync.Map     // for each own thread that uses a caller's memory, the context of that one's request
	ownCalls  atomic.Int32 // that are under way
	identity  identity     // belongs to the sweep, but for its Dir
}

// openFiles keeps the handles of open files, and the kernel's pages and sizes of them, in step with their leases.
type openFiles struct {
	*services
	*selfCalls
	*names
	attrs attrDropper

	pages      pages
	sizes      sizes
	saver      saver
	chainRoom  chainRoom
	immutables immutables
	snapshots  snapshots
	programs   programs
	sharing    sharing
	backed     backedOpens
	watchdog   watchdog
	state      *State

	turns    atomic.Int32 // tasks of spawnUnlessBusy
	stopping atomic.Bool
	storedTo atomic.Int32 // files that are open for storing and have had a write lease

	handles idTable[uint64, handle]
	watched idTable[fusedev.NodeID, node] // the open files
}

// attrDropper is all that openFiles needs of the layer above it, when a lease lapses.
type attrDropper interface {
	dropAttr(*node)
	dropAttrBelow(*node)
}

// attributes decides which attributes the kernel may keep, and for how long.
type attributes struct {
	*services
	*selfCalls
	*openFiles
	acls        acls
	expiries    expiries
	suspending  atomic.Bool        // so nothing gets a timeout
	openFolders map[*node]struct{} // guarded by names.mu
}

// nameOps answers look-ups, listings and changes of names.
type nameOps struct {
	*services
	*attributes
	moves    moves
	dispatch func(fusedev.Opcode, *request, *node) error // answers a stand-in's request for the node that it stands for
}

// readOps answers reads.
type readOps struct {
	*openFiles
	readers [8]readers
}

// writeOps answers changes of a file's bytes, size and attributes.
type writeOps struct{ *attributes }
