package client

import (
	"context"
	"io"
	"io/fs"
	"os"
	"path"
	"sync/atomic"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/frontend/fsclient"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// File is an open file or directory. It is safe for concurrent use: calls that move its offset take turns, while ReadAt
// and WriteAt run side by side.
type File struct {
	fsys       *FS
	inner      *fsclient.File
	name       string
	flag       int
	isDir      bool
	sizeAtOpen uint64
	closed     atomic.Bool

	turn    chan struct{} // holds a token while a call uses the fields below
	offset  int64
	cursor  cursor
	pending []fsop.DirEntry // fetched by cursor, and not yet returned
}

func (f *FS) newFile(name string, flag int, attr *fsop.Attr) *File {
	inner := f.tree().Open(attr.Ino)
	inner.OpenedAt(attr.Version)
	return &File{
		fsys: f, inner: inner, name: name, flag: flag, isDir: attr.IsDir(), sizeAtOpen: attr.Size,
		turn: make(chan struct{}, 1), cursor: cursor{dir: attr.Ino},
	}
}

// Name returns the path that the file was opened by.
func (f *File) Name() string { return f.name }

func (f *File) fail(op string, err error) error {
	if err == nil {
		return nil
	}
	return &fs.PathError{Op: op, Path: f.name, Err: f.fsys.cause(err)}
}

func (f *File) checkOpen() error {
	if f.closed.Load() {
		return fs.ErrClosed
	}
	return nil
}

func (f *File) checkWritable() error {
	if f.flag&syscall.O_ACCMODE == os.O_RDONLY && !f.closed.Load() {
		return syscall.EBADF
	}
	return f.checkOpen()
}

func (f *File) takeTurn() error {
	if err := f.checkOpen(); err != nil {
		return err
	}
	select {
	case f.turn <- struct{}{}:
		return nil
	case <-f.fsys.ctx.Done():
		return syscall.EINTR
	}
}

func (f *File) endTurn() { <-f.turn }

// Read reads from the file's offset. It is short only at the end of the file, after which it returns io.EOF.
func (f *File) Read(p []byte) (int, error) {
	if err := f.takeTurn(); err != nil {
		return 0, f.fail("read", err)
	}
	defer f.endTurn()
	n, err := f.ReadAt(p, f.offset)
	f.offset += int64(n)
	if n > 0 && err == io.EOF { //nolint:errorlint // never wrapped
		err = nil
	}
	return n, err
}

// ReadAt implements [io.ReaderAt].
func (f *File) ReadAt(p []byte, offset int64) (n int, err error) {
	f.fsys.client.Slow(f.fsys.ctx, f.fsys.user.UID, len(p))
	switch err = f.checkOpen(); {
	case err != nil:
	case len(p) == 0 && offset >= 0:
	case f.flag&os.O_WRONLY != 0:
		err = syscall.EBADF
	case f.isDir:
		err = syscall.EISDIR
	case offset < 0:
		err = syscall.EINVAL
	default:
		n, err = f.inner.Read(f.fsys.ctx, p, uint64(offset))
	}
	if err == nil && n < len(p) {
		return n, io.EOF
	}
	return n, f.fail("read", err)
}

// Write writes at the file's offset, or with O_APPEND at its end. The bytes are durable when it returns.
func (f *File) Write(p []byte) (int, error) {
	f.fsys.client.Slow(f.fsys.ctx, f.fsys.user.UID, len(p))
	if err := f.checkWritable(); err != nil {
		return 0, f.fail("write", err)
	}
	if err := f.takeTurn(); err != nil {
		return 0, f.fail("write", err)
	}
	defer f.endTurn()
	var written fsclient.Written
	var err error
	if f.flag&os.O_APPEND != 0 {
		written, err = f.inner.AppendWhole(f.fsys.ctx, f.fsys.user, p)
	} else {
		written, err = f.inner.Write(f.fsys.ctx, f.fsys.user, p, uint64(f.offset))
	}
	if written.Bytes > 0 {
		f.offset = int64(written.End)
	}
	return written.Bytes, f.fail("write", err)
}

// WriteAt implements [io.WriterAt]. It fails on a file opened with O_APPEND.
func (f *File) WriteAt(p []byte, offset int64) (int, error) {
	f.fsys.client.Slow(f.fsys.ctx, f.fsys.user.UID, len(p))
	if offset < 0 || f.flag&os.O_APPEND != 0 {
		return 0, f.fail("write", syscall.EINVAL)
	}
	if len(p) == 0 {
		return 0, f.fail("write", f.checkOpen())
	}
	if err := f.checkWritable(); err != nil {
		return 0, f.fail("write", err)
	}
	written, err := f.inner.Write(f.fsys.ctx, f.fsys.user, p, uint64(offset))
	return written.Bytes, f.fail("write", err)
}

// Seek implements [io.Seeker], and also takes SEEK_DATA and SEEK_HOLE. On a directory it starts the listing again.
func (f *File) Seek(offset int64, whence int) (int64, error) {
	if err := f.takeTurn(); err != nil {
		return 0, f.fail("seek", err)
	}
	defer f.endTurn()
	switch whence {
	case io.SeekStart:
	case io.SeekCurrent:
		offset += f.offset
	case io.SeekEnd:
		inode, _, err := f.fsys.tree().Stat(f.fsys.ctx, f.inner.Ino())
		if err != nil {
			return 0, f.fail("seek", err)
		}
		offset += int64(inode.Size)
	case unix.SEEK_DATA, unix.SEEK_HOLE:
		found, err := f.fsys.tree().SeekExtent(f.fsys.ctx, f.inner.Ino(), uint64(offset), fsclient.BlockSize, whence == unix.SEEK_HOLE, false)
		if err != nil {
			return 0, f.fail("seek", err)
		}
		offset = int64(found)
	default:
		offset = -1
	}
	if offset < 0 {
		return 0, f.fail("seek", syscall.EINVAL)
	}
	f.offset, f.cursor, f.pending = offset, cursor{dir: f.inner.Ino()}, nil
	return offset, nil
}

// Stat describes the file as it is now.
func (f *File) Stat() (fs.FileInfo, error) {
	if err := f.checkOpen(); err != nil {
		return nil, f.fail("stat", err)
	}
	inode, _, err := f.fsys.tree().Stat(f.fsys.ctx, f.inner.Ino())
	if err != nil {
		return nil, f.fail("stat", err)
	}
	return &fileInfo{path.Base(f.name), inode.Attr}, nil
}

// Truncate sets the file's size, and leaves its offset alone.
func (f *File) Truncate(size int64) error {
	err := f.checkWritable()
	if err == nil && size < 0 {
		err = syscall.EINVAL
	}
	if err == nil {
		_, err = f.inner.SetAttr(f.fsys.ctx, f.fsys.user, fsop.SetAttr{Size: new(uint64(size))})
	}
	return f.fail("truncate", err)
}

// Sync has nothing to store, since every write is durable when it returns. It fails with EIO if a salvage may have given up
// changes that were made through f, and with ESTALE if the file itself is lost.
func (f *File) Sync() error {
	if err := f.checkOpen(); err != nil || f.checkWritable() != nil {
		return f.fail("sync", err)
	}
	inode, _, err := f.fsys.tree().Stat(f.fsys.ctx, f.inner.Ino())
	if err == nil {
		err = f.inner.CheckKept(f.fsys.ctx, f.fsys.user, inode.Version)
	}
	return f.fail("sync", err)
}

// Close lets the cluster purge the file once it has been removed. If changes were made through f, it fails as Sync does,
// and may have to ask the cluster. Then it waits out an outage even if the context has ended, unless the FS is closed.
// If a watcher waits for the file, Close also waits until the cluster has heard of it, or the context has ended.
// The file is closed whatever the result.
func (f *File) Close() error {
	if f.closed.Swap(true) {
		return f.fail("close", fs.ErrClosed)
	}
	defer f.inner.CloseBeforeExit(f.fsys.ctx)
	// A program that has cancelled its context still closes its files, and must hear the truth about them.
	ctx := context.WithoutCancel(f.fsys.ctx)
	if err := f.inner.ConfirmKept(ctx, f.fsys.user); err != nil {
		return f.fail("close", err)
	}
	return f.fail("close", f.noteClosed(ctx))
}

func (f *File) noteClosed(ctx context.Context) error {
	if !f.inner.IsMaker() {
		return nil
	}
	return f.inner.NoteClosed(ctx)
}
