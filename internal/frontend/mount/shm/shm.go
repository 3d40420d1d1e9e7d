// Package shm is memory that outlives a process: a sparse file in memory, which each process in turn maps.
package shm

import (
	"fmt"
	"os"
	"slices"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"
)

// New returns an empty file for Map. The name shows only in /proc.
func New(name string) (*os.File, error) {
	fd, err := unix.MemfdCreate(name, unix.MFD_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("make shared memory: %w", err)
	}
	return os.NewFile(uintptr(fd), name), nil
}

// Version tells layouts apart. It must change with the layout, or with the meaning of anything in it.
type Version = atomic.Uint64

// Map returns the file as a T, for the rest of the process's life. T starts with a Version and has no Go pointers. A new
// file is all zeros, and only the pages that are touched take memory. It gets the first of the versions.
func Map[T any](file *os.File, version uint64, alsoKnown ...uint64) (*T, error) {
	size := int64(unsafe.Sizeof(*(*T)(nil)))
	info, err := file.Stat()
	if err == nil && info.Size() < size {
		err = file.Truncate(size)
	}
	if err != nil {
		return nil, fmt.Errorf("size shared memory: %w", err)
	}
	memory, err := unix.Mmap(int(file.Fd()), 0, int(size), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED|unix.MAP_NORESERVE)
	if err == nil {
		err = unix.Madvise(memory, unix.MADV_DONTDUMP)
	}
	if err != nil {
		return nil, fmt.Errorf("map %d MiB of shared memory: %w", size>>20, err)
	}
	found := (*Version)(unsafe.Pointer(&memory[0]))
	if found.CompareAndSwap(0, version); found.Load() != version && !slices.Contains(alsoKnown, found.Load()) {
		return nil, fmt.Errorf("the running mount keeps its state in version %d, and this program in version %d: unmount, and mount again", found.Load(), version)
	}
	return (*T)(unsafe.Pointer(&memory[0])), nil
}
