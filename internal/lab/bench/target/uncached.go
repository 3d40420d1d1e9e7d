package target

import (
	"context"
	"fmt"
	"io/fs"
	"path"
	"sync"

	"github.com/shoal-fs/shoal/client"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/proto/route"
)

// Uncached is a Client whose Stat asks the owner of the file's directory every time, and takes no lease.
// Directories must not move while it is in use.
type Uncached struct {
	Client
	calls  *wire.Client
	router *route.Router
	dirs   sync.Map // path to ident.Ino
}

// NewUncached takes over c and calls, which must be for the cluster at addrs.
func NewUncached(c Client, calls *wire.Client, addrs []string) *Uncached {
	return &Uncached{Client: c, calls: calls, router: route.NewRouter(route.Options{Client: calls, Seeds: addrs, Random: ident.NewRandom()})}
}

// Stat implements FS.
func (u *Uncached) Stat(name string) (int64, error) {
	dir, base := path.Split(name)
	known, ok := u.dirs.Load(dir)
	if !ok {
		info, err := u.FS.Stat("/" + dir)
		if err != nil {
			return 0, err
		}
		attr, ok := info.Sys().(*client.Attr)
		if !ok {
			return 0, fmt.Errorf("%s has no inode number", dir)
		}
		known = ident.Ino(attr.Ino)
		u.dirs.Store(dir, known)
	}
	request := &fsop.LookupRequest{Dir: known.(ident.Ino), Name: base}
	found, err := ask(u, fsop.Lookup, request.Dir, request)
	switch {
	case err != nil:
		return 0, err
	case found.Entry.Ino == 0:
		return 0, fs.ErrNotExist
	case found.Inode != nil:
		return int64(found.Inode.Size), nil
	}
	elsewhere, err := ask(u, fsop.Stat, found.Entry.Ino, &fsop.InodeRequest{Ino: found.Entry.Ino})
	if err != nil {
		return 0, err
	}
	return int64(elsewhere.Inode.Size), nil
}

func ask[Request, Reply any](u *Uncached, method wire.Method[Request, Reply], about ident.Ino, request *Request) (*Reply, error) {
	return route.Call(context.Background(), u.router, u.calls, method, about.Shard(), request)
}

// Close ends all its connections.
func (u *Uncached) Close() error {
	u.router.Close()
	u.calls.Close()
	return u.Client.Close()
}
