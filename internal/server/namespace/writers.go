package namespace

import (
	"slices"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/level"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// A file is finished once all who have written it have closed it. Its Closer is the last of those, and its Writers are the others.
// One whose machine has died never closes, so it keeps the file unfinished until a new writer comes, who takes the file over.

// mostWriters bounds inode.Writers. The one that has gone longest without a write makes room.
const mostWriters = 32

// HasLeft reports whether a client has surely stopped writing a file, which it last changed at a position.
type HasLeft func(client ident.Client, file ident.Ino, wrote ident.Pos) bool

// isUnfinished is what a watcher goes by.
func (node *inode) isUnfinished() bool {
	return node.Closer != 0 || len(node.Writers) > 0 || node.Short
}

// withoutWriters leaves the original list alone, since decoded inodes share theirs.
func (node *inode) withoutWriters(drop func(writer) bool) []writer {
	return slices.DeleteFunc(slices.Clone(node.Writers), drop)
}

func (t *Txn) addWriter(node *inode, w writer) {
	if level.EarlierWriters.Open(t.Level()) {
		node.Writers = append(slices.Clip(node.Writers[max(0, len(node.Writers)+1-mostWriters):]), w)
	}
}

// passTo makes the record's closer the file's. It comes before the file gets the record's DataVersion.
func (t *Txn) passTo(node *inode) {
	if t.closer != 0 && node.Closer == t.closer {
		return
	}
	if node.Closer != 0 {
		t.addWriter(node, writer{node.Closer, node.DataVersion})
	}
	isCloser := func(w writer) bool { return w.Client == t.closer }
	if node.Closer = t.closer; slices.ContainsFunc(node.Writers, isCloser) {
		node.Writers = node.withoutWriters(isCloser)
		return
	}
	node.Writers = node.withoutWriters(func(w writer) bool {
		return t.hasLeft != nil && t.hasLeft(w.Client, node.Ino, w.Wrote)
	})
}

// dropWriter takes in a client's close of a file, and reports whether that has changed the inode.
func (t *Txn) dropWriter(node *inode, by ident.Client, last fsop.FileVersion) bool {
	covers := func(w writer) bool {
		reopened := last.Version != 0 && w.Wrote > max(last.Version, t.SalvagedAt) && RuleLateClose.Kept()
		return by != 0 && w.Client == by && !reopened
	}
	switch {
	case covers(writer{node.Closer, node.DataVersion}):
		node.Closer = 0
	case slices.ContainsFunc(node.Writers, covers):
		node.Writers = node.withoutWriters(covers)
	default:
		return false
	}
	return true
}
