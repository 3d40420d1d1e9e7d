package namespace

import (
	"fmt"
	"syscall"

	"github.com/shoal-fs/shoal/internal/fsck/audit"
	"github.com/shoal-fs/shoal/internal/fsop"
	"github.com/shoal-fs/shoal/internal/ident"
)

// A salvage can leave half of a change that spanned shards. Each repair here is the other half, on one shard.

// Repair makes one repair, and fails with ErrRaced if what it concerns is no longer as fsck saw it.
func (t *Txn) Repair(r *audit.RepairRequest) error {
	switch {
	case r.Inode != nil:
		return t.repairInode(r.Inode)
	case r.Add != nil:
		return t.repairName(r.Add, fsop.Entry{}, r.Add.Entry)
	case r.Drop != nil:
		return t.repairName(r.Drop, r.Drop.Entry, fsop.Entry{})
	}
	return syscall.EINVAL
}

func (t *Txn) repairInode(r *audit.InodeRepair) error {
	node, err := t.inode(fsop.AttrKey(r.Ino))
	switch {
	case err != nil:
		return err
	case node.Version != r.Seen || node.Nlink == 0:
		return ErrRaced
	case node.IsDir():
		node.Parent = r.Parent
		t.outdate(fsop.AccessKey(r.Ino))
	default:
		node.Nlink = max(r.Names, 1)
	}
	t.touch(&node)
	t.putInode(&node)
	return nil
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
	t.giveBirth(made.Ino, &fsop.Inode{Attr: fsop.Attr{Mode: syscall.S_IFDIR | 0o700, Nlink: 2, Parent: ident.Root}})
	return made, t.Repair(&audit.RepairRequest{Add: &made})
}
