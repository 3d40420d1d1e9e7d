package volume

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/base/fdreserve"
)

// Disk is a folder of files. Every change is durable when its call returns. A crash during a write may keep any of
// its sectors. The bytes of a write that failed may be read back although they are not durable.
type Disk interface {
	fmt.Stringer
	// Lock claims the folder, creating it if need be, or fails with ErrInUse. It comes before any other call.
	Lock() (io.Closer, error)
	List() ([]string, error)
	// Open opens a file, creating it if need be.
	Open(name string) (File, error)
	Remove(name string) error
	// Free returns by how many bytes the files could grow.
	Free() (int64, error)
}

// File is one file of a Disk. Its methods may be called concurrently. It is an alias, so that a Disk need not import
// this package.
type File = interface {
	io.ReaderAt
	io.Closer
	// Write stores the concatenation of parts. It may change the list, but not the bytes.
	Write(offset int64, parts ...[]byte) error
	// Resize cuts the file short, or writes zeros up to size.
	Resize(size int64) error
	// Fill writes copies of one sector from one offset up to another. Both are multiples of its size.
	Fill(from, to int64, sector []byte) error
	Size() (int64, error)
}

// unbounded is the free space of a disk that has no size.
const unbounded = 1 << 60

// ErrInUse means that another process has the folder.
var ErrInUse = errors.New("another process is using it; stop that node, or give this one a folder of its own")

// Dir is the Disk of a real folder.
type Dir string

func (d Dir) String() string { return string(d) }

// Lock implements Disk.
func (d Dir) Lock() (io.Closer, error) { return d.lock() }

func (d Dir) lock() (*os.File, error) {
	if err := os.MkdirAll(string(d), 0o700); err != nil {
		return nil, err
	}
	if err := syncDir(filepath.Dir(string(d))); err != nil {
		return nil, err
	}
	folder, err := os.Open(string(d))
	if err != nil {
		return nil, err
	}
	if err = unix.Flock(int(folder.Fd()), unix.LOCK_EX|unix.LOCK_NB); errors.Is(err, unix.EWOULDBLOCK) {
		err = ErrInUse
	}
	if err != nil {
		return nil, errors.Join(err, folder.Close())
	}
	return folder, nil
}

// List implements Disk.
func (d Dir) List() ([]string, error) {
	entries, err := os.ReadDir(string(d))
	names := make([]string, len(entries))
	for i, entry := range entries {
		names[i] = entry.Name()
	}
	return names, err
}

// Open implements Disk. It syncs the file, since a killed process may have left bytes that are only in the page cache.
func (d Dir) Open(name string) (File, error) {
	file, err := d.open(name)
	return realFile{file}, err
}

func (d Dir) open(name string) (*os.File, error) {
	file, err := fdreserve.OpenFile(filepath.Join(string(d), name), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	if err := errors.Join(file.Sync(), syncDir(string(d))); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

// Remove implements Disk.
func (d Dir) Remove(name string) error {
	if err := os.Remove(filepath.Join(string(d), name)); err != nil {
		return err
	}
	return syncDir(string(d))
}

// Free implements Disk.
func (d Dir) Free() (int64, error) {
	var stat unix.Statfs_t
	if err := unix.Statfs(string(d), &stat); err != nil {
		return 0, &os.PathError{Op: "statfs", Path: string(d), Err: err}
	}
	if stat.Blocks == 0 { // the file system has no size, as ramfs has none
		return unbounded, nil
	}
	return int64(stat.Bavail) * stat.Frsize, nil
}

func syncDir(path string) error {
	folder, err := fdreserve.OpenFile(path, os.O_RDONLY, 0)
	if err != nil {
		return err
	}
	return errors.Join(folder.Sync(), folder.Close())
}

type realFile struct{ *os.File }

const (
	maxWriteParts = 1024 // IOV_MAX
	zeroPiece     = 256 << 10
	// zeroWrite sets the size of the folios in the page cache. Ext4 goes through the whole of a folio at each later write and sync.
	zeroWrite = 32 << 10
)

func (f realFile) Write(offset int64, parts ...[]byte) error {
	for len(parts) > 0 {
		n, err := unix.Pwritev(int(f.Fd()), parts[:min(len(parts), maxWriteParts)], offset)
		if err != nil {
			return &os.PathError{Op: "write", Path: f.Name(), Err: err}
		}
		offset += int64(n)
		for len(parts) > 0 && n >= len(parts[0]) {
			n -= len(parts[0])
			parts = parts[1:]
		}
		if n > 0 {
			parts[0] = parts[0][n:]
		}
	}
	if err := unix.Fdatasync(int(f.Fd())); err != nil {
		return &os.PathError{Op: "sync", Path: f.Name(), Err: err}
	}
	return nil
}

func (f realFile) Resize(size int64) error {
	end, err := f.Size()
	if err != nil {
		return err
	}
	if size < end {
		return errors.Join(f.Truncate(size), f.Sync())
	}
	return f.Fill(end, size, padding[:sector])
}

// Fill syncs piece by piece, so that a commit never waits behind much of it.
func (f realFile) Fill(from, to int64, sector []byte) (err error) {
	filler := bytes.Repeat(sector, zeroWrite/len(sector))
	for ; from < to && err == nil; from = roundUp(from+1, zeroWrite) {
		if next := min(to, roundUp(from+1, zeroWrite)); next == to || next%zeroPiece == 0 {
			err = f.Write(from, filler[:next-from])
		} else {
			_, err = f.WriteAt(filler[:next-from], from)
		}
	}
	return err
}

func (f realFile) Size() (int64, error) {
	info, err := f.Stat()
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}
