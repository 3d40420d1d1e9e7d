package client

import (
	"errors"
	"io/fs"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/fsop"
)

// Mkdir makes a directory, with perm less the umask.
func (f *FS) Mkdir(name string, perm fs.FileMode) error {
	at, err := f.placeOf(name)
	if err == nil {
		_, err = f.create(at, syscall.S_IFDIR|unixMode(perm&^f.umask), "")
	}
	return f.pathError("mkdir", name, err)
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
		}
	}
	return err
}

// Symlink makes newname a symbolic link to oldname.
func (f *FS) Symlink(oldname, newname string) error {
	at, err := f.placeOf(newname)
	if err == nil {
		_, err = f.create(at, syscall.S_IFLNK|0o777, oldname)
	}
	return f.linkError("symlink", oldname, newname, err)
}

func (f *FS) create(at place, mode uint32, linkTarget string) (fsop.Attr, error) {
	if err := f.mayMake(at, mode&syscall.S_IFMT); err != nil {
		return fsop.Attr{}, err
	}
	return f.client.Create(f.ctx, f.user, fsop.Create{Dir: at.dir, Name: at.name, Mode: mode, Target: linkTarget})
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

// Link makes newname a hard link to oldname.
func (f *FS) Link(oldname, newname string) error {
	return f.linkError("link", oldname, newname, f.link(oldname, newname))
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
	_, err = f.client.Link(f.ctx, f.user, fsop.Link{Dir: at.dir, Name: at.name, Ino: old.Ino})
	return err
}

// Rename moves a file or directory in one step. As rename(2) does, it replaces a file, or an empty directory.
func (f *FS) Rename(oldpath, newpath string) error {
	return f.linkError("rename", oldpath, newpath, f.rename(oldpath, newpath))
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
	if from.wantDir || to.wantDir {
		if t, err := f.lookup(from); err != nil {
			return err
		} else if t.Ino != 0 && t.Type != syscall.S_IFDIR {
			return syscall.ENOTDIR
		}
	}
	return f.client.Rename(f.ctx, f.user, fsop.Rename{Dir: from.dir, Name: from.name, NewDir: to.dir, NewName: to.name})
}

// Remove removes a file or an empty directory.
func (f *FS) Remove(name string) error {
	at, err := f.placeOf(name)
	if err == nil {
		err = f.remove(at)
	}
	return f.pathError("remove", name, err)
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
	at, err := f.placeOf(path)
	if err != nil {
		return f.pathError("remove", path, unlessGone(err))
	}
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

func unlessGone(err error) error {
	if errors.Is(err, syscall.ENOENT) || errors.Is(err, syscall.ESTALE) {
		return nil
	}
	return err
}
