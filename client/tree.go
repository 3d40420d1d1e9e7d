package client

import (
	"errors"
	"io/fs"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// Mkdir makes a directory, with perm less the umask.
func (f *FS) Mkdir(name string, perm fs.FileMode) error {
	return f.pathError("mkdir", name, f.make(name, syscall.S_IFDIR|unixMode(perm), ""))
}

// changeAt makes a change to the last name of a path.
func (f *FS) changeAt(path string, change func(place) error) error {
	return changeAfresh(func() error {
		at, err := f.placeOf(path)
		if err != nil {
			return err
		}
		return change(at)
	})
}

func (f *FS) make(path string, mode uint32, linkTarget string) error {
	return f.changeAt(path, func(at place) error {
		_, err := f.create(at, fsop.Create{Mode: mode, Target: linkTarget})
		return err
	})
}

// MkdirAll makes a directory and any parents that it lacks. Several clients may make the same one at once.
func (f *FS) MkdirAll(path string, perm fs.FileMode) error {
	if t, err := f.existing(path, true); err == nil && t.Type == syscall.S_IFDIR {
		return nil
	} else if err == nil {
		return f.pathError("mkdir", path, syscall.ENOTDIR)
	}
	if slash := strings.LastIndexByte(strings.TrimRight(path, "/"), '/'); slash > 0 {
		if err := f.MkdirAll(path[:slash], perm); err != nil {
			return err
		}
	}
	err := f.Mkdir(path, perm)
	if errors.Is(err, syscall.EEXIST) {
		if t, again := f.existing(path, true); again == nil && t.Type == syscall.S_IFDIR {
			return nil
		} else if isNoAnswer(again) {
			return f.pathError("mkdir", path, again)
		}
	}
	return err
}

// Symlink makes newname a symbolic link to oldname.
func (f *FS) Symlink(oldname, newname string) error {
	return f.linkError("symlink", oldname, newname, f.make(newname, syscall.S_IFLNK|0o777, oldname))
}

func (f *FS) create(at place, op fsop.Create) (fsop.Attr, error) {
	if err := f.mayMake(at, op.Mode&syscall.S_IFMT); err != nil {
		return fsop.Attr{}, err
	}
	op.Dir, op.Name = at.dir, at.name
	return f.client.Create(f.ctx, f.user, op.WithUmask(uint32(f.umask)))
}

// mayMake checks what the spelling of a path says against making an entry of this type there.
func (f *FS) mayMake(at place, fileType uint32) error {
	if !at.special() && (!at.wantDir || fileType == syscall.S_IFDIR) {
		return nil
	}
	t, err := f.lookup(at)
	switch {
	case err != nil:
		return err
	case t.Ino != 0:
		return syscall.EEXIST
	}
	return syscall.ENOENT
}

// Link makes newname a hard link to oldname. As on Linux with fs.protected_hardlinks, the user must own the file, or be
// able to read and write it.
func (f *FS) Link(oldname, newname string) error {
	return f.linkError("link", oldname, newname, changeAfresh(func() error { return f.link(oldname, newname) }))
}

func (f *FS) link(oldname, newname string) error {
	old, err := f.existing(oldname, false)
	if err != nil {
		return err
	}
	at, err := f.placeOf(newname)
	if err != nil {
		return err
	}
	if err := f.mayMake(at, old.Type); err != nil {
		return err
	}
	if err := f.mayLink(old); err != nil {
		return err
	}
	_, err = f.client.Link(f.ctx, f.user, fsop.Link{Dir: at.dir, Name: at.name, Ino: old.Ino})
	if errors.Is(err, syscall.ENOENT) {
		if now, again := f.existing(oldname, false); again == nil && now.Ino != old.Ino {
			return syscall.ESTALE // the file has lost its last name to another
		} else if isNoAnswer(again) {
			return again
		}
	}
	return err
}

func (f *FS) mayLink(old target) error {
	if f.user.UID == 0 {
		return nil
	}
	inode, err := f.inodeOf(old)
	if err != nil || inode.UID == f.user.UID {
		return err
	}
	const setgidProgram = syscall.S_ISGID | syscall.S_IXGRP
	setsID := inode.Mode&syscall.S_ISUID != 0 || inode.Mode&setgidProgram == setgidProgram
	if old.Type != syscall.S_IFREG || setsID || !f.user.May(&inode.Attr, unix.R_OK|unix.W_OK) {
		return syscall.EPERM
	}
	return nil
}

// Rename moves a file or directory in one step. As rename(2) does, it replaces a file, or an empty directory.
func (f *FS) Rename(oldpath, newpath string) error {
	return f.linkError("rename", oldpath, newpath, changeAfresh(func() error { return f.rename(oldpath, newpath) }))
}

func (f *FS) rename(oldpath, newpath string) error {
	from, err := f.placeOf(oldpath)
	if err != nil {
		return err
	}
	to, err := f.placeOf(newpath)
	if err != nil {
		return err
	}
	if from.special() || to.special() {
		return syscall.EBUSY
	}
	moved, err := f.lookup(from)
	if from.wantDir || to.wantDir {
		if err != nil {
			return err
		} else if moved.Ino != 0 && moved.Type != syscall.S_IFDIR {
			return syscall.ENOTDIR
		}
	}
	err = f.client.Rename(f.ctx, f.user, fsop.Rename{Dir: from.dir, Name: from.name, NewDir: to.dir, NewName: to.name})
	if err == nil && moved.Type == syscall.S_IFDIR {
		_ = f.client.AwaitFollowers(f.ctx, moved.Ino) // The rename has been made.
	}
	return err
}

// Remove removes a file or an empty directory.
func (f *FS) Remove(name string) error {
	return f.pathError("remove", name, f.changeAt(name, f.remove))
}

func (f *FS) remove(at place) error {
	if at.special() {
		return syscall.EINVAL
	}
	err := f.client.Remove(f.ctx, f.user, fsop.Remove{Dir: at.dir, Name: at.name, IsDir: at.wantDir})
	if errors.Is(err, syscall.EISDIR) {
		err = f.client.Remove(f.ctx, f.user, fsop.Remove{Dir: at.dir, Name: at.name, IsDir: true})
	}
	return err
}

// RemoveAll removes a path and all that it holds, without following symbolic links. It removes what it can, and returns
// the first error. A path that does not exist is no error.
func (f *FS) RemoveAll(path string) error {
	at, err := afresh(func() (place, error) { return f.placeOf(path) })
	if err != nil {
		return f.pathError("remove", path, unlessGone(err))
	}
	at.wantDir = false // a final slash follows no link here
	return f.removeAll(at, path)
}

func (f *FS) removeAll(at place, path string) error {
	err := f.remove(at)
	if !errors.Is(err, syscall.ENOTEMPTY) && !errors.Is(err, syscall.EACCES) {
		return f.pathError("remove", path, unlessGone(err))
	}
	dir, lookupErr := f.lookup(at)
	switch {
	case lookupErr == nil && dir.Ino == 0:
		return nil
	case isNoAnswer(lookupErr):
		return f.pathError("remove", path, lookupErr)
	case lookupErr != nil || dir.Type != syscall.S_IFDIR:
		return f.pathError("remove", path, err)
	}
	if err := f.empty(dir, path); err != nil {
		return err
	}
	at.wantDir = true
	return f.pathError("remove", path, unlessGone(f.remove(at)))
}

func (f *FS) empty(dir target, path string) (first error) {
	if _, err := f.permitted(dir, unix.R_OK); err != nil {
		return f.pathError("open", path, unlessGone(err))
	}
	for names := (cursor{dir: dir.Ino}); !names.ended; {
		entries, err := names.next(f)
		if err != nil {
			return f.pathError("readdir", path, unlessGone(err))
		}
		for _, entry := range entries {
			err := f.removeAll(place{dir.Ino, entry.Name, entry.Type == syscall.S_IFDIR}, path+"/"+entry.Name)
			if first == nil {
				first = err
			}
		}
	}
	return first
}

// isNoAnswer reports whether a look at the tree has failed, and so says nothing of it.
func isNoAnswer(err error) bool {
	return errors.Is(err, syscall.EINTR) || errors.Is(err, syscall.EIO) || errors.Is(err, syscall.ENOTCONN)
}

func unlessGone(err error) error {
	if errors.Is(err, syscall.ENOENT) || errors.Is(err, syscall.ESTALE) {
		return nil
	}
	return err
}
