package mount

import (
	"math/rand/v2"
	"sync"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/frontend/fsclient"
	"github.com/shoal-fs/shoal/internal/frontend/mount/fusedev"
	"github.com/shoal-fs/shoal/internal/frontend/mount/ledger"
)

// A node id has no room for a snapshot's number beside an inode's. So such a node gets a random id under a top byte of its
// own, and a file handle for it gives ESTALE once the kernel has forgotten it.
const (
	// snapshotsFolder is the node of fsop.SnapshotsDir, and the least of those ids.
	snapshotsFolder fusedev.NodeID = 254 << twinShift

	pastRecords ledger.Kind[pastRecord] = 51
)

func isPast(id fusedev.NodeID) bool { return id>>twinShift == snapshotsFolder>>twinShift }

// pastInode is an inode in a snapshot.
type pastInode struct {
	Snapshot ident.Epoch
	Ino      ident.Ino
}

// shownIno returns st_ino. It is the same for all hard links and on all mounts, and lies above those of live files. So cp and
// diff do not take an old file for the present one. It has 53 bits, since JavaScript would round off any more.
func (p pastInode) shownIno() ident.Ino {
	const past = 1 << 52
	return past | (p.Ino+ident.Ino(uint64(p.Snapshot)*0x9e3779b97f4a7c15>>12))%past
}

// pastRecord is what a successor needs to know of a pastNode.
type pastRecord struct {
	ID fusedev.NodeID
	pastInode
	Lookups uint64
}

// pastNode is a pastInode that the kernel knows.
type pastNode struct {
	pastRecord // The table's mu guards Lookups.
	record     *ledger.Record[pastRecord]
	// file serves all its opens, since they share the kernel's pages. The table's mu guards it, and it is nil until a read.
	file *fsclient.File
}

// pastNodes is the table of those.
type pastNodes struct {
	ledger *ledger.Ledger

	mu      sync.Mutex
	byID    map[fusedev.NodeID]*pastNode
	byInode map[pastInode]*pastNode
}

// restore starts the table with what any predecessor has left.
func (t *pastNodes) restore(from *ledger.Ledger) {
	t.ledger, t.byID, t.byInode = from, map[fusedev.NodeID]*pastNode{}, map[pastInode]*pastNode{}
	for record, saved := range pastRecords.All(from) {
		n := &pastNode{pastRecord: saved, record: record}
		t.byID[n.ID], t.byInode[n.pastInode] = n, n
	}
}

// reference counts one more of the kernel's references to an inode.
func (t *pastNodes) reference(inode pastInode) fusedev.NodeID {
	t.mu.Lock()
	defer t.mu.Unlock()
	n := t.byInode[inode]
	if n == nil {
		n = &pastNode{pastRecord: pastRecord{ID: snapshotsFolder, pastInode: inode}}
		for n.ID == snapshotsFolder || t.byID[n.ID] != nil {
			n.ID = snapshotsFolder | fusedev.NodeID(rand.Uint64N(1<<twinShift))
		}
		n.record = pastRecords.Add(t.ledger, n.pastRecord)
		t.byID[n.ID], t.byInode[inode] = n, n
	}
	n.setLookups(n.Lookups + 1)
	return n.ID
}

func (n *pastNode) setLookups(count uint64) {
	n.Lookups = count
	n.record.Update(func(r *pastRecord) { r.Lookups = count })
}

func (t *pastNodes) forget(id fusedev.NodeID, count uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	switch n := t.byID[id]; {
	case n == nil:
	case n.Lookups > count:
		n.setLookups(n.Lookups - count)
	default:
		n.record.Delete()
		delete(t.byID, id)
		delete(t.byInode, n.pastInode)
	}
}

// node returns nil for an id that the kernel has forgotten.
func (t *pastNodes) node(id fusedev.NodeID) *pastNode {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.byID[id]
}

func (t *pastNodes) fileOf(n *pastNode, client *fsclient.Client) *fsclient.File {
	t.mu.Lock()
	defer t.mu.Unlock()
	if n.file == nil {
		n.file = client.Snapshot(n.Snapshot).Open(n.Ino)
	}
	return n.file
}
