package namespace

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/chunk"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// A clone of a file is born on its source's shard, and its chunks are further users of the source's pieces. No pack is
// ever shared between shards, so every count changes in one log.

// UnflushedError means that a file cannot be cloned while it needs the log. Try again once the patches Through are flushed.
type UnflushedError struct{ Through ident.Pos }

func (e *UnflushedError) Error() string {
	return fmt.Sprintf("record %d is not flushed yet", e.Through)
}

type indexedChunk struct {
	index uint64
	chunkState
}

// clone carries out a fsop.Clone.
func (t *Txn) clone(req *Request) (fsop.Result, error) {
	mark, err := t.privateMark(req)
	if err != nil {
		return fsop.Result{}, err
	}
	source, from, err := t.cloneSource(req, mark)
	if err != nil {
		return fsop.Result{}, err
	}
	var node inode
	if req.Clone.Into != 0 {
		if node, err = t.unfinishedClone(req, &from); err != nil {
			return fsop.Result{}, err
		}
	}
	chunks, size, err := source.chunksToClone(&from, node.Size/chunk.Size)
	if err == nil && req.Clone.Into == 0 {
		isBusy := req.Flushed && slices.ContainsFunc(chunks, func(c indexedChunk) bool { return c.needs(c.Version) })
		if !source.past && (isBusy || size < from.Size) {
			return fsop.Result{}, t.markForClone(req, &from)
		}
		node, err = t.bearClone(req, source, &from, size == from.Size)
	}
	if err == nil {
		err = t.preload(len(chunks), func(i int) error { return t.previewPieces(chunks[i].index, &chunks[i].chunkState) })
	}
	for i := 0; err == nil && i < len(chunks); i++ {
		err = t.cloneChunk(&from, &node, chunks[i])
	}
	if _, unflushed := errors.AsType[*UnflushedError](err); unflushed && req.Clone.Promptly {
		return fsop.Result{}, fsop.AwaitsFlush
	} else if err != nil {
		return fsop.Result{}, err
	}
	if mark != nil && size == from.Size {
		t.spendMark(mark)
	}
	mtime := node.Mtime
	t.touchData(&node)
	if node.Size, node.Mtime = size, mtime; node.Short {
		node.ClonedShort = node.DataVersion
	}
	if t.putInode(&node); req.For != nil { // A runner that dies asks for no refund, so its copy is charged only once it is named.
		t.refund(&node)
	}
	return fsop.Result{Attr: node.Attr, Offset: from.Size, Token: from.DataVersion}, nil
}

// cloneSource returns the file to be cloned, and the view that has it.
func (t *Txn) cloneSource(req *Request, private *Mark) (source View, from inode, err error) {
	source = t.View
	if number := req.Clone.Snapshot; number != 0 {
		past, err := t.Snapshot(number)
		if source = past.View; err != nil {
			return source, from, err
		}
	} else if private != nil {
		source = t.at(private).View
	}
	if from, err = source.inode(fsop.AttrKey(req.Clone.From)); err != nil {
		return source, from, err
	} else if from.Purging || req.Confined != 0 && from.Project != req.Confined {
		return source, from, syscall.ESTALE
	} else if !req.User.May(&from.Attr, unix.R_OK) {
		return source, from, syscall.EACCES
	}
	return source, from, cmp.Or(regular(&from.Attr), from.openTo(req.Ticket.Client, RuleReadsRecall))
}

// unfinishedClone returns the file that an earlier request has begun.
func (t *Txn) unfinishedClone(req *Request, from *inode) (inode, error) {
	node, err := t.inode(fsop.AttrKey(req.Clone.Into))
	switch {
	case err != nil:
	case node.Queued == 0 || node.Size%chunk.Size != 0 || !node.Leftovers.isEmpty() || node.IsImmutable() || !req.User.Owns(&node.Attr):
		err = syscall.EINVAL
	case from.DataVersion != req.Clone.Version || node.Size >= from.Size:
		err = syscall.EBUSY
	}
	return node, err
}

// chunksToClone returns a batch of a file's chunks from an index on, and the size of a clone that has them.
func (v View) chunksToClone(file *inode, first uint64) (chunks []indexedChunk, size uint64, _ error) {
	size = file.Size
	err := v.eachChunk(file.Ino, first, chunksIn(file.Size), func(index uint64, c chunkState) bool {
		if batchSize.Reached(len(chunks)) {
			size = index * chunk.Size
			return false
		}
		chunks = append(chunks, indexedChunk{index, c})
		return true
	})
	return slices.DeleteFunc(chunks, func(c indexedChunk) bool { return file.Leftovers.has(c.index) }), size, err
}

// bearClone makes the new inode. It gets its name at once if it is whole, and its folder is on this shard.
func (t *Txn) bearClone(req *Request, source View, from *inode, whole bool) (inode, error) {
	create := fsop.Create{Dir: req.Clone.Dir, Mode: from.Mode, Unnamed: !whole || req.Clone.Dir.Shard() != t.shard}
	if !create.Unnamed {
		create.Name = req.Clone.Name
	}
	steps, err := (&planner{txn: t, req: req, user: &req.User}).create(&create)
	if err == nil {
		_, err = t.run(steps)
	}
	if err != nil {
		return inode{}, err
	}
	node, _, err := get[inode](t.Map, inodeKey(steps[0].Ino))
	node.Atime, node.Mtime = from.Atime, from.Mtime
	short := from.Short || req.Clone.Snapshot == 0 && t.hasLostWrites(from, 0)
	if !short && req.Clone.Snapshot != 0 && err == nil {
		short, err = t.wasBarredIn(req.Clone.Snapshot, from)
	}
	node.Short = short
	all, xattrsErr := source.Xattrs(&from.Attr)
	if all = req.User.Copies(&from.Attr, &node.Attr, all); len(all) > 0 {
		node.HasXattrs = true
		t.putRow(xattrsKey(node.Ino), &xattrs{All: all})
	}
	if node.Fixed &^= fsop.Unclosed; !create.Unnamed {
		t.fixIfReadOnly(&node)
	}
	return node, cmp.Or(err, xattrsErr)
}

func (t *Txn) cloneChunk(from, node *inode, c indexedChunk) error {
	if c.needs(c.Version) {
		return &UnflushedError{Through: from.DataVersion}
	}
	pieces := len(c.pieces(c.index))
	if err := t.share(Address{from.Ino, c.index}, &c.chunkState); err != nil {
		return err
	}
	if len(c.pieces(c.index)) > pieces { // Then this is the live row, since a past one has only pieces.
		t.putRow(chunkKey(from.Ino, c.index), &c.chunkState)
	}
	c.Born, node.Allocated = t.pos, node.Allocated+uint64(c.Length)
	t.putRow(chunkKey(node.Ino, c.index), &c.chunkState)
	return t.addUser(c.index, &c.chunkState, +1)
}
