package namespace

import (
	"cmp"
	"slices"
	"syscall"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/level"
)

// SmallFileBytes is the size up to which a file is fetched along with the others of its folder.
const SmallFileBytes = 512 << 10

// mostFolders bounds the names of a file whose folders it knows.
const mostFolders = 64

// followFolder comes after a step has changed the inode's count of links. It keeps Folder on a name that is left.
func (t *Txn) followFolder(node *inode, step *LinksStep) {
	if node.IsDir() || node.Nlink == 0 || !level.OtherFolders.Open(t.Level()) {
		node.Folder = cmp.Or(step.Folder, node.Folder)
		return
	}
	folders := append([]ident.Ino{node.Folder}, node.OtherFolders...)
	if i := slices.Index(folders, step.From); i >= 0 {
		folders = slices.Delete(folders, i, i+1)
	}
	if step.Add == 0 || step.Add > 0 && node.Nlink == 1 {
		folders = slices.Insert(folders, 0, step.To)
	} else if step.Add > 0 {
		folders = append(folders, step.To)
	}
	if folders = folders[:min(len(folders), int(node.Nlink), mostFolders)]; len(folders) > 0 {
		node.Folder, node.OtherFolders = folders[0], folders[1:]
	}
}

// Folder returns where a small file was made. It is zero for a large one, and for one of format 1.
func (v View) Folder(ino ident.Ino) (ident.Ino, error) {
	node, _, err := get[inode](v.Map, inodeKey(ino))
	if node.Size > SmallFileBytes || node.Type() != syscall.S_IFREG {
		return 0, err
	}
	return node.Folder, err
}

// SmallFile reads all that opening an inode takes, whatever intents hold it. It returns where the bytes are if it is a
// small file that is wholly in a pack, and otherwise nil.
func (v View) SmallFile(ino ident.Ino) (*Placement, error) {
	node, _, err := get[inode](v.Map, inodeKey(ino))
	if err != nil || node.Type() != syscall.S_IFREG || node.Allocated == 0 {
		return nil, err
	}
	c, found, err := get[chunkState](v.Map, chunkKey(ino, 0))
	if err != nil || !found || node.Size > SmallFileBytes || c.Version != c.BaseVersion || c.Origin != 0 {
		return nil, err
	}
	p := &Placement{Location: c.Base}
	p.Name.Ino, p.Name.Version = ino, c.Version
	return p, nil
}
