// Package directio reads files past the kernel's page cache, which costs more than the disk does once little of a file
// fits in it. Short reads are sent in batches and hold no thread.
package directio

import (
	"errors"
	"io"
	"os"
	"sync/atomic"

	"golang.org/x/sys/unix"
)

// PageSize divides the offset, the length and the address of every read.
const PageSize = 4 << 10

// Pages returns the whole pages that have the bytes from one offset up to another.
func Pages(from, to int64) (offset int64, length int) {
	offset = from / PageSize * PageSize
	return offset, int((to - offset + PageSize - 1) / PageSize * PageSize)
}

// File is a file that is open for reading. Its descriptor is closed by the last Release.
type File struct {
	file  *os.File
	fd    uint32
	holds atomic.Int32
}

// Open returns a File that is held once. It is read through the page cache unless direct is set and its file system allows that.
func Open(path string, direct bool) (*File, error) {
	flags := os.O_RDONLY
	if direct {
		flags |= unix.O_DIRECT
	}
	file, err := os.OpenFile(path, flags, 0)
	if direct && errors.Is(err, unix.EINVAL) {
		return Open(path, false)
	} else if err != nil {
		return nil, err
	}
	f := &File{file: file, fd: uint32(file.Fd())}
	_ = unix.Fadvise(int(f.fd), 0, 0, unix.FADV_RANDOM) // only spares the disk the kernel's reading ahead
	f.holds.Store(1)
	return f, nil
}

// Hold keeps the file open until one more Release. It must be held already.
func (f *File) Hold() { f.holds.Add(1) }

// Release ends a hold.
func (f *File) Release() {
	if f.holds.Add(-1) == 0 {
		f.file.Close()
	}
}

// ReadAt is short only at the end of the file, which is no error.
func (f *File) ReadAt(into []byte, offset int64) (int, error) {
	n, err := f.file.ReadAt(into, offset)
	if errors.Is(err, io.EOF) || n%PageSize != 0 && errors.Is(err, unix.EINVAL) { // The next read was not aligned.
		err = nil
	}
	return n, err
}
