package mount

import (
	"slices"
	"sync/atomic"

	"github.com/shoal-fs/shoal/internal/frontend/mount/fusedev"
	"github.com/shoal-fs/shoal/internal/frontend/mount/ledger"
	"github.com/shoal-fs/shoal/internal/frontend/mount/thread"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// bounds is the sizes from one to another, both included.
type bounds struct{ least, most uint64 }

func just(size uint64) bounds { return bounds{size, size} }

// anySize is for a file of which a predecessor has left no record.
var anySize = bounds{0, fsop.MaxFileSize}

func (b bounds) has(size uint64) bool    { return b.least <= size && size <= b.most }
func (b bounds) with(size uint64) bounds { return bounds{min(b.least, size), max(b.most, size)} }

// endRecords is a kind of its own, which the keeper does not read. A crash can leave each word old or new. Either is right,
// since a size is saved before the kernel gets it, and is taken out only once no call can have it.
const endRecords ledger.Kind[endRecord] = 32

// endRecord is the part of an endRange that a successor needs for the requests that it replays.
type endRecord struct {
	Node   fusedev.NodeID
	Sizes  bounds
	Raised bounds // The sizes that a lapse has given the kernel lie far from the others. It is zero if there are none.
	Since  uint64 // This request had the inode's lock when the range was last narrowed.
}

// endRange covers every size that the kernel has, or that a call with the inode's lock may have taken from it. It also covers the
// offset of the next piece of an append. A range that is too wide costs only a refusal. The node's lock guards it.
type endRange struct {
	endRecord
	record *ledger.Record[endRecord] // It is nil unless the file is open for writing.

	raising     []uint64 // These sizes are on their way to the kernel.
	unrivalled  uint64   // No write from before this request needs the range.
	refused     piece    // If the last write that was refused has another piece, it is this one.
	passing     bool     // The mount is waiting for the inode's lock.
	unreachable bool     // The mount's last try could not reach the file, so the range may stay wide.

	unseen atomic.Bool   // The file has had a write that is unseen or asynchronous.
	queued atomic.Uint32 // It is the thread.ID that has last asked for the inode's lock of such a file, until that has had it.
}

// queue makes a call by which the mount takes the inode's lock. An unseen writer's next call must not overtake it, or that would
// find its own old end still in the range. It needs no lock.
func (e *endRange) queue(call func() error) error {
	if !e.unseen.Load() {
		return call()
	}
	return thread.Unovertaken(func(self thread.ID) error {
		e.queued.Store(uint32(self))
		defer e.queued.CompareAndSwap(uint32(self), 0)
		return call()
	})
}

// isQueued reports whether the mount is in the queue for the inode's lock. It needs no lock.
func (e *endRange) isQueued() bool {
	waiter := thread.ID(e.queued.Load())
	return waiter != 0 && waiter.AwaitsLock()
}

// piece is a write through a handle at an offset.
type piece struct{ handle, offset uint64 }

// has reports whether a request's offset or size may have come from the kernel's size. The keeper raises that out of reach with no record.
func (e *endRecord) has(size uint64) bool {
	return e.Sizes.has(size) || size > 0 && e.Raised.has(size) || size == outOfReach
}

// isExact reports whether taking the inode's lock would teach the mount nothing.
func (e *endRange) isExact() bool {
	return e.Sizes.least == e.Sizes.most && e.Raised == bounds{} && e.refused == piece{}
}

// noteLock comes before a change that has the inode's lock. It spares a lone writer the look for earlier writes.
func (e *endRange) noteLock(unique uint64) {
	if e.isExact() {
		e.unrivalled = unique
	}
}

// provesLock reports whether a write must have extended the file as its kernel saw it. Even an asynchronous one then keeps the
// inode's lock until its reply (fuse_direct_IO in fs/fuse/file.c).
func (e *endRange) provesLock(unique, end uint64) bool {
	return unique > e.Since && end > max(e.Sizes.most, e.Raised.most)
}

// noteSize comes before the kernel is given a size that the file has had.
func (e *endRange) noteSize(size uint64) {
	e.Sizes = e.Sizes.with(size)
	e.save()
}

// beginRaise keeps a size in the range until the kernel has been given it, though the file may shrink meanwhile.
func (e *endRange) beginRaise(size uint64) (end func()) {
	e.noteSize(max(size, e.Sizes.least))
	e.raising = append(e.raising, size)
	return func() {
		at := slices.Index(e.raising, size)
		e.raising = slices.Delete(e.raising, at, at+1)
	}
}

// noteRaise comes before the kernel is given a size that the file has not had.
func (e *endRange) noteRaise(size uint64) {
	if e.Raised == (bounds{}) {
		e.Raised = just(size)
	}
	e.Raised = e.Raised.with(size)
	e.save()
}

// noteAppend comes before what may be an append. The kernel takes the request's end for the size, wherever the bytes land.
func (e *endRange) noteAppend(offset, end uint64) {
	if e.Sizes.has(offset) || !e.has(offset) {
		e.noteSize(end)
		return
	}
	e.noteRaise(offset)
	e.noteRaise(end)
}

// narrow is for a request that has the inode's lock, so that every later call takes a size which the kernel has yet to be asked
// for. A bound stays if the kernel's size may still lie on that side of the file's.
func (e *endRange) narrow(unique, size uint64, mayBeLess, mayBeMore bool, nextPiece uint64) {
	if !mayBeLess {
		e.Sizes.least = size
	}
	if !mayBeMore && (len(e.raising) == 0 || slices.Max(e.raising) <= size) {
		e.Sizes.most, e.Raised = size, bounds{}
	}
	if e.Since, e.refused = max(e.Since, unique), (piece{}); nextPiece > 0 && !e.has(nextPiece) {
		e.Sizes = e.Sizes.with(nextPiece)
	}
	e.save()
}

func (e *endRange) save() {
	if e.record != nil {
		e.record.Update(func(r *endRecord) { *r = e.endRecord })
	}
}

// keep has the range in the ledger for as long as it is needed.
func (e *endRange) keep(records *ledger.Ledger, id fusedev.NodeID, needed bool) {
	if e.Node = id; needed && e.record == nil {
		e.record = endRecords.Add(records, e.endRecord)
	} else if !needed && e.record != nil {
		e.record.Delete()
		e.record = nil
	}
}

// restoreEnds gives nodes the ranges that a predecessor has left, and returns those nodes. It runs before anything is served.
func restoreEnds(records *ledger.Ledger, nodeOf func(fusedev.NodeID) *node) (restored []*node) {
	for record, saved := range endRecords.All(records) {
		n := nodeOf(saved.Node)
		if n == nil {
			record.Delete()
			continue
		}
		n.ends.endRecord, n.ends.record = saved, record
		restored = append(restored, n)
	}
	return restored
}
