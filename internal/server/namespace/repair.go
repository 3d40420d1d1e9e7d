package namespace

import (
	"fmt"
	"slices"
	"syscall"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/audit"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// A salvage can leave half of a change that spanned shards. Each repair here is the other half, on one shard.

// Repair makes one repair, and fails with ErrRaced if what it concerns is no longer as fsck saw it.
func (t *Txn) Repair(r *audit.RepairRequest) error {
	switch {
	case r.Inode != nil:
		return t.repairInode(r.Inode)
	case r.Mark != nil:
		return t.repairMark(r.Mark)
	case r.Hold != 0:
		return t.holdNames(r.Hold, t.now)
	case r.Release != 0:
		return t.holdNames(r.Release, 0)
	case r.GiveBack != nil:
		note := r.GiveBack
		return t.repairName(&note.Name, note.Entry, note.Replaced)
	case r.Add != nil:
		return t.repairName(r.Add, fsop.Entry{}, r.Add.Entry)
	case r.Drop != nil:
		return t.repairName(r.Drop, r.Drop.Entry, fsop.Entry{})
	}
	return syscall.EINVAL
}

// holdNames only lets a repair end. That checks for itself whether the names have stood still.
func (t *Txn) holdNames(ino ident.Ino, at fsop.Time) error {
	node, found, err := get[inode](t.Map, inodeKey(ino))
	if found && err == nil {
		node.HeldAt = at
		t.putRow(inodeKey(ino), &node)
	}
	return err
}

// checkNotHeld has a change of names tried again later. Another owner's clock may have been ahead.
func (t *Txn) checkNotHeld(node *inode) error {
	if node.HeldAt != 0 && !t.promised && time.Duration(t.now-node.HeldAt).Abs() < audit.HoldTerm {
		return ErrRaced
	}
	return nil
}

func (t *Txn) repairInode(r *audit.InodeRepair) error {
	node, err := t.inode(fsop.AttrKey(r.Ino))
	switch {
	case err != nil:
		return err
	case node.Named != r.Seen || node.Purging:
		return ErrRaced
	case node.Nlink == 0:
		if err := t.revive(&node); err != nil {
			return err
		}
	}
	if node.Named = t.pos; node.IsDir() {
		node.Nlink, node.Parent = max(node.Nlink, 2), r.Parent // one that was removed is empty
		t.outdate(fsop.AccessKey(r.Ino))
	} else {
		node.Nlink = max(r.Names, 1)
	}
	if len(node.Stakes) > 0 {
		t.doubt(&node)
	}
	t.touch(&node)
	t.putInode(&node)
	return nil
}

// repairMark freezes nothing. The file's next chmod does.
func (t *Txn) repairMark(r *audit.MarkRepair) error {
	node, err := t.inode(fsop.AttrKey(r.Ino))
	switch {
	case err != nil:
		return err
	case node.IsImmutable() || len(r.Folders) == 0 || node.OwnMark && r.Inside == 0,
		node.Named != r.Seen || node.Fixed != r.Fixed || NamesDue(&node.Attr) != int64(len(r.Folders)):
		return ErrRaced
	}
	if !node.IsDir() {
		known := append([]ident.Ino{node.Folder}, node.OtherFolders...)
		if slices.Sort(known); slices.Equal(known, slices.Sorted(slices.Values(r.Folders))) { // Its mark may be its own.
			return ErrRaced
		}
		node.Folder, node.OtherFolders = r.Folders[0], r.Folders[1:min(len(r.Folders), mostFolders)]
	}
	outside := uint32(0)
	if r.Inside > 0 {
		node.Fixed, outside = node.Fixed|fsop.WhenReadOnly, uint32(len(r.Folders))-r.Inside
	} else {
		node.Fixed &^= fsop.WhenReadOnly
	}
	if node.Fixed != r.Fixed || node.Outside != outside {
		t.touch(&node)
	}
	node.Outside, node.Listed, node.ListsInside = outside, nil, false
	if t.putInode(&node); node.IsDir() {
		t.outdate(fsop.AccessKey(node.Ino))
	}
	return nil
}

// revive takes an inode out of the queue of orphans. Undoing half of a removal loses nothing, and finishing it may.
func (t *Txn) revive(node *inode) error {
	err := t.Map.Scan(key(classOrphan), key(classOrphan+1), func(queued string, _ []byte) bool {
		if ident.Ino(number(queued, 1)) == node.Ino {
			node.Queued = ident.Pos(number(queued, 0))
		}
		return node.Queued == 0
	})
	if err != nil || node.Queued == 0 {
		return err
	}
	return t.nameOrphan(node)
}

// Sight returns what an inode says of its names. One that is being purged counts as gone.
func (v View) Sight(ino ident.Ino) (audit.Sighting, error) {
	node, err := v.inode(fsop.AttrKey(ino))
	if err == nil && node.Purging {
		err = syscall.ESTALE
	}
	if err != nil {
		return audit.Sighting{}, err
	}
	seen := audit.Sighting{
		Claim: audit.Claim{Entry: fsop.Entry{Ino: ino, Type: node.Type()}, Names: NamesDue(&node.Attr), Parent: node.Parent}, Named: node.Named,
	}
	if !node.IsDir() && node.Fixed&fsop.WhenReadOnly != 0 {
		seen.Folders = append([]ident.Ino{node.Folder}, node.OtherFolders...)
	}
	return seen, nil
}

func (t *Txn) repairName(name *audit.Name, was, becomes fsop.Entry) error {
	dir, _, err := t.Lookup(name.Dir, name.Name)
	if err != nil {
		return err
	}
	return t.setEntry(name.Dir, &EntryStep{Name: name.Name, Was: was, Becomes: becomes, Access: accessOf(&dir)})
}

// MakeLostAndFound adds a directory to the root, for inodes that have no name. It is always a new one, and only root
// may enter it, since a file's lost directory may have been all that kept it private.
func (t *Txn) MakeLostAndFound() (audit.Name, error) {
	made := audit.Name{
		Dir: ident.Root, Name: fmt.Sprintf("lost+found.%d", t.pos),
		Entry: fsop.Entry{Ino: ident.NewIno(t.shard, t.pos), Type: syscall.S_IFDIR},
	}
	t.giveBirth(Step{Ino: made.Ino, Birth: &fsop.Inode{Attr: fsop.Attr{Mode: syscall.S_IFDIR | 0o700, Nlink: 2, Parent: ident.Root}}})
	return made, t.Repair(&audit.RepairRequest{Add: &made})
}
