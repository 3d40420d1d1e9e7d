package namespace

import (
	"syscall"

	"github.com/shoal-fs/shoal/internal/base/ident"
)

// SmallFileBytes is the size up to which a file is fetched along with the others of its folder.
const SmallFileBytes = 512 << 10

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
