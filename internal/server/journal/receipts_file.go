package journal

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/base/ident"
)

const (
	// SharedMemory is where Linux has a folder that outlives a process, and not the machine's memory.
	SharedMemory = "/dev/shm"
	// receiptsPrefix has the version of the layout of Receipts, which a change of that must raise.
	receiptsPrefix = "shoal-receipts-1-"
	// staleReceipts is how old a file must be for another node on the machine to delete it, unless a process has it.
	staleReceipts = 10 * time.Minute
)

// MapReceipts returns a volume's receipts from a file in a folder, which must be in memory. They stay mapped and locked until
// the process ends, so that a process on a copy of the volume cannot use them meanwhile. remove deletes the file.
func MapReceipts(folder string, volume ident.Volume) (_ *Receipts, remove func(), _ error) {
	var stat unix.Statfs_t
	if err := unix.Statfs(folder, &stat); err != nil || stat.Type != unix.TMPFS_MAGIC {
		return nil, nil, errors.Join(fmt.Errorf("%s is not a tmpfs", folder), err)
	}
	path := filepath.Join(folder, receiptsPrefix+volume.String())
	file, err := lockOwn(path, os.O_CREATE)
	if err != nil {
		return nil, nil, err
	}
	defer file.Close() // the mapping keeps the lock
	removeStaleReceipts(folder)
	const size = unsafe.Sizeof(Receipts{})
	if err := unix.Fallocate(int(file.Fd()), 0, 0, int64(size)); err != nil { // or a full folder would kill the process at a store
		return nil, nil, &os.PathError{Op: "allocate", Path: path, Err: err}
	}
	memory, err := unix.MmapPtr(int(file.Fd()), 0, nil, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return nil, nil, &os.PathError{Op: "map", Path: path, Err: err}
	}
	return (*Receipts)(memory), func() { _ = os.Remove(path) }, nil // one that stays is removed as stale
}

// lockOwn opens a file that no other user can have written, and that no other process has locked.
func lockOwn(path string, flag int) (*os.File, error) {
	file, err := os.OpenFile(path, os.O_RDWR|unix.O_NOFOLLOW|flag, 0o600)
	if err != nil {
		return nil, err
	}
	var stat unix.Stat_t
	if err = unix.Fstat(int(file.Fd()), &stat); err == nil && (int(stat.Uid) != os.Geteuid() || stat.Mode != unix.S_IFREG|0o600 || stat.Nlink != 1) {
		err = errors.New("it is not this user's private file")
	}
	if err == nil {
		err = unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB)
	}
	if err != nil {
		return nil, errors.Join(&os.PathError{Op: "lock", Path: path, Err: err}, file.Close())
	}
	return file, nil
}

// removeStaleReceipts deletes the files of nodes that never came back. A node without its file only cannot vouch.
func removeStaleReceipts(folder string) {
	paths, _ := filepath.Glob(filepath.Join(folder, receiptsPrefix+"*")) // the pattern is sound
	for _, path := range paths {
		if info, err := os.Lstat(path); err != nil || time.Since(info.ModTime()).Abs() < staleReceipts {
			continue
		}
		if file, err := lockOwn(path, 0); err == nil {
			_, _ = os.Remove(path), file.Close() // the next start tries again
		}
	}
}
