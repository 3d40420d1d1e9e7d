package project

import (
	"context"
	"errors"
	"fmt"
	"path"
	"strings"
	"syscall"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/proto/route"
)

// Find returns the entry at a path from the tree's root. It follows no symbolic link.
func (s Shards) Find(ctx context.Context, name string) (fsop.Entry, error) {
	at := fsop.Entry{Ino: ident.Root, Type: syscall.S_IFDIR}
	for step := range strings.FieldsFuncSeq(path.Clean("/"+name), func(r rune) bool { return r == '/' }) {
		reply, err := route.Call(ctx, s.Router, s.Client, fsop.Lookup, at.Ino.Shard(), &fsop.LookupRequest{Dir: at.Ino, Name: step})
		if err == nil && reply.Entry.Ino == 0 {
			err = syscall.ENOENT
		}
		if err != nil {
			return fsop.Entry{}, fmt.Errorf("looking for %q from the root of the tree, and not of this machine: %w", name, err)
		}
		at = reply.Entry
	}
	return at, nil
}

// Namer finds the paths of folders. It lists each folder above them once, and so is good for one moment only.
type Namer struct {
	Shards
	paths map[ident.Ino]string
}

// Path returns a folder's path. One that cannot be followed up to the root, since a folder on the way has just been moved
// or removed, starts with that folder's number.
func (n *Namer) Path(ctx context.Context, dir ident.Ino) (string, error) {
	if n.paths == nil {
		n.paths = map[ident.Ino]string{ident.Root: "/"}
	}
	if known := n.paths[dir]; known != "" {
		return known, nil
	}
	n.paths[dir] = fmt.Sprintf("(inode %d)", dir)
	reply, err := route.Call(ctx, n.Router, n.Client, fsop.Stat, dir.Shard(), &fsop.InodeRequest{Ino: dir})
	if err == nil {
		err = n.nameFoldersIn(ctx, reply.Inode.Parent)
	}
	if err != nil && !errors.Is(err, syscall.ESTALE) {
		return "", err
	}
	return n.paths[dir], nil
}

func (n *Namer) nameFoldersIn(ctx context.Context, dir ident.Ino) error {
	above, err := n.Path(ctx, dir)
	if err != nil {
		return err
	}
	for request := (fsop.ListRequest{Dir: dir}); ; {
		page, err := route.Call(ctx, n.Router, n.Client, fsop.List, dir.Shard(), &request)
		if err != nil {
			return err
		}
		for _, entry := range page.Entries {
			if request.After = fsop.CookieOf(entry.Name); entry.Type == syscall.S_IFDIR {
				n.paths[entry.Ino] = path.Join(above, entry.Name)
			}
		}
		if !page.More {
			return nil
		}
	}
}
