package client

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"slices"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// Open opens a file or directory for reading.
func (f *FS) Open(name string) (*File, error) { return f.OpenFile(name, os.O_RDONLY, 0) }

// Create makes or empties a file, and opens it for reading and writing.
func (f *FS) Create(name string) (*File, error) {
	return f.OpenFile(name, os.O_RDWR|os.O_CREATE|os.O_TRUNC, 0o666)
}

// OpenFile takes the flags of [os.OpenFile], and syscall.O_NOFOLLOW and O_DIRECTORY. A new file gets perm less the
// umask. O_EXCL and O_APPEND hold across all clients. Devices, pipes and sockets cannot be opened.
func (f *FS) OpenFile(name string, flag int, perm fs.FileMode) (*File, error) {
	file, err := afresh(func() (*File, error) { return f.open(name, flag, syscall.S_IFREG|unixMode(perm)) })
	return file, f.pathError("open", name, err)
}

func (f *FS) open(name string, flag int, mode uint32) (*File, error) {
	creating, exclusive := flag&os.O_CREATE != 0, flag&os.O_EXCL != 0
	if flag&syscall.O_ACCMODE == syscall.O_ACCMODE || creating && flag&syscall.O_DIRECTORY != 0 {
		return nil, syscall.EINVAL
	}
	createAt := func(at place) (*File, error) {
		if at.wantDir {
			return nil, syscall.EISDIR
		}
		writes := flag&syscall.O_ACCMODE != os.O_RDONLY
		attr, err := f.create(at, fsop.Create{Mode: mode, WillClose: writes})
		if err != nil {
			return nil, err
		}
		file := f.newFile(name, flag, &attr)
		if writes {
			file.inner.WillClose(true)
		}
		if attr.Fixed&fsop.Unclosed != 0 {
			file.inner.BeMaker()
		}
		return file, nil
	}
	// Such a file is probably new. A look-up first would cost a message, and a lease that the create then revokes.
	if creating && (exclusive || flag&os.O_TRUNC != 0) {
		at, err := f.placeOf(name)
		if err != nil {
			return nil, err
		}
		file, err := createAt(at)
		if exclusive || !errors.Is(err, syscall.EEXIST) && !errors.Is(err, syscall.EACCES) {
			return file, err
		}
	}
	for {
		t, err := f.resolve(name, flag&syscall.O_NOFOLLOW == 0)
		switch {
		case err != nil:
			return nil, err
		case t.Ino != 0:
			return f.openExisting(name, flag, t)
		case !creating:
			return nil, syscall.ENOENT
		}
		if file, err := createAt(t.place); !errors.Is(err, syscall.EEXIST) {
			return file, err
		}
	}
}

func (f *FS) openExisting(name string, flag int, t target) (*File, error) {
	var want uint32
	if flag&os.O_WRONLY == 0 {
		want |= unix.R_OK
	}
	if flag&(os.O_WRONLY|os.O_RDWR|os.O_TRUNC) != 0 {
		want |= unix.W_OK
	}
	isDir := t.Type == syscall.S_IFDIR
	switch {
	case !isDir && flag&syscall.O_DIRECTORY != 0:
		return nil, syscall.ENOTDIR
	case t.Type == syscall.S_IFLNK:
		return nil, syscall.ELOOP
	case isDir && (want&unix.W_OK != 0 || flag&os.O_CREATE != 0):
		return nil, syscall.EISDIR
	case !isDir && t.Type != syscall.S_IFREG:
		return nil, syscall.ENXIO
	case want&unix.W_OK != 0 && f.client.Facts().ReadOnly:
		return nil, syscall.EROFS
	}
	attr, err := f.permitted(t, want)
	if err != nil {
		return nil, err
	}
	file := f.newFile(name, flag, &attr)
	if f.snapshot != 0 {
		return file, nil
	} else if want == unix.R_OK && !isDir {
		file.inner.OpenedAs(t.dir, t.name, attr.Size)
	} else if !isDir {
		f.client.ExpectName(fsop.NameKey(t.dir, t.name), attr.Ino)
		file.inner.WillClose(false)
	}
	if flag&os.O_TRUNC != 0 {
		if _, err := file.inner.SetAttr(f.ctx, f.user, fsop.SetAttr{Size: new(uint64(0))}); err != nil {
			file.inner.Close()
			return nil, err
		}
	}
	return file, nil
}

// permitted checks the user's permissions on a target, and that nobody runs one that is to be written. It returns the attributes that it went by.
func (f *FS) permitted(t target, want uint32) (attr fsop.Attr, err error) {
	if t.Type == syscall.S_IFDIR {
		attr, _, err = f.tree().Access(f.ctx, t.Ino)
	} else {
		var inode fsop.Inode
		inode, err = f.inodeOf(t)
		attr = inode.Attr
	}
	if err == nil && want&unix.W_OK != 0 && attr.IsImmutable() {
		err = syscall.EPERM
	}
	if err == nil && !f.user.May(&attr, want) {
		err = syscall.EACCES
	}
	if err == nil && want&unix.W_OK != 0 {
		err = f.client.CheckNotRun(f.ctx, &attr)
	}
	return attr, err
}

// ReadFile returns a file's contents.
func (f *FS) ReadFile(name string) ([]byte, error) {
	return afresh(func() ([]byte, error) { return f.readFile(name) })
}

func (f *FS) readFile(name string) ([]byte, error) {
	file, err := f.Open(name)
	if err != nil {
		return nil, err
	}
	defer file.inner.Close()
	// One byte more than the size lets a single read find the end.
	const maxGuess = 1 << 30
	data := make([]byte, 0, min(file.sizeAtOpen, maxGuess)+1)
	for {
		n, err := file.ReadAt(data[len(data):cap(data)], int64(len(data)))
		data = data[:len(data)+n]
		if err == io.EOF { //nolint:errorlint // never wrapped
			return data, nil
		}
		if err != nil {
			return data, err
		}
		if len(data) <= fsop.MaxIO {
			// The file has grown. Reading it again keeps a small file to one version.
			data = make([]byte, 0, max(2*cap(data), 64<<10))
			continue
		}
		data = slices.Grow(data, len(data)/2)
	}
}

// WriteFile makes or empties a file, and writes data to it. Others can see the steps between: to publish a file in one,
// write it under another name and Rename it.
func (f *FS) WriteFile(name string, data []byte, perm fs.FileMode) error {
	return changeAfresh(func() error {
		file, err := f.OpenFile(name, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, perm)
		if err != nil {
			return err
		}
		defer file.inner.CloseBeforeExit(f.ctx)
		if _, err = file.WriteAt(data, 0); err != nil {
			return err
		}
		return file.fail("close", file.noteClosed(f.ctx))
	})
}
