package namespace

import (
	"math"
	"slices"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/level"
	"github.com/shoal-fs/shoal/internal/base/rule"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// A file is finished once it lists no writer. Its Closer is the last of those who have written it and not closed it, and its
// Writers are the others. These are all the ways in which that changes:
//
//	what happens                                  the writer is
//	1. it changes the file's bytes                the Closer, if it has promised to tell of its close
//	2. another does                               among the Writers
//	3. it tells of a close that covers its bytes  dropped
//	4. it tells of a close that does not          kept, and told so that it can tell again
//	5. it has left, and is the Closer             kept, since nobody has mended its half file
//	6. it has left, and is among the Writers      dropped if another has begun since its last sign of life, or has emptied the file
//	7. the list is full, and it is the oldest     merged into one unnamed writer, who has left once all who have the file open have
//
// A writer has left after a minute in which it has neither written the file nor named it as open. Case 6 is judged when a new
// writer begins, and from then on for as long as somebody watches the file.

// RuleAwaitEarlierWriters keeps a file unfinished while a writer whose bytes are gone, or who is no longer listed, still has it open.
var RuleAwaitEarlierWriters = rule.Declare("a writer is dropped only once it has closed the file or has left")

// mostWriters bounds inode.Writers. Below level.JudgedWriters the bound is mostWritersAtFirst, and the oldest is just dropped.
const mostWriters, mostWritersAtFirst = 256, 32

// forGood is a writer.Overtaken that follows any sign of life.
const forGood fsop.Time = math.MaxInt64

// HasLeft reports whether a client has surely stopped writing a file, which it last changed at a position, and has shown no life
// since a time. The zero client stands for all.
type HasLeft func(client ident.Client, file ident.Ino, wrote ident.Pos, since fsop.Time) bool

// isUnfinished is what a watcher goes by.
func (node *inode) isUnfinished() bool {
	return node.Closer != 0 || len(node.Writers) > 0 || node.Short
}

// withoutWriters leaves the original list alone, since decoded inodes share theirs.
func (node *inode) withoutWriters(drop func(writer) bool) []writer {
	return slices.DeleteFunc(slices.Clone(node.Writers), drop)
}

func (t *Txn) judgesWriters() bool {
	return level.JudgedWriters.Open(t.Level()) && RuleAwaitEarlierWriters.Kept()
}

// displaceCloser is cases 2 and 7.
func (t *Txn) displaceCloser(node *inode) {
	if node.Closer == 0 || !level.EarlierWriters.Open(t.Level()) {
		return
	}
	all := append(slices.Clone(node.Writers), writer{Client: node.Closer, Wrote: node.DataVersion})
	switch {
	case !t.judgesWriters():
		all = all[max(0, len(all)-mostWritersAtFirst):]
	case len(all) > mostWriters:
		all[1] = writer{Wrote: all[1].Wrote, Overtaken: forGood}
		all = all[1:]
	}
	node.Closer, node.Writers = 0, all
}

// overtake notes that the Writers' parts no longer count unless they show life after a time.
func (t *Txn) overtake(node *inode, at fsop.Time) {
	if t.judgesWriters() {
		for i := range node.Writers {
			node.Writers[i].Overtaken = max(node.Writers[i].Overtaken, at)
		}
	}
}

// passTo makes the record's closer the file's. It comes before the file gets the record's DataVersion.
func (t *Txn) passTo(node *inode) {
	if t.closer != 0 && node.Closer == t.closer {
		return
	}
	isCloser := func(w writer) bool { return w.Client == t.closer && t.closer != 0 }
	isNew := !slices.ContainsFunc(node.Writers, isCloser)
	node.Writers = node.withoutWriters(isCloser)
	if t.displaceCloser(node); isNew {
		node.Writers = node.withoutWriters(func(w writer) bool { return t.hasLeft != nil && t.hasLeft(w.Client, node.Ino, w.Wrote, forGood) })
		t.overtake(node, t.now)
	}
	node.Closer = t.closer
}

// noteEmptied follows the record's passTo, if nothing is left of the other writers' bytes.
func (t *Txn) noteEmptied(node *inode) {
	if node.Writers = slices.Clone(node.Writers); !t.judgesWriters() && t.closer != 0 {
		node.Writers = nil
	}
	t.overtake(node, forGood)
}

// DropLeftWriters is case 6. It reports whether the file has writers that may yet come under that.
func (t *Txn) DropLeftWriters(file ident.Ino, hasLeft HasLeft) (more bool, _ error) {
	node, _, err := get[inode](t.Map, inodeKey(file))
	if err != nil {
		return false, err
	}
	kept := node.withoutWriters(func(w writer) bool { return w.Overtaken != 0 && hasLeft(w.Client, file, w.Wrote, w.Overtaken) })
	if len(kept) < len(node.Writers) {
		node.Writers, t.Summary.LastChange = kept, t.pos
		t.putRow(inodeKey(file), &node)
	}
	return slices.ContainsFunc(kept, func(w writer) bool { return w.Overtaken != 0 }), nil
}

// lastWriteOf returns the last change of a writer that the file lists, or zero.
func (node *inode) lastWriteOf(client ident.Client) ident.Pos {
	if client == 0 {
		return 0
	} else if node.Closer == client {
		return node.DataVersion
	} else if i := slices.IndexFunc(node.Writers, func(w writer) bool { return w.Client == client }); i >= 0 {
		return node.Writers[i].Wrote
	}
	return 0
}

// dropWriter is case 3, and reports whether it has changed the inode.
func (t *Txn) dropWriter(node *inode, by ident.Client, last fsop.FileVersion) bool {
	switch wrote := node.lastWriteOf(by); {
	case wrote == 0, last.Version != 0 && wrote > max(last.Version, t.SalvagedAt) && RuleLateClose.Kept():
		return false
	case node.Closer == by:
		node.Closer = 0
	default:
		node.Writers = node.withoutWriters(func(w writer) bool { return w.Client == by })
	}
	return true
}

// StillWriting is case 4. It returns a client's last changes to those of some files that still list it.
func (v View) StillWriting(client ident.Client, closed fsop.FileVersions) (later fsop.FileVersions, _ error) {
	for _, file := range closed {
		node, _, err := get[inode](v.Map, inodeKey(file.Ino))
		if err != nil {
			return nil, err
		} else if wrote := node.lastWriteOf(client); wrote > file.Version {
			later = append(later, fsop.FileVersion{Ino: file.Ino, Version: wrote})
		}
	}
	return later, nil
}
