package mount

import (
	"errors"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/fsop"
	"github.com/shoal-fs/shoal/internal/mount/fusedev"
	"github.com/shoal-fs/shoal/internal/mount/thread"
)

// create answers only after the commit, since the kernel tells inotify of the file as soon as it has the answer.
func (fs *fileSystem) create(r *request, dir *node) error {
	in, rest := fusedev.Parse[fuse.CreateIn](r)
	name, _ := fusedev.CutName(rest)
	at, op := place{dir, name}, fsop.Create{Name: name, Mode: in.Mode}
	return fs.changeNames(r, true, func() error { return fs.createOrOpen(r, at, op, in.Flags) }, at)
}

// setCreator records that the caller's next GETATTR is part of its open, unless a timeout may spare it that request.
func (n *node) setCreator(caller thread.ID) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.passes == 0 {
		n.creator = caller
	}
}

// takeCreator reports, once, whether a GETATTR is that of the open that made the file.
func (n *node) takeCreator(caller thread.ID) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	creator := n.creator
	n.creator = 0
	return creator != 0 && creator == caller
}

// createOrOpen answers once the file exists.
func (fs *fileSystem) createOrOpen(r *request, at place, op fsop.Create, flags uint32) error {
	for {
		attr, err := fs.newInode(r, at.dir, op)
		if err == nil {
			n, _ := fs.reference(r.Thread(), &attr, at)
			n.setCreator(r.Thread())
			out := fuse.CreateOut{EntryOut: entryOut(n, &attr), OpenOut: fs.opened(r, n, fs.client.Open(n.ino), flags)}
			r.Reply(fusedev.Bytes(&out))
			return nil
		}
		if !errors.Is(err, unix.EEXIST) || flags&unix.O_EXCL != 0 {
			return err
		}
		if err := fs.openExisting(r, at.dir, at.name, flags); !errors.Is(err, unix.ENOENT) {
			return err
		}
	}
}

// openExisting answers a CREATE that another mount came before. The kernel takes the file for new, so it checks no
// permission and truncates nothing.
func (fs *fileSystem) openExisting(r *request, dir *node, name string, flags uint32) error {
	found, err := fs.client.Lookup(r.Context(), dir.ino, name)
	switch {
	case err != nil:
		return err
	case found.Ino == 0:
		return unix.ENOENT
	case found.Type == unix.S_IFDIR:
		return unix.EISDIR
	case found.Type != unix.S_IFREG:
		return unix.ESTALE // only a fresh look-up can follow a link or open a special file
	}
	inode, _, err := fs.inodeOf(r.Context(), &found)
	if err != nil {
		return err
	}
	attr := inode.Attr
	if user := fs.userOf(r); !user.May(&attr, accessFor(flags)) {
		return unix.EACCES
	}
	n, _ := fs.reference(r.Thread(), &attr, place{dir, name})
	file := fs.client.Open(attr.Ino)
	if flags&unix.O_TRUNC != 0 {
		attr, err = fs.empty(r, n, file)
	} else {
		err = fs.changedHere(r, n, &attr, attr.Size)
	}
	if err != nil {
		file.Close()
		fs.Forget(n.id, 1)
		return err
	}
	r.Reply(fusedev.Bytes(&fuse.CreateOut{EntryOut: entryOut(n, &attr), OpenOut: fs.opened(r, n, file, flags)}))
	return nil
}
