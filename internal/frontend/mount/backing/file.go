package backing

import (
	"maps"
	"os"
	"slices"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/base/rule"
	"github.com/shoal-fs/shoal/internal/frontend/mount/fusedev"
	"github.com/shoal-fs/shoal/internal/frontend/mount/ledger"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// RuleReach is what lets a mapping reach the bytes by which its file has grown.
var RuleReach = rule.Declare("a backing file is never smaller than its file")

var (
	pageSize = uint64(os.Getpagesize())
	// lastPage is the offset of a page that no file reaches, and unbounded is a size that ends with it.
	lastPage  = (fsop.MaxFileSize + pageSize - 1) &^ (pageSize - 1)
	unbounded = lastPage + pageSize
)

const fileRecords ledger.Kind[fileRecord] = 48

type fileRecord struct {
	Node fusedev.NodeID
	// Bound is SmallSize, or a multiple of the page size. The file's size <= Bound <= the size that the kernel has of the backing file.
	Bound uint64
	ID    fusedev.BackingID // zero until the file is registered
}

// File is the backing file of one inode, from its first open until the kernel forgets the inode.
//
// Its size in the kernel is only an upper bound. A fault past that gets SIGBUS at once, and a fault between the true end and
// the bound gets SIGBUS because the mount refuses its fill. So a file that grows needs one raise, and one that shrinks
// needs nothing until such a fault, which calls for Trim. Read-ahead that crosses the true end is refused too, and its pages then come one by one.
type File struct {
	conn   *Conn
	record *ledger.Record[fileRecord]

	preparing sync.Mutex // held throughout Prepare
	lastSmall pageGate

	mu sync.Mutex // guards what follows; nothing under it waits for a request
	fileRecord
	tightened bool // the kernel has yet to hear of a lower Bound
	loose     bool // the kernel's size has been seen to be above Bound, as it is after the keeper's Raise
	cut       cut
}

func newFile(c *Conn, record *ledger.Record[fileRecord], saved fileRecord) *File {
	f := &File{conn: c, record: record, fileRecord: saved}
	f.cut.to, f.cut.changed.L = unbounded, &f.mu
	return f
}

// File returns the backing file of an inode.
func (c *Conn) File(node fusedev.NodeID) *File {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.files[node] == nil {
		saved := fileRecord{Node: node, Bound: unbounded}
		c.files[node] = newFile(c, fileRecords.Add(c.opts.Ledger, saved), saved)
	}
	return c.files[node]
}

// Nodes returns the inodes that have backing files.
func (c *Conn) Nodes() []fusedev.NodeID {
	c.mu.RLock()
	defer c.mu.RUnlock()
	return slices.Collect(maps.Keys(c.files))
}

func (c *Conn) find(node fusedev.NodeID) *File {
	c.mu.RLock()
	defer c.mu.RUnlock()
	return c.files[node]
}

// Forget lets go of the backing file of an inode that the kernel has forgotten, if there is one. It does not block.
func (c *Conn) Forget(node fusedev.NodeID) {
	c.mu.Lock()
	f := c.files[node]
	delete(c.files, node)
	if c.mu.Unlock(); f == nil {
		return
	}
	f.record.Delete() // first, since the kernel gives the id out again
	if id := f.state().ID; id != 0 {
		c.report("let go of", node, c.opts.Mount.RemoveBacking(id))
	}
}

func (c *Conn) report(action string, node fusedev.NodeID, err error) {
	if err != nil && !fusedev.Gone(err) {
		c.opts.Log.Error("the kernel did not "+action+" a backing file", "node", node, "error", err)
	}
}

func (f *File) state() fileRecord {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.fileRecord
}

// save needs f.mu.
func (f *File) save() { f.record.Update(func(r *fileRecord) { *r = f.fileRecord }) }

// Prepare returns the id for the reply to an open, once the kernel has the file and its bound.
func (f *File) Prepare() (fusedev.BackingID, error) {
	f.preparing.Lock()
	defer f.preparing.Unlock()
	f.mu.Lock()
	before, tightened := f.fileRecord, f.tightened
	f.tightened = false
	if f.mu.Unlock(); before.ID == 0 {
		return f.register(before.Bound)
	} else if tightened {
		return before.ID, f.conn.lookUp(before.Node)
	}
	return before.ID, nil
}

// lookUp makes the kernel take a file's bound as its size, unless a raise or a drop of pages voids the reply.
func (c *Conn) lookUp(node fusedev.NodeID) error {
	return c.openers.with(nameOf(node), unix.O_PATH, func(int) error { return nil })
}

// register needs f.preparing.
func (f *File) register(bound uint64) (fusedev.BackingID, error) {
	// The kernel may not have dropped an earlier backing file of this inode yet, whose size and pages nobody has kept right.
	f.raise(unbounded)
	f.DropPages(0, unbounded)
	id, err := f.conn.register(f.Node)
	if err != nil {
		return 0, err
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.Bound != bound { // that raise may have come before the kernel had the inode
		f.raise(f.Bound)
	}
	f.ID = id
	f.save()
	return id, nil
}

// Tighten lowers the bound to a size, which the next Prepare tells the kernel. The kernel then waits for the pages past
// that size, so the file must have no mapping, and no fill under way. The caller must call Reach for each larger size.
func (f *File) Tighten(size uint64) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if bound := boundOf(size); bound < f.Bound || bound == f.Bound && f.loose {
		f.Bound, f.tightened, f.loose = bound, true, false
		f.save()
	}
}

// boundOf returns the lowest bound for a size.
func boundOf(size uint64) uint64 {
	bound := (size + pageSize - 1) &^ (pageSize - 1)
	if size <= SmallSize {
		return min(bound, SmallSize)
	}
	return bound
}

// Reach returns once mappings can reach a size. It waits for nothing that needs the Mapper, and does nothing to a nil File.
func (f *File) Reach(size uint64) {
	if f == nil || !RuleReach.Kept() {
		return
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.endCutBelow(size); size <= f.Bound {
		return
	}
	bound := unbounded
	if size <= SmallSize {
		bound = SmallSize
	}
	f.raise(bound)
	f.Bound = bound
	f.save()
}

// raise makes the kernel's size no smaller than SmallSize or unbounded, and does not block. The former needs f.mu.
func (f *File) raise(size uint64) {
	to := func(size uint64) { f.conn.report("raise the size of", f.Node, Raise(f.conn.Conn, f.Node, size)) }
	if size > SmallSize || !f.lastSmall.whileUnfilled(func() { to(SmallSize) }) {
		to(unbounded)
	}
}

// Raise makes the kernel's size of a backing file no smaller than one that Unknown gives, and voids the replies with a size that
// are on their way. It is right at any time, and any process with the hidden connection's device may call it. Only for
// SmallSize can it wait for a fill.
func Raise(hidden *fusedev.Conn, node fusedev.NodeID, size uint64) error {
	// A raise does nothing to a size that is still large, so no reply may lower that afterwards.
	if err := hidden.DropAttr(node); err != nil {
		return err
	}
	if err := hidden.RaiseSize(node, size); err != nil {
		return err
	}
	AtStep(Raised)
	last := (size - 1) &^ (pageSize - 1)
	return hidden.DropPages(node, last, last+pageSize) // the empty one that the raise has left
}

// Unknown returns the size to reach for a file whose own is not known. If it has a small open, whose backing file the kernel
// may be about to open, that is only SmallSize.
func Unknown(hasSmallOpen bool) uint64 {
	if hasSmallOpen {
		return SmallSize
	}
	return unbounded
}

// DropPages is that of fusedev.Conn.
func (f *File) DropPages(from, to uint64) {
	f.conn.report("drop the pages of", f.Node, f.conn.DropPages(f.Node, from, to))
}
