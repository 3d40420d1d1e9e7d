package lone

import (
	"errors"
	"fmt"
	"os"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

// Bare is an operation that a change cannot do without.
type Bare struct {
	Name  string
	Place Place // of the far end, for a round trip
	Do    func() error
}

const syncName = "4 KiB write and fdatasync"

// Sync overwrites blocks of a file in dir. That is the cheapest sync there is, since no metadata has to be saved.
func Sync(dir string) (_ Bare, end func() error, _ error) {
	const blocks = 256
	file, err := os.CreateTemp(dir, ".shoal-bench-")
	if err != nil {
		return Bare{}, nil, fmt.Errorf("timing a sync: %w", err)
	}
	data, next := make([]byte, writeSize), 0
	overwrite := func() error {
		_, err := file.WriteAt(data, int64(next%blocks)*writeSize)
		next++
		return err
	}
	err = os.Remove(file.Name())
	for next < blocks && err == nil {
		err = overwrite()
	}
	if err := errors.Join(err, file.Sync()); err != nil {
		return Bare{}, nil, errors.Join(err, file.Close())
	}
	return Bare{Name: syncName, Do: func() error { return errors.Join(overwrite(), unix.Fdatasync(int(file.Fd()))) }}, file.Close, nil
}

type emptyFileSystem struct{ fuse.RawFileSystem }

func (emptyFileSystem) StatFs(<-chan struct{}, *fuse.InHeader, *fuse.StatfsOut) fuse.Status {
	return fuse.OK
}

// FUSECall mounts a file system that does nothing, and calls statfs on it, which the kernel never caches.
func FUSECall() (_ Bare, end func() error, _ error) {
	dir, err := os.MkdirTemp("", "shoal-bench-fuse-")
	if err != nil {
		return Bare{}, nil, err
	}
	server, err := fuse.NewServer(emptyFileSystem{fuse.NewDefaultRawFileSystem()}, dir, &fuse.MountOptions{Name: "empty", DirectMount: true})
	if err != nil {
		return Bare{}, nil, errors.Join(fmt.Errorf("timing a FUSE call: %w", err), os.Remove(dir))
	}
	go server.Serve()
	call := func() error {
		for {
			if err := unix.Statfs(dir, new(unix.Statfs_t)); !errors.Is(err, unix.EINTR) {
				return err
			}
		}
	}
	return Bare{Name: "FUSE call", Do: call}, func() error { return errors.Join(server.Unmount(), os.Remove(dir)) }, nil
}
