package namespace

import (
	"cmp"
	"errors"
	"slices"
	"syscall"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/rule"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// RuleVersionAtBirth is what lets the close of an empty file count. Release 0.5.0 lacks it.
var RuleVersionAtBirth = rule.Declare("a file that is born open has the version that its client was told")

// ErrRaced means that something changed between planning and doing. Plan again, with no old facts.
var ErrRaced = errors.New("the tree changed while the request was being planned")

const permissionBits = 0o7777

// Plan is a change of names, as steps that each touch one shard and take effect together.
type Plan struct {
	Steps []Step
	// Refusal, if set, is the answer once the steps have confirmed what planning saw. They are then not taken.
	Refusal error
}

// Others returns the shards of the plan but one.
func (p *Plan) Others(self ident.Shard) (shards []ident.Shard) {
	for _, step := range p.Steps {
		if s := step.Ino.Shard(); s != self && !slices.Contains(shards, s) {
			shards = append(shards, s)
		}
	}
	return shards
}

// On returns a shard's steps.
func (p *Plan) On(shard ident.Shard) []Step {
	return slices.DeleteFunc(slices.Clone(p.Steps), func(s Step) bool { return s.Ino.Shard() != shard })
}

func accessOf(dir *fsop.Attr) Access {
	return Access{Mode: dir.Mode, UID: dir.UID, GID: dir.GID, Project: dir.Project, Fixed: dir.Fixed, ACL: dir.ACL, DefaultACL: dir.DefaultACL}
}

// run checks and takes steps. It returns the inode that they made or gave a new link, if any.
func (t *Txn) run(steps []Step) (named fsop.Attr, err error) {
	for i, step := range steps {
		switch {
		case step.Birth != nil:
			named = t.giveBirth(step)
		case step.Entry != nil:
			err = t.setEntry(step.Ino, step.Entry)
		case step.Links != nil:
			var attr fsop.Attr
			if attr, err = t.relink(step.Ino, step.Links); step.Links.Add > 0 {
				named = attr
			}
		case step.Tag != nil:
			err = t.tagOnPath(step.Ino, step.Tag)
		case step.Pin != nil:
			err = t.confirmParent(step.Ino, step.Pin)
			t.outdate(pinKey(step.Ino))
		}
		if _, refused := errors.AsType[syscall.Errno](err); refused {
			err = cmp.Or(t.Confirm(steps[i+1:]), err)
		}
		if err != nil {
			return fsop.Attr{}, err
		}
	}
	return named, nil
}

// Confirm fails with ErrRaced if a name that the steps would change is no longer as planning saw it. A refusal
// that is about the inode behind a name counts only if the name still leads there.
func (t *Txn) Confirm(steps []Step) error {
	for _, step := range steps {
		if step.Entry != nil {
			if err := t.confirmEntry(step.Ino, step.Entry); err != nil {
				return err
			}
		}
	}
	return nil
}

func (t *Txn) confirmEntry(dir ident.Ino, step *EntryStep) error {
	attr, entry, err := t.Lookup(dir, step.Name)
	if err == nil && (entry != step.Was || accessOf(&attr) != step.Access || attr.Nlink == 0) {
		err = ErrRaced
	}
	return err
}

// CreateRoot is the first record of shard 0. Like /tmp, the root is open to all until its owner says otherwise.
func (t *Txn) CreateRoot() { t.createRoot(syscall.S_ISVTX | 0o777) }

// ReplaceRoot stands in for a root that is lost. Nobody knows whom that kept out, so only root may enter this one.
func (t *Txn) ReplaceRoot() { t.createRoot(0o700) }

func (t *Txn) createRoot(mode uint32) {
	t.giveBirth(Step{Ino: ident.Root, Birth: &fsop.Inode{Attr: fsop.Attr{Mode: syscall.S_IFDIR | mode, Nlink: 2, Parent: ident.Root}}})
}

func (t *Txn) giveBirth(step Step) fsop.Attr {
	ino, node := step.Ino, inode{Attr: step.Birth.Attr, Target: step.Birth.Target, Maker: step.Maker}
	node.Ino, node.Atime, t.born = ino, t.now, ino
	if !node.IsDir() {
		node.Folder, node.Parent = node.Parent, 0
	}
	if node.Nlink == 0 {
		node.Queued = t.pos
		t.queueOrphan(ino, t.pos)
	}
	t.touchData(&node)
	if node.Closer = step.Closer; node.Closer != 0 && RuleVersionAtBirth.Kept() {
		node.DataVersion = ino.Born() // The closer goes by the version in the vote, and an intent is finished in a later record.
	}
	t.putInode(&node)
	t.outdate(fsop.AccessKey(ino))
	return node.Attr
}

func (step *EntryStep) onlyConfirms() bool { return step.Becomes == step.Was }

// setEntry needs only its own name and the directory's permissions, so intents on different names can share a
// directory: what they do to its times and link count commutes.
func (t *Txn) setEntry(ino ident.Ino, step *EntryStep) error {
	if err := t.confirmEntry(ino, step); err != nil {
		return err
	}
	t.outdate(fsop.NameKey(ino, step.Name))
	if step.onlyConfirms() { // it still holds the name
		return nil
	}
	dir, err := t.inode(fsop.AccessKey(ino))
	if err != nil {
		return err
	}
	if step.Was.Type == syscall.S_IFDIR {
		dir.Nlink--
		t.Deserted = append(t.Deserted, ino)
	}
	if step.Becomes.Type == syscall.S_IFDIR {
		dir.Nlink++
	}
	t.touchData(&dir)
	t.putInode(&dir)
	if step.Becomes.Ino == 0 {
		t.deleteRow(entryKey(ino, step.Name))
	} else {
		t.putRow(entryKey(ino, step.Name), &step.Becomes)
	}
	if step.Was.Ino != 0 && step.Becomes.Ino != 0 {
		t.notePublication(ino, step)
	}
	t.Named = append(t.Named, fsop.Named{Dir: ino, Name: step.Name, Entry: step.Becomes})
	t.outdate(fsop.ListingKey(ino))
	return nil
}

func (t *Txn) relink(ino ident.Ino, step *LinksStep) (fsop.Attr, error) {
	node, err := t.inode(fsop.AttrKey(ino))
	if err == nil || errors.Is(err, syscall.ESTALE) {
		err = cmp.Or(t.checkFitToPublish(&node, step), err)
	}
	if err == nil {
		err = cmp.Or(t.checkNotHeld(&node), node.reprieve(step), t.followFixity(&node, step))
	}
	if err == nil && step.Parent != 0 {
		err = t.unheld(pinKey(ino))
	}
	if err == nil && step.Add == 0 && node.Nlink == 0 && !node.Purging && !node.IsDir() {
		// Only a name that a salvage has brought back can be moved now, and a repair that is under way may miss it.
		err = t.revive(&node)
	}
	switch {
	case step.Add <= 0 && (errors.Is(err, syscall.ESTALE) || err == nil && node.Nlink == 0):
		// The inode is gone for good. So the entry's step finds its name gone too, unless a salvage left that behind.
		if err == nil { // An intent must keep a repair from reviving it, or the step could be refused when it is taken again.
			t.outdate(fsop.AttrKey(ino))
		}
		return fsop.Attr{}, nil
	case err != nil:
	case step.Owner != nil && *step.Owner != node.UID, step.Untagged && node.Project != 0 && !t.promised:
		err = ErrRaced
	case node.Queued != 0:
		err = t.nameOrphan(&node)
	case node.Nlink == 0:
		err = syscall.ENOENT
	case node.Nlink >= fsop.MaxLinks && step.Add > 0:
		err = syscall.EMLINK
	case node.IsDir() && step.Add < 0:
		node.Nlink, err = 0, t.checkEmpty(ino)
	default:
		node.Nlink = uint32(int(node.Nlink) + int(step.Add))
	}
	if err != nil {
		return fsop.Attr{}, err
	}
	if step.Parent != 0 {
		node.Parent = step.Parent
	}
	if node.Nlink == 0 {
		t.orphan(&node, step.RemovedIn)
	} else {
		t.noteFormerShard(&node, step.RemovedIn)
	}
	if step.Publishes {
		t.published = cmp.Or(t.published, node.DataVersion)
	}
	node.Named = t.pos
	t.followFolder(&node, step)
	t.touchLinks(&node, step)
	t.followProjects(&node, step)
	t.putInode(&node)
	if node.IsDir() {
		t.outdate(fsop.AccessKey(ino))
	}
	return node.Attr, nil
}

func (t *Txn) checkEmpty(dir ident.Ino) error {
	page, err := t.List(dir, 0, 1)
	if err == nil && len(page.Entries) > 0 {
		return syscall.ENOTEMPTY
	}
	return err
}
