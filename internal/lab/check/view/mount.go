package view

import (
	"cmp"
	"errors"
	"io"
	"io/fs"
	"runtime"

	"golang.org/x/sys/unix"
)

// mount makes its own system calls, since package os follows a short read or a listing with a second call.
type mount struct{ root descriptor }

// Mount returns the view under a folder. It stays with the file system that is mounted there now: if that dies, calls
// fail and never reach the folder beneath.
func Mount(folder string) (FS, error) {
	root, err := descriptor(unix.AT_FDCWD).open(folder, unix.O_PATH|unix.O_DIRECTORY)
	if err != nil {
		return nil, &fs.PathError{Op: "open", Path: folder, Err: err}
	}
	return mount{root}, nil
}

// uninterrupted repeats a system call that a signal has cut short, as package os does.
func uninterrupted(call func() error) error {
	for {
		if err := call(); !errors.Is(err, unix.EINTR) {
			return err
		}
	}
}

func (m mount) Open(name string, flag int) (File, error) {
	file, err := m.root.open(name, flag)
	if err != nil {
		return nil, err
	}
	return file, nil
}

func (m mount) Stat(name string) (Attr, error) { return m.root.stat(name, 0) }

func (m mount) Chmod(name string, perm uint32) error {
	return uninterrupted(func() error { return unix.Fchmodat(int(m.root), name, perm, 0) })
}

func (m mount) Mkdir(name string) error {
	return uninterrupted(func() error { return unix.Mkdirat(int(m.root), name, dirPerm) })
}

func (m mount) Rmdir(name string) error {
	return uninterrupted(func() error { return unix.Unlinkat(int(m.root), name, unix.AT_REMOVEDIR) })
}

func (m mount) Unlink(name string) error {
	return uninterrupted(func() error { return unix.Unlinkat(int(m.root), name, 0) })
}

func (m mount) Link(from, to string) error {
	return uninterrupted(func() error { return unix.Linkat(int(m.root), from, int(m.root), to, 0) })
}

func (m mount) Rename(from, to string) error {
	return uninterrupted(func() error { return unix.Renameat(int(m.root), from, int(m.root), to) })
}

func (m mount) Symlink(target, name string) error {
	return uninterrupted(func() error { return unix.Symlinkat(target, int(m.root), name) })
}

func (m mount) Readlink(name string) (string, error) {
	return shortText(func(p []byte) (int, error) { return unix.Readlinkat(int(m.root), name, p) })
}

func (mount) GetXattr(file File, name string) (string, error) {
	return shortText(func(p []byte) (int, error) { return unix.Fgetxattr(int(file.(descriptor)), name, p) })
}

func shortText(read func([]byte) (int, error)) (string, error) {
	text := make([]byte, 256)
	n, err := transferred(func() (int, error) { return read(text) })
	return string(text[:n]), err
}

func (mount) SetXattr(file File, name, value string, exclusive bool) error {
	flags := 0
	if exclusive {
		flags = unix.XATTR_CREATE
	}
	return uninterrupted(func() error { return unix.Fsetxattr(int(file.(descriptor)), name, []byte(value), flags) })
}

func (mount) RemoveXattr(file File, name string) error {
	return uninterrupted(func() error { return unix.Fremovexattr(int(file.(descriptor)), name) })
}

func (mount) TryLock(file File) (unlock func() error, err error) {
	set := func(kind int16) error {
		return uninterrupted(func() error {
			return unix.FcntlFlock(uintptr(file.(descriptor)), unix.F_OFD_SETLK, &unix.Flock_t{Type: kind})
		})
	}
	return func() error { return set(unix.F_UNLCK) }, set(unix.F_WRLCK)
}

// List makes one call, since two need not show one instant.
func (m mount) List(name string) ([]string, error) {
	dir, err := m.root.open(name, unix.O_RDONLY|unix.O_DIRECTORY)
	if err != nil {
		return nil, err
	}
	defer dir.Close()
	entries := make([]byte, 32<<10)
	n, err := transferred(func() (int, error) { return readDirentWhole(dir, entries) })
	_, _, names := unix.ParseDirent(entries[:n], -1, nil)
	return names, err
}

// readDirentWhole blocks signals, since a pending one makes the kernel end a listing early, with no error.
func readDirentWhole(dir descriptor, entries []byte) (int, error) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var all, before unix.Sigset_t
	all.Val[0] = ^all.Val[0]
	if err := unix.PthreadSigmask(unix.SIG_BLOCK, &all, &before); err != nil {
		return 0, err
	}
	n, err := unix.ReadDirent(int(dir), entries)
	return n, cmp.Or(err, unix.PthreadSigmask(unix.SIG_SETMASK, &before, nil))
}

func (m mount) Close() error { return m.root.Close() }

type descriptor int

func (d descriptor) open(name string, flag int) (descriptor, error) {
	fd, err := transferred(func() (int, error) { return unix.Openat(int(d), name, flag|unix.O_CLOEXEC, filePerm) })
	return descriptor(fd), err
}

func (d descriptor) stat(name string, flags int) (Attr, error) {
	var stat unix.Stat_t
	err := uninterrupted(func() error { return unix.Fstatat(int(d), name, &stat, flags) })
	return Attr{Ino: stat.Ino, Size: stat.Size, Perm: stat.Mode & 0o777, Links: int(stat.Nlink)}, err
}

// transferred is uninterrupted for a call that returns a number, which is zero after an error.
func transferred(call func() (int, error)) (n int, err error) {
	err = uninterrupted(func() (err error) {
		n, err = call()
		return err
	})
	return max(n, 0), err
}

func writeWhole(p []byte, write func() (int, error)) error {
	n, err := transferred(write)
	if err == nil && n < len(p) {
		return io.ErrShortWrite
	}
	return err
}

func (d descriptor) ReadAt(p []byte, offset int64) (int, error) {
	return transferred(func() (int, error) { return unix.Pread(int(d), p, offset) })
}

func (d descriptor) WriteAt(p []byte, offset int64) error {
	return writeWhole(p, func() (int, error) { return unix.Pwrite(int(d), p, offset) })
}

func (d descriptor) Append(p []byte) error {
	return writeWhole(p, func() (int, error) { return unix.Write(int(d), p) })
}

func (d descriptor) Truncate(size int64) error {
	return uninterrupted(func() error { return unix.Ftruncate(int(d), size) })
}

func (d descriptor) Stat() (Attr, error) { return d.stat("", unix.AT_EMPTY_PATH) }

func (d descriptor) Close() error { return unix.Close(int(d)) }
