package namespace

import (
	"errors"
	"syscall"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/chunk"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// A truncation or a punch may take more chunks away than one record can drop. It still takes effect in its first record,
// which marks the rest as leftovers. Those read as holes, and count as allocated until they are dropped. The same request
// goes on to drop them, and if it is cut short, so does the next change of the file's bytes, or its purge.

func (r chunkRange) has(index uint64) bool { return r.First <= index && index < r.End }

func (r chunkRange) isEmpty() bool { return r.First >= r.End }

// zeroAtOnce is zero that needs only this record. The file must have no leftovers.
func (t *Txn) zeroAtOnce(node *inode, from, to uint64) error {
	next, err := t.zeroSome(node, from, to)
	if next == 0 || err != nil {
		return err
	}
	if node.Leftovers = (chunkRange{next, chunksIn(to)}); to < node.Size && to%chunk.Size != 0 {
		node.Leftovers.End-- // that chunk may keep some bytes
		_, err = t.zeroSome(node, max(from, node.Leftovers.End*chunk.Size), to)
	}
	return err
}

// dropLeftovers returns nil if a file has none. Otherwise it uses the record to drop some, and returns ErrUnfinished.
func (t *Txn) dropLeftovers(node *inode) error {
	left := node.Leftovers
	if left.isEmpty() {
		return nil
	}
	next, err := t.zeroSome(node, left.First*chunk.Size, left.End*chunk.Size)
	if err != nil {
		return err
	}
	if node.Leftovers.First = next; next == 0 {
		node.Leftovers = chunkRange{}
	}
	node.Version, t.Summary.LastChange = t.pos, t.pos // only st_blocks changes, and no time
	t.putInode(node)
	return ErrUnfinished
}

// mayLeaveChunks reports whether a change is a truncation or a punch.
func mayLeaveChunks(c *fsop.Change) bool {
	return c.SetAttr != nil && c.SetAttr.Size != nil || c.Allocate != nil && c.Allocate.Zero
}

// cleanUpAfter is dropLeftovers for a request that has its answer.
func (t *Txn) cleanUpAfter(req *Request) error {
	if !mayLeaveChunks(req.Change) {
		return nil
	}
	node, err := t.inode(fsop.AttrKey(req.Subject()))
	if errors.Is(err, syscall.ESTALE) {
		return nil
	} else if err != nil {
		return err
	}
	return t.dropLeftovers(&node)
}

func (v View) leftovers(ino ident.Ino) (chunkRange, error) {
	node, _, err := get[inode](v.Map, inodeKey(ino))
	return node.Leftovers, err
}

// ShownRecipe is Recipe for a reader that comes by an offset in the file, and so must not see leftovers.
func (v View) ShownRecipe(ino ident.Ino, index uint64, from, to uint32) (*Recipe, error) {
	if left, err := v.leftovers(ino); err != nil || left.has(index) {
		return &Recipe{Name: chunk.Name{Ino: ino, Index: index}}, err
	}
	return v.Recipe(ino, index, from, to)
}
