package client

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path"
	"slices"
	"strings"
	"syscall"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// ReadDir lists a directory, sorted by name.
func (f *FS) ReadDir(name string) ([]fs.DirEntry, error) {
	entries, err := afresh(func() ([]fs.DirEntry, error) {
		dir, err := f.OpenFile(name, os.O_RDONLY|syscall.O_DIRECTORY, 0)
		if err != nil {
			return nil, err
		}
		defer dir.inner.Close()
		return dir.readDir(-1)
	})
	slices.SortFunc(entries, func(a, b fs.DirEntry) int { return strings.Compare(a.Name(), b.Name()) })
	return entries, err
}

// ReadDir implements [fs.ReadDirFile]. Entries come in no useful order. Each name that stays in the directory comes
// exactly once, whatever else changes meanwhile.
func (f *File) ReadDir(n int) ([]fs.DirEntry, error) {
	entries, err := f.readDir(n)
	if errors.Is(err, syscall.ESTALE) && f.fsys.snapshot == 0 {
		err = f.fail("readdir", syscall.ENOENT)
	}
	return entries, err
}

func (f *File) readDir(n int) ([]fs.DirEntry, error) {
	if err := f.takeTurn(); err != nil {
		return nil, f.fail("readdir", err)
	}
	defer f.endTurn()
	if !f.isDir {
		return nil, f.fail("readdir", syscall.ENOTDIR)
	}
	entries := []fs.DirEntry{}
	for n <= 0 || len(entries) < n {
		if len(f.pending) > 0 {
			entries = append(entries, &dirEntry{f, f.pending[0].Name, f.pending[0].Type})
			f.pending = f.pending[1:]
			continue
		}
		if f.cursor.ended {
			break
		}
		var err error
		if f.pending, err = f.cursor.next(f.fsys); err != nil {
			return entries, f.fail("readdir", err)
		}
	}
	if n > 0 && len(entries) == 0 {
		return entries, io.EOF
	}
	return entries, nil
}

// cursor is a position in a listing.
type cursor struct {
	dir   ident.Ino
	after fsop.Cookie
	ended bool
}

// next fails with ESTALE once the directory has been removed.
func (c *cursor) next(f *FS) ([]fsop.DirEntry, error) {
	page, err := f.tree().List(f.ctx, c.dir, c.after, false)
	if err == nil && len(page.Entries) == 0 {
		var dir fsop.Inode
		if dir, _, err = f.tree().Stat(f.ctx, c.dir); err == nil && dir.Nlink == 0 {
			err = syscall.ESTALE
		}
	}
	if err != nil {
		return nil, err
	}
	if c.ended = !page.More || len(page.Entries) == 0; !c.ended {
		c.after = fsop.CookieOf(page.Entries[len(page.Entries)-1].Name)
	}
	return page.Entries, nil
}

type dirEntry struct {
	dir      *File
	name     string
	fileType uint32
}

func (e *dirEntry) Name() string      { return e.name }
func (e *dirEntry) IsDir() bool       { return e.fileType == syscall.S_IFDIR }
func (e *dirEntry) Type() fs.FileMode { return fileMode(e.fileType) }
func (e *dirEntry) String() string    { return fs.FormatDirEntry(e) }

func (e *dirEntry) Info() (fs.FileInfo, error) {
	f := e.dir.fsys
	inode, err := afresh(func() (fsop.Inode, error) {
		t, err := f.lookup(place{dir: e.dir.inner.Ino(), name: e.name})
		if t.Ino == 0 && (err == nil || unlessGone(err) == nil && f.snapshot == 0) {
			err = syscall.ENOENT
		}
		if err != nil {
			return fsop.Inode{}, err
		}
		return f.inodeOf(t)
	})
	if err != nil {
		return nil, f.pathError("lstat", path.Join(e.dir.name, e.name), err)
	}
	return &fileInfo{e.name, inode.Attr}, nil
}
