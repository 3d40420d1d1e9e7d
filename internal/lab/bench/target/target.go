// Package target is what a benchmark runs on: one view of a shared tree, through a mount point or a Go client.
package target

import "io/fs"

// FS is one view of a tree. Names are relative to its root, and errors match those of package io/fs.
type FS interface {
	// Stat returns the size of a file.
	Stat(name string) (size int64, err error)
	// Lstat returns the permissions of a name, without following it.
	Lstat(name string) (fs.FileMode, error)
	// Open takes the flags of os.OpenFile.
	Open(name string, flag int) (File, error)
	Mkdir(name string) error
	Rename(from, to string) error
	Chmod(name string, mode fs.FileMode) error
	Truncate(name string, size int64) error
	// Remove removes a file or an empty directory.
	Remove(name string) error
	List(dir string) ([]Entry, error)
}

// Entry is a name in a directory.
type Entry struct {
	Name  string
	IsDir bool
}

// File is an open file. ReadAt is short only at the end of the file, where it may return io.EOF.
type File interface {
	ReadAt(p []byte, offset int64) (int, error)
	// ReadMapped fills p through a private mapping, if the target has those.
	ReadMapped(p []byte, offset int64) error
	WriteAt(p []byte, offset int64) (int, error)
	Size() (int64, error)
	Sync() error
	// Lock takes or gives up an exclusive flock, if the target has locks.
	Lock(held bool) error
	Close() error
}
