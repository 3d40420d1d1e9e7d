package client

import (
	"io/fs"
	"path"
	"syscall"
	"time"

	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// Attr is what [fs.FileInfo.Sys] points to.
type Attr struct {
	Ino          uint64 // never reused
	Nlink        uint32
	UID, GID     uint32
	Atime, Ctime time.Time
	Immutable    bool // see [FS.MakeImmutable]
}

// Stat describes a file, following symbolic links.
func (f *FS) Stat(name string) (fs.FileInfo, error) { return f.stat("stat", name, true) }

// Lstat describes a file, or the symbolic link itself.
func (f *FS) Lstat(name string) (fs.FileInfo, error) { return f.stat("lstat", name, false) }

func (f *FS) stat(op, name string, follow bool) (fs.FileInfo, error) {
	inode, err := f.inodeAt(name, follow)
	if err != nil {
		return nil, f.pathError(op, name, err)
	}
	return &fileInfo{path.Base(name), inode.Attr}, nil
}

// Readlink returns the target of a symbolic link.
func (f *FS) Readlink(name string) (string, error) {
	inode, err := f.inodeAt(name, false)
	if err == nil && inode.Type() != syscall.S_IFLNK {
		err = syscall.EINVAL
	}
	return inode.Target, f.pathError("readlink", name, err)
}

func (f *FS) inodeAt(name string, follow bool) (fsop.Inode, error) {
	return afresh(func() (fsop.Inode, error) {
		t, err := f.existing(name, follow)
		if err != nil {
			return fsop.Inode{}, err
		}
		return f.inodeOf(t)
	})
}

type fileInfo struct {
	name string
	attr fsop.Attr
}

func (i *fileInfo) Name() string       { return i.name }
func (i *fileInfo) Size() int64        { return int64(i.attr.Size) }
func (i *fileInfo) Mode() fs.FileMode  { return fileMode(i.attr.Mode) }
func (i *fileInfo) ModTime() time.Time { return time.Unix(0, int64(i.attr.Mtime)) }
func (i *fileInfo) IsDir() bool        { return i.attr.IsDir() }
func (i *fileInfo) String() string     { return fs.FormatFileInfo(i) }

func (i *fileInfo) Sys() any {
	a := &i.attr
	return &Attr{uint64(a.Ino), a.Nlink, a.UID, a.GID, time.Unix(0, int64(a.Atime)), time.Unix(0, int64(a.Ctime)), a.IsImmutable()}
}

var specialBits = [...]struct {
	unix uint32
	mode fs.FileMode
}{{syscall.S_ISUID, fs.ModeSetuid}, {syscall.S_ISGID, fs.ModeSetgid}, {syscall.S_ISVTX, fs.ModeSticky}}

func fileMode(unix uint32) fs.FileMode {
	mode := fs.FileMode(unix).Perm()
	for _, bit := range specialBits {
		if unix&bit.unix != 0 {
			mode |= bit.mode
		}
	}
	switch unix & syscall.S_IFMT {
	case syscall.S_IFDIR:
		mode |= fs.ModeDir
	case syscall.S_IFLNK:
		mode |= fs.ModeSymlink
	case syscall.S_IFIFO:
		mode |= fs.ModeNamedPipe
	case syscall.S_IFSOCK:
		mode |= fs.ModeSocket
	case syscall.S_IFBLK:
		mode |= fs.ModeDevice
	case syscall.S_IFCHR:
		mode |= fs.ModeDevice | fs.ModeCharDevice
	}
	return mode
}

// unixMode leaves the type out.
func unixMode(mode fs.FileMode) uint32 {
	unix := uint32(mode.Perm())
	for _, bit := range specialBits {
		if mode&bit.mode != 0 {
			unix |= bit.unix
		}
	}
	return unix
}
