package diskcache

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/proto/chunk"
)

const (
	// ownFolder is made inside the user's folder, which may be open to all, or hold other things.
	ownFolder = "shoal-cache"

	// The cache leaves one part in spareShare of its disk's bytes and inodes free for the machine's jobs, and at most mostSpare bytes.
	spareShare = 20
	mostSpare  = 4 << 30

	listedAtOnce = 1024
)

var errInUse = errors.New("another mount or program is filling this cache, so this one only reads it: give each a folder of its own")

// folder is the cache's own, which no other user can enter. It is held open, so that nobody can swap it for another.
type folder struct {
	root *os.Root
	self *os.File // holds the lock
}

func openFolder(parent string) (_ *folder, err error) {
	path, f := filepath.Join(parent, ownFolder), new(folder)
	if err := os.MkdirAll(path, 0o700); err != nil {
		return nil, err
	}
	if f.root, err = os.OpenRoot(path); err != nil {
		return nil, err
	}
	if f.self, err = f.root.Open("."); err == nil {
		err = f.makePrivate(path)
	}
	if err != nil {
		f.close()
		return nil, err
	}
	return f, nil
}

// makePrivate refuses a folder that another user may have chosen, or put files in.
func (f *folder) makePrivate(path string) error {
	opened, err := f.self.Stat()
	if err != nil {
		return err
	}
	named, err := os.Lstat(path)
	switch {
	case err != nil:
		return err
	case !os.SameFile(opened, named):
		return fmt.Errorf("%q is a symbolic link: remove it", path)
	case int(statOf(opened).Uid) != os.Geteuid():
		return fmt.Errorf("%q belongs to another user: remove it, or choose another folder", path)
	case opened.Mode()&0o022 != 0:
		return fmt.Errorf("other users can write to %q: remove it", path)
	case opened.Mode().Perm() != 0o700:
		return f.self.Chmod(0o700)
	}
	return nil
}

func (f *folder) close() {
	f.self.Close()
	f.root.Close()
}

// open passes O_NONBLOCK, which means nothing for a file, and spares package os the calls that set it and clear it.
func (f *folder) open(file string, flag int) (*os.File, error) {
	return f.root.OpenFile(file, flag|unix.O_NONBLOCK, 0o600)
}

// lock makes this process the folder's only writer, so that its index accounts for every file.
func (f *folder) lock() error {
	err := unix.Flock(int(f.self.Fd()), unix.LOCK_EX|unix.LOCK_NB)
	if errors.Is(err, unix.EWOULDBLOCK) {
		return errInUse
	}
	return err
}

// list yields the chunks' files, and passes over any others. It can be called only once.
func (f *folder) list(yield func(chunk.Name, fs.FileInfo) bool) error {
	for {
		infos, err := f.self.Readdir(listedAtOnce)
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		for _, info := range infos {
			if name, ours := parseFileName(info.Name()); ours && !yield(name, info) {
				return nil
			}
		}
	}
}

func (f *folder) remove(name chunk.Name) error {
	if err := f.root.Remove(fileName(name)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// room returns how many more bytes and files the disk can take. Either is negative if the cache must give some back.
func (f *folder) room() (bytes, files int64, _ error) {
	var disk unix.Statfs_t
	if err := unix.Fstatfs(int(f.self.Fd()), &disk); err != nil {
		return 0, 0, err
	}
	bytes = int64(disk.Bavail)*disk.Bsize - min(int64(disk.Blocks)*disk.Bsize/spareShare, mostSpare)
	if disk.Files == 0 { // Btrfs, for one, has no limit on inodes.
		return bytes, math.MaxInt32, nil
	}
	return bytes, int64(disk.Ffree) - int64(disk.Files/spareShare), nil
}
