package namespace

import (
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/base/level"
	"github.com/shoal-fs/shoal/internal/base/rule"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// RuleImmutable is what lets kernels keep immutable inodes under no lease.
var RuleImmutable = rule.Declare("an owner refuses to change what is immutable")

// mayAlter fails with EPERM, for root too, if that part of an inode is fixed.
func mayAlter(a *fsop.Attr, part fsop.Fixity) error {
	if a.Fixed&part != 0 && RuleImmutable.Kept() {
		return syscall.EPERM
	}
	return nil
}

func (t *Txn) fix(req *Request) (fsop.Attr, error) {
	add := req.Fix.Add
	node, err := t.inode(fsop.AttrKey(req.Fix.Ino))
	switch {
	case err != nil:
	case add != 0 && add != fsop.WhenReadOnly && add&^fsop.FixedAttrs != fsop.FixedContents,
		add != 0 && (node.Parent == node.Ino || node.Ino == req.Confined.Top()):
		err = syscall.EINVAL
	case req.Fix.UnmovedSince != 0 && node.Named > req.Fix.UnmovedSince:
		err = syscall.ESTALE
	case add&^node.Fixed != 0 && !req.User.Owns(&node.Attr):
		err = syscall.EPERM
	case add&^node.Fixed&fsop.FixedContents != 0 && node.IsDir():
		err = t.checkNoJobIn(node.Ino)
	case add&^node.Fixed&fsop.FixedContents != 0 && t.hasLostWrites(&node, 0):
		err = syscall.EIO
	}
	if err != nil {
		return fsop.Attr{}, err
	}
	if req.Fix.Released {
		t.refund(&node)
	}
	before, outside := node.Fixed, node.Outside
	if add == fsop.WhenReadOnly && !node.IsDir() && level.OutsideNames.Open(t.Level()) {
		node.countInside(req.Fix)
	}
	if add&^before == fsop.WhenReadOnly && req.Fix.Folder == 0 && req.Fix.UnmovedSince != 0 { // It is the top of a walk.
		node.OwnMark = level.OutsideNames.Open(t.Level())
	}
	switch t.addFixity(&node, add); {
	case req.isMakersClose(&node):
		node.Fixed &^= fsop.Unclosed
	case add == 0:
		return node.Attr, nil
	default:
		node.closeIfAbandoned(req)
	}
	if t.fixIfReadOnly(&node); node.Fixed == before && node.Outside == outside {
		return node.Attr, nil
	}
	if err := node.checkStoresSaved(); err != nil {
		return fsop.Attr{}, err
	}
	t.touch(&node)
	if t.putInode(&node); node.IsDir() {
		t.outdate(fsop.AccessKey(node.Ino))
	}
	return node.Attr, nil
}

func (t *Txn) addFixity(node *inode, add fsop.Fixity) {
	if add&^node.Fixed&(fsop.FixedContents|fsop.FixedAttrs) != 0 {
		node.ImmutableAt = t.pos
	}
	node.Fixed |= add
}

// fixIfReadOnly follows each change that may leave a file closed and without write permission. checkStoresSaved must follow it.
// A file that has lost a write is not finished.
func (t *Txn) fixIfReadOnly(node *inode) {
	if node.Fixed == fsop.WhenReadOnly && node.Type() == syscall.S_IFREG && node.Mode&0o222 == 0 && !t.hasLostWrites(node, 0) {
		t.addFixity(node, fsop.FixedContents)
	}
}

// checkStoresSaved has the write lease of a file recalled before that becomes immutable, even if the caller holds it.
func (n *inode) checkStoresSaved() error {
	if n.IsImmutable() && n.Writer != 0 {
		return &WriteLeasedError{n.writeLease()}
	}
	return nil
}

// fixityAtBirth returns what a new inode inherits from its directory.
func fixityAtBirth(dir, born *fsop.Attr) fsop.Fixity {
	switch {
	case dir.Fixed&fsop.WhenReadOnly == 0:
	case born.IsDir():
		return fsop.WhenReadOnly
	case born.Type() == syscall.S_IFREG:
		return fsop.WhenReadOnly | fsop.Unclosed
	}
	return 0
}

func (at *place) passesFixityOn() bool { return at.dir.Fixed&fsop.WhenReadOnly != 0 }

// followFixity checks a step that moves an inode or adds a name to it, and lets it inherit from its new directory.
// A step cannot wait for a recall, so a file with a write lease stays mutable. A mount gives up its own first.
func (t *Txn) followFixity(node *inode, step *LinksStep) error {
	if step.Add > 0 || step.Add == 0 && node.IsDir() {
		if err := mayAlter(&node.Attr, fsop.FixedAttrs); err != nil {
			return err
		}
	}
	names, outside := int64(node.Nlink)+int64(step.Add), int64(0)
	if !node.IsDir() && level.OutsideNames.Open(t.Level()) {
		outside = node.outsideAfter(step)
		node.listStep(step)
	}
	if step.Add == 0 && (node.IsDir() || node.Nlink == 1) && node.Fixed&fsop.WhenReadOnly != 0 && !step.WasWhenReadOnly {
		node.OwnMark = level.OutsideNames.Open(t.Level()) // It may have been named before that level.
	}
	switch {
	case step.WhenReadOnly:
		if node.Fixed |= fsop.WhenReadOnly; node.Writer == 0 {
			t.fixIfReadOnly(node)
		}
	case step.Add == 0 && !node.IsDir() && node.Nlink == 1, names > 0 && outside >= names:
		node.Fixed &^= fsop.WhenReadOnly
	}
	if node.Fixed&fsop.WhenReadOnly == 0 {
		outside, node.OwnMark = 0, false
	}
	node.setOutside(uint32(outside))
	return nil
}

// touchLinks is touch for a LinksStep. Kernels keep the fixed attributes of a file with one name, so a move leaves its ctime alone.
func (t *Txn) touchLinks(node *inode, step *LinksStep) {
	before := node.Ctime
	if t.touch(node); step.Add == 0 && node.Fixed&fsop.FixedAttrs != 0 {
		node.Ctime = before
	}
}

// mayChangeEntries checks the user's right to a directory's entries. Nobody can chmod the inside of an immutable tree, so
// a part of it is for its owner to dismantle, whatever the mode.
func (p *planner) mayChangeEntries(dir *fsop.Attr) error {
	if p.req.Remove == nil || !p.req.Remove.Dismantles {
		if err := mayAlter(dir, fsop.FixedContents); err != nil {
			return err
		}
	} else if dir.IsImmutable() && p.user.Owns(dir) {
		return nil
	} else if dir.IsImmutable() {
		return syscall.EACCES
	}
	if !p.user.May(dir, unix.W_OK) {
		return syscall.EACCES
	}
	return nil
}

// hasChangedSinceFixed is false of every sound inode. It goes by the chunks, since a salvage raises each DataVersion.
func (n *inode) hasChangedSinceFixed(file contents) bool {
	return n.IsImmutable() && (file.newest > n.ImmutableAt || n.Writer != 0)
}
