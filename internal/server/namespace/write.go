package namespace

import (
	"cmp"
	"errors"
	"syscall"

	"github.com/shoal-fs/shoal/internal/base/limit"
	"github.com/shoal-fs/shoal/internal/proto/chunk"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

var (
	// batchSize bounds the work that background jobs do under a shard's lock at one time.
	batchSize = limit.Declare("keys in a batch of background work", 1024, 2)
	// maxRecordKeys bounds the chunks that one record drops: 256 GiB of a file.
	maxRecordKeys = limit.Declare("chunks that a record drops", 1<<16, 3)
)

// keptChunkKeys is what dropping a chunk writes if a snapshot keeps it: its row, a past row, the index and a piece.
const keptChunkKeys = 4

// ErrUnfinished means that the Txn has dropped as many chunks as one record can. Commit it, and try again.
var ErrUnfinished = errors.New("the change needs another record")

func (t *Txn) write(req *Request) (fsop.Result, error) {
	w := req.Write
	if err := t.checkPrior(req.Change); err != nil {
		return fsop.Result{}, err
	}
	node, err := t.openedForWrite(req)
	if err != nil {
		return fsop.Result{}, err
	}
	if err := t.dropLeftovers(&node); err != nil {
		return fsop.Result{}, err
	}
	offset, length := w.Offset, uint64(req.PayloadLength)
	if w.Append {
		offset = node.Size
	} else if w.OnlyAtEnd && offset != node.Size {
		return fsop.Result{}, fsop.EndMoved
	}
	if repeated, err := node.takeTurn(w); err != nil {
		return fsop.Result{}, err
	} else if repeated {
		length = 0
	} else if w.IsWriteBack() {
		length = min(length, node.Size-min(offset, node.Size))
	}
	if offset > fsop.MaxFileSize-length {
		return fsop.Result{}, syscall.EFBIG
	}
	if length == 0 {
		return fsop.Result{Attr: node.Attr, Offset: offset}, nil
	}
	for done := uint64(0); done < length; {
		index, within := (offset+done)/chunk.Size, (offset+done)%chunk.Size
		part := min(length-done, chunk.Size-within)
		var c chunkState
		if index < chunksIn(node.Size) {
			if c, _, err = get[chunkState](t.Map, chunkKey(node.Ino, index)); err != nil {
				return fsop.Result{}, err
			}
		}
		p := patch{Offset: uint32(within), Length: uint32(part), PayloadOffset: uint32(done)}
		p.Within = 1 + uint32(min(node.Size-min(node.Size, index*chunk.Size), chunk.Size))
		t.patchChunk(&node, index, c, p, max(c.Length, p.Offset+p.Length))
		done += part
	}
	t.setSize(&node, max(node.Size, offset+length))
	if err := t.contentsChanged(&node, &req.User); err != nil {
		return fsop.Result{}, err
	}
	t.putInode(&node)
	return fsop.Result{Attr: node.Attr, Offset: offset}, nil
}

func (t *Txn) openedForWrite(req *Request) (inode, error) {
	if req.Write != nil && req.Write.Grant != 0 {
		return t.writtenBack(req)
	}
	node, err := t.inode(fsop.AttrKey(req.Subject()))
	if err != nil {
		return node, err
	}
	return node, cmp.Or(mayAlter(&node.Attr, fsop.FixedContents), mayWriteOpened(req, &node.Attr), node.openTo(req.Ticket.Client, RuleChangesRecall))
}

func (t *Txn) setSize(node *inode, size uint64) {
	node.Size, t.Resized = size, t.Resized || size != node.Size
}

func (t *Txn) contentsChanged(node *inode, user *fsop.User) error {
	t.touchData(node)
	node.Short, node.Broken = false, 0
	if !user.KeepsSetID() {
		node.Mode &^= user.SetIDLost(&node.Attr)
	}
	return t.dropCapabilities(node)
}

// patchChunk gives a chunk, which is new if c is zero, its next version.
func (t *Txn) patchChunk(node *inode, index uint64, c chunkState, p patch, length uint32) {
	t.fail(t.keepChunk(node, index, &c))
	p.Ino, p.Previous = node.Ino, c.Version
	t.put(patchKey(t.pos, index), &p)
	t.Summary.Patches++
	t.Summary.DirtyBytes += p.payloadBytes()

	if c.Born == 0 {
		c.Born = t.pos
	}
	node.Allocated = node.Allocated - uint64(c.Length) + uint64(length)
	c.Version, c.Length = t.pos, length
	t.putRow(chunkKey(node.Ino, index), &c)
}

func (t *Txn) resize(node *inode, size uint64, user *fsop.User) error {
	if size > fsop.MaxFileSize {
		return syscall.EFBIG
	}
	if err := t.zeroAtOnce(node, size, node.Size); err != nil {
		return err
	}
	if size <= node.Size { // That also frees what lies past the end.
		node.Reserved = min(node.Reserved, size)
	}
	t.setSize(node, size)
	if err := t.contentsChanged(node, user); err != nil || size > 0 {
		return err
	}
	t.noteEmptied(node)
	return nil
}

func (t *Txn) allocate(req *Request) (fsop.Attr, error) {
	a := req.Allocate
	node, err := t.openedForWrite(req)
	switch {
	case err != nil:
	case a.Length == 0:
		err = syscall.EINVAL
	case a.Length > fsop.MaxFileSize || a.Offset > fsop.MaxFileSize-a.Length:
		err = syscall.EFBIG
	case !node.Leftovers.isEmpty():
		err = t.dropLeftovers(&node)
	case a.Zero:
		err = t.zeroAtOnce(&node, a.Offset, min(a.Offset+a.Length, node.Size))
	}
	if err != nil {
		return fsop.Attr{}, err
	}
	if !a.KeepSize {
		t.setSize(&node, max(node.Size, a.Offset+a.Length))
	}
	node.Reserved = reservedAfter(&node.Attr, a)
	if err := t.contentsChanged(&node, &req.User); err != nil {
		return fsop.Attr{}, err
	}
	t.putInode(&node)
	return node.Attr, nil
}

// reservedAfter returns a file's Reserved after an allocation. It does not know which ranges that has counted, so it takes each
// for a new one, up to the file's whole length.
func reservedAfter(file *fsop.Attr, a *fsop.Allocate) uint64 {
	switch length := max(file.Size, file.Reserved); {
	case a.Reserve:
		return min(max(file.Reserved, file.Allocated)+a.Length, max(length, a.Offset+a.Length))
	case a.Zero && a.Offset < length:
		return file.Reserved - min(file.Reserved, a.Length, length-a.Offset)
	}
	return file.Reserved
}

// zero makes the bytes from one offset up to another read as zeros, in as many records as that takes. It is for a file that
// nobody can read meanwhile.
func (t *Txn) zero(node *inode, from, to uint64) error {
	if err := t.dropLeftovers(node); err != nil {
		return err
	}
	next, err := t.zeroSome(node, from, to)
	if next == 0 || err != nil {
		return err
	}
	t.touchData(node)
	t.putInode(node)
	return ErrUnfinished
}

// zeroSome does as much of that as one record can, and returns the index of the chunk to go on from, or zero if it is done.
// A chunk that keeps no byte is dropped.
func (t *Txn) zeroSome(node *inode, from, to uint64) (next uint64, _ error) {
	if from >= to || node.Allocated == 0 {
		return 0, nil
	}
	var found []indexedChunk
	layers, unfinished, keysEach := 0, false, 1
	if t.Summary.Marked != 0 {
		keysEach = keptChunkKeys
	}
	err := t.eachChunk(node.Ino, from/chunk.Size, chunksIn(to), func(index uint64, c chunkState) bool {
		if layers += int(c.Layers); layers <= maxRecordLayers {
			found = append(found, indexedChunk{index, c})
		}
		unfinished = layers > maxRecordLayers || maxRecordKeys.Reached(len(found)*keysEach)
		return !unfinished
	})
	if err != nil {
		return 0, err
	}
	for _, c := range found {
		start := c.index * chunk.Size
		low, high := uint32(max(from, start)-start), uint32(min(to-start, uint64(c.Length)))
		switch {
		case low >= high:
		case low == 0 && high == c.Length:
			node.Allocated -= uint64(c.Length)
			if err := t.dropChunk(node, c.index, c.chunkState); err != nil {
				return 0, err
			}
		case high == c.Length:
			t.patchChunk(node, c.index, c.chunkState, patch{Offset: low, Length: high - low, Zero: true}, low)
		default:
			t.patchChunk(node, c.index, c.chunkState, patch{Offset: low, Length: high - low, Zero: true}, c.Length)
		}
	}
	if last := len(found) - 1; unfinished && found[last].index+1 < chunksIn(to) {
		next = found[last].index + 1
	}
	return next, nil
}

func (t *Txn) dropChunk(node *inode, index uint64, c chunkState) error {
	if err := t.keepChunk(node, index, &c); err != nil {
		return err
	}
	t.deleteRow(chunkKey(node.Ino, index))
	return cmp.Or(t.releaseBase(index, &c), t.dropLayers(node.Ino, index, &c, 0, c.Layered))
}
