// Package view is what a check runs on: one client's view of the tree, through a mount point or the Go client.
package view

import "context"

// FS is one view of a tree. Names are relative to its root, and errors wrap a syscall.Errno. Each method is a single
// call of the file system, so that it can be recorded as one operation.
type FS interface {
	// Open takes the flags of os.OpenFile.
	Open(name string, flag int) (File, error)
	Stat(name string) (Attr, error)
	Chmod(name string, perm uint32) error
	Mkdir(name string) error
	Rmdir(name string) error
	Unlink(name string) error
	Link(from, to string) error
	Rename(from, to string) error
	Symlink(target, name string) error
	Readlink(name string) (string, error)
	// List returns the names in a directory of no more than a few dozen.
	List(dir string) ([]string, error)
	Close() error
}

// Cancellable is what a Go client can do besides.
type Cancellable interface {
	// Derive returns a view whose calls, and those of the files that it opens, end when cancel is called.
	Derive() (fs FS, cancel context.CancelCauseFunc)
}

// Publisher is also what a Go client can do.
type Publisher interface {
	MakeImmutable(name string) error
}

// Kernel is what a mount can do besides, with the files that it has opened.
type Kernel interface {
	GetXattr(file File, name string) (string, error)
	SetXattr(file File, name, value string, exclusive bool) error
	RemoveXattr(file File, name string) error
	// TryLock locks the whole file for this descriptor alone, or fails with EAGAIN.
	TryLock(file File) (unlock func() error, err error)
}

// File is an open file.
type File interface {
	// ReadAt is short only at the end of the file, which is no error.
	ReadAt(p []byte, offset int64) (int, error)
	WriteAt(p []byte, offset int64) error
	// Append needs a file opened with O_APPEND.
	Append(p []byte) error
	Truncate(size int64) error
	Stat() (Attr, error)
	Close() error
}

// Attr is the attributes that a check compares.
type Attr struct {
	Ino   uint64
	Size  int64
	Perm  uint32
	Links int
}

const (
	filePerm = 0o644
	dirPerm  = 0o755
)
