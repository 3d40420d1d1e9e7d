package mount

import (
	"errors"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/frontend/mount/fusedev"
	"github.com/shoal-fs/shoal/internal/frontend/mount/thread"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// create answers only after the commit, since the kernel tells inotify of the file as soon as it has the answer.
func (ops *nameOps) create(r *request, dir *node) error {
	in, rest := fusedev.Parse[fuse.CreateIn](r)
	name, _ := fusedev.CutName(rest)
	at, op := place{dir, name}, fsop.Create{Name: name, Mode: in.Mode, WillClose: in.Flags&unix.O_ACCMODE != unix.O_RDONLY}.WithUmask(in.Umask)
	repeated := ops.trailOf(r.Thread()).mayRepeat() || r.Replayed()
	return ops.changeNames(r, func() error { return ops.createOrOpen(r, at, op, in.Flags, repeated) }, at)
}

// tmpfile makes a file with no name.
func (ops *nameOps) tmpfile(r *request, dir *node) error {
	in, _ := fusedev.Parse[fuse.CreateIn](r)
	attr, err := ops.newInode(r, dir, fsop.Create{Mode: in.Mode, Unnamed: true, WillClose: true}.WithUmask(in.Umask))
	if err != nil {
		return err
	}
	n := ops.referenceUnplaced(ops.idOf(attr.Ino), &attr)
	attr.Nlink = 1 // the kernel takes one off (d_tmpfile in fs/dcache.c)
	return ops.answerCreate(r, dir, n, in.Flags|openedByMaker, func() (fsop.Attr, error) { return attr, nil })
}

// setCreator records that the caller's next GETATTR is part of its open, unless a timeout may spare it that request.
func (n *node) setCreator(caller thread.ID) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.attrExpiry == 0 {
		n.creator = caller
	}
}

// takeCreator reports, once, whether a GETATTR is that of the open that made the file.
func (n *node) takeCreator(caller thread.ID) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	creator := n.creator
	n.creator = 0
	if creator == 0 || creator != caller {
		return false
	}
	n.bare.end()
	return true
}

// createOrOpen answers once the file exists.
func (ops *nameOps) createOrOpen(r *request, at place, op fsop.Create, flags uint32, repeated bool) error {
	for {
		attr, err := ops.newInode(r, at.dir, op)
		if err == nil {
			n, _ := ops.reference(r.Thread(), &attr, at)
			n.setCreator(r.Thread())
			ops.noteRoute(r, ops.trailOf(r.Thread()), at, &fsop.Inode{Attr: attr})
			return ops.answerCreate(r, at.dir, n, flags, func() (fsop.Attr, error) { return attr, nil })
		}
		if !errors.Is(err, unix.EEXIST) || flags&unix.O_EXCL != 0 {
			return err
		}
		if err := ops.openExisting(r, at, flags, repeated); !errors.Is(err, unix.ENOENT) {
			return err
		}
	}
}

// openExisting answers a CREATE that another mount came before. The kernel takes the file for new, so it checks no
// permission and truncates nothing.
func (ops *nameOps) openExisting(r *request, at place, flags uint32, repeated bool) error {
	found, err := ops.client.Lookup(r.Context(), at.dir.ino, at.name)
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
	inode, _, err := ops.inodeOf(r.Context(), &found)
	if err != nil {
		return err
	}
	attr := inode.Attr
	if err := ops.mayOpenExisting(r, &attr, accessFor(flags), repeated); err != nil {
		return err
	}
	if known := ops.node(ops.idOf(attr.Ino)); known != nil && known.isOpen() && !repeated {
		return unix.ESTALE // the reply would set the size of a file that may have pages
	}
	n, _ := ops.reference(r.Thread(), &attr, at)
	return ops.answerCreate(r, at.dir, n, flags&^openedByMaker|openedByOther, func() (fsop.Attr, error) {
		if flags&unix.O_TRUNC != 0 {
			n.changers.addAnyone()
		}
		if flags&unix.O_TRUNC == 0 {
			return attr, nil
		}
		return ops.client.SetAttr(r.Context(), userOf(r), fsop.SetAttr{Ino: n.ino, Size: new(uint64(0)), MtimeNow: true})
	})
}

// mayOpenExisting checks the caller. One that cannot be seen, and whose groups or capabilities matter, is left to the kernel,
// which looks the name up again after ESTALE. It does so only once.
func (ops *nameOps) mayOpenExisting(r *request, attr *fsop.Attr, want uint32, repeated bool) error {
	may := func(user fsop.User) bool {
		if ops.client.Facts().SquashRoot {
			user = user.Squashed()
		}
		return user.May(attr, want)
	}
	user, seen := r.Thread().User(r.Uid, r.Gid)
	if !seen {
		user = fsop.User{UID: r.Uid, GID: r.Gid}
	}
	outsider := fsop.User{UID: r.Uid, GID: r.Gid, Limited: true}
	member := fsop.User{UID: r.Uid, GID: attr.GID, Limited: true}
	switch {
	case seen && may(user), may(outsider) && may(member) && attr.ACL == "":
		return nil
	case !seen && !repeated:
		return unix.ESTALE
	case !seen && may(user):
		return nil
	}
	return unix.EACCES
}

// answerCreate gives the kernel a node that has been referenced for it, with the attributes that last returns.
func (ops *nameOps) answerCreate(r *request, dir, n *node, flags uint32, last func() (fsop.Attr, error)) error {
	opened, err := ops.opened(r, n, flags)
	var attr fsop.Attr
	if err == nil {
		if attr, err = ops.changeFile(r, n, fileChange{bytes: flags&unix.O_TRUNC != 0, setsSize: true, under: dir}, last); err != nil {
			ops.closeHandle(ops.takeHandle(opened.Fh))
		}
	}
	if err != nil {
		ops.Forget(n.id, 1)
		return err
	}
	ops.sizes.noteOpen(r, n, flags)
	r.Reply(fusedev.Bytes(&fuse.CreateOut{EntryOut: ops.entryOut(n, &attr, current), OpenOut: opened}))
	return nil
}
