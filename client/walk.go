package client

import (
	"path"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

const (
	maxPath     = 4095
	maxSymlinks = 40
)

// place is a name in a directory.
type place struct {
	dir     ident.Ino
	name    string
	wantDir bool // the path ended in a slash
}

// special reports whether the name is one that no directory stores.
func (p place) special() bool { return p.name == "." || p.name == ".." }

// target is a place and what it holds. The Entry is zero if that is nothing.
type target struct {
	place
	fsop.Entry
	inode *fsop.Inode // if it came with the look-up
}

// walk resolves one path.
type walk struct {
	*FS
	symlinks int
	inLink   bool // It is set while the names come from a link's target.
	// paths, unless nil, gets the path of each inode that is passed.
	paths map[ident.Ino]string
}

// placeOf resolves all of a path but its last name.
func (f *FS) placeOf(path string) (place, error) {
	f.client.Slow(f.ctx, f.user.UID, 0)
	w := walk{FS: f}
	return w.place(f.client.Facts().Root, path)
}

// resolve finds what a path leads to, which may be nothing.
func (f *FS) resolve(path string, follow bool) (target, error) {
	f.client.Slow(f.ctx, f.user.UID, 0)
	w := walk{FS: f}
	return w.resolve(f.client.Facts().Root, path, follow)
}

// existing is resolve for something that must be there.
func (f *FS) existing(path string, follow bool) (target, error) {
	t, err := f.resolve(path, follow)
	if err == nil && t.Ino == 0 {
		err = syscall.ENOENT
	}
	return t, err
}

func (w *walk) place(dir ident.Ino, path string) (place, error) {
	switch {
	case path == "":
		return place{}, syscall.ENOENT
	case len(path) > maxPath:
		return place{}, syscall.ENAMETOOLONG
	case strings.IndexByte(path, 0) >= 0:
		return place{}, syscall.EINVAL
	case path[0] == '/' && w.isInProjectsLink():
		return place{}, syscall.ENOENT
	case path[0] == '/':
		dir = w.client.Facts().Root
	}
	rest := strings.Trim(path, "/")
	if rest == "" {
		return place{dir: dir, name: "."}, nil
	}
	for {
		name, after, more := strings.Cut(rest, "/")
		if !more {
			return place{dir, name, path[len(path)-1] == '/'}, nil
		}
		if rest = after; name == "" {
			continue
		}
		t, err := w.follow(place{dir, name, true}, true)
		if err != nil {
			return place{}, err
		}
		if dir = t.Ino; dir == 0 {
			return place{}, syscall.ENOENT
		}
	}
}

func (w *walk) resolve(dir ident.Ino, path string, follow bool) (target, error) {
	at, err := w.place(dir, path)
	if err != nil {
		return target{}, err
	}
	return w.follow(at, follow)
}

// isInProjectsLink reports whether the names come from a link, and the root is only a project's top. To everybody else,
// an absolute target or one that climbs above that top means a place outside the project.
func (w *walk) isInProjectsLink() bool { return w.inLink && w.client.Facts().Root != ident.Root }

func (w *walk) follow(at place, follow bool) (target, error) {
	defer func(was bool) { w.inLink = was }(w.inLink)
	for {
		if at.name == ".." && at.dir == w.client.Facts().Root && w.isInProjectsLink() {
			return target{}, syscall.ENOENT
		}
		t, err := w.lookup(at)
		if err != nil || t.Ino == 0 {
			return t, err
		} else if w.paths != nil {
			w.paths[t.Ino] = path.Join(w.paths[at.dir], at.name)
		}
		if t.Type != syscall.S_IFLNK || !follow && !at.wantDir {
			if at.wantDir && t.Type != syscall.S_IFDIR {
				return target{}, syscall.ENOTDIR
			}
			return t, nil
		}
		if w.symlinks++; w.symlinks > maxSymlinks {
			return target{}, syscall.ELOOP
		}
		link, err := w.inodeOf(t)
		if err != nil {
			return target{}, err
		}
		w.inLink = true
		if at, err = w.place(at.dir, link.Target); err != nil {
			return target{}, err
		}
		at.wantDir = at.wantDir || t.wantDir
	}
}

// lookup checks the directory's permissions last, since a look-up that misses the cache brings them along.
func (f *FS) lookup(at place) (target, error) {
	t := target{place: at}
	if !at.special() {
		found, err := f.tree().Lookup(f.ctx, at.dir, at.name)
		if err != nil {
			return target{}, err
		}
		t.Entry, t.inode = found.Entry, found.Inode
		if f.user.UID == 0 {
			return t, nil
		}
	}
	dir, _, err := f.tree().Access(f.ctx, at.dir)
	switch {
	case err != nil:
		return target{}, err
	case !f.user.May(&dir, unix.X_OK):
		return target{}, syscall.EACCES
	case at.name == ".", at.name == ".." && at.dir == f.client.Facts().Root:
		t.Entry = fsop.Entry{Ino: at.dir, Type: syscall.S_IFDIR}
	case at.name == "..":
		t.Entry = fsop.Entry{Ino: dir.Parent, Type: syscall.S_IFDIR}
	}
	return t, nil
}

func (f *FS) inodeOf(t target) (fsop.Inode, error) {
	if t.inode != nil {
		return *t.inode, nil
	}
	inode, _, err := f.tree().Stat(f.ctx, t.Ino)
	return inode, err
}
