package survey

import (
	"context"
	"errors"
	"fmt"
	"path"
	"syscall"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/proto/route"
)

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
