package target

import (
	"errors"
	"io"
	"io/fs"
	"os"

	"golang.org/x/sys/unix"
)

// Mount is the tree under a folder of any file system. It makes the system calls that a C program would: os.File adds
// four more to each open, in trying to poll the file.
type Mount string

// Mounts returns a target for each folder.
func Mounts(folders []string) []FS {
	targets := make([]FS, len(folders))
	for i, folder := range folders {
		targets[i] = Mount(folder)
	}
	return targets
}

// Synced returns targets that open every file for writing with O_SYNC.
func Synced(targets []FS) []FS {
	all := make([]FS, len(targets))
	for i, view := range targets {
		all[i] = synced{view}
	}
	return all
}

type synced struct{ FS }

func (s synced) Open(name string, flag int) (File, error) {
	if flag&unix.O_ACCMODE != os.O_RDONLY {
		flag |= os.O_SYNC
	}
	return s.FS.Open(name, flag)
}

// Folder returns where other programs find a target's tree, if they can.
func Folder(view FS) (_ string, found bool) {
	if s, ok := view.(synced); ok {
		view = s.FS
	}
	folder, found := view.(Mount)
	return string(folder), found
}

func (m Mount) path(name string) string { return string(m) + "/" + name }

// uninterrupted repeats a system call that a signal has cut short, as package os does.
func uninterrupted(call func() error) error {
	for {
		if err := call(); !errors.Is(err, unix.EINTR) {
			return err
		}
	}
}

// Stat implements FS.
func (m Mount) Stat(name string) (int64, error) {
	var stat unix.Stat_t
	err := uninterrupted(func() error { return unix.Stat(m.path(name), &stat) })
	return stat.Size, err
}

// Lstat implements FS.
func (m Mount) Lstat(name string) (fs.FileMode, error) {
	var stat unix.Stat_t
	err := uninterrupted(func() error { return unix.Lstat(m.path(name), &stat) })
	return fs.FileMode(stat.Mode).Perm(), err
}

// Chmod implements FS.
func (m Mount) Chmod(name string, mode fs.FileMode) error { return os.Chmod(m.path(name), mode) }

// Open implements FS.
func (m Mount) Open(name string, flag int) (File, error) {
	var fd int
	err := uninterrupted(func() (err error) {
		fd, err = unix.Open(m.path(name), flag|unix.O_CLOEXEC, 0o644)
		return err
	})
	if err != nil {
		return nil, err
	}
	return descriptor(fd), nil
}

// Mkdir implements FS.
func (m Mount) Mkdir(name string) error { return os.Mkdir(m.path(name), 0o755) }

// Rename implements FS.
func (m Mount) Rename(from, to string) error {
	return uninterrupted(func() error { return unix.Rename(m.path(from), m.path(to)) })
}

// Truncate implements FS.
func (m Mount) Truncate(name string, size int64) error { return os.Truncate(m.path(name), size) }

// Remove implements FS.
func (m Mount) Remove(name string) error { return os.Remove(m.path(name)) }

// List implements FS.
func (m Mount) List(dir string) ([]Entry, error) { return entriesOf(os.ReadDir(m.path(dir))) }

func entriesOf(listed []fs.DirEntry, err error) ([]Entry, error) {
	entries := make([]Entry, len(listed))
	for i, entry := range listed {
		entries[i] = Entry{Name: entry.Name(), IsDir: entry.IsDir()}
	}
	return entries, err
}

type descriptor int

func (d descriptor) ReadAt(p []byte, offset int64) (int, error) {
	return d.transfer(unix.Pread, p, offset, io.EOF)
}

// ReadMapped takes its page faults inside a system call. Outside one, a slow fault would hold up the garbage collector,
// and with it every other caller.
func (d descriptor) ReadMapped(p []byte, offset int64) error {
	before := int(offset) % os.Getpagesize() // pages may be larger than the workload's
	mapped, err := unix.Mmap(int(d), offset-int64(before), before+len(p), unix.PROT_READ, unix.MAP_PRIVATE)
	if err != nil {
		return err
	}
	if err = uninterrupted(func() error { return unix.Madvise(mapped, unix.MADV_POPULATE_READ) }); err == nil {
		copy(p, mapped[before:])
	}
	return errors.Join(err, unix.Munmap(mapped))
}

func (d descriptor) WriteAt(p []byte, offset int64) (int, error) {
	return d.transfer(unix.Pwrite, p, offset, io.ErrShortWrite)
}

// transfer repeats call until p is done, and returns stuck if a call moves nothing.
func (d descriptor) transfer(call func(int, []byte, int64) (int, error), p []byte, offset int64, stuck error) (int, error) {
	done := 0
	for done < len(p) {
		var n int
		err := uninterrupted(func() (err error) {
			n, err = call(int(d), p[done:], offset+int64(done))
			return err
		})
		if err != nil {
			return done, err
		}
		if n == 0 {
			return done, stuck
		}
		done += n
	}
	return done, nil
}

func (d descriptor) Size() (int64, error) {
	var stat unix.Stat_t
	err := uninterrupted(func() error { return unix.Fstat(int(d), &stat) })
	return stat.Size, err
}

func (d descriptor) Sync() error { return uninterrupted(func() error { return unix.Fsync(int(d)) }) }

func (d descriptor) Lock(held bool) error {
	how := unix.LOCK_UN
	if held {
		how = unix.LOCK_EX
	}
	return uninterrupted(func() error { return unix.Flock(int(d), how) })
}

func (d descriptor) Close() error { return unix.Close(int(d)) }
