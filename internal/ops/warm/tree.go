package warm

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"syscall"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/proto/route"
)

// tree is the live tree or a snapshot. It is read without leases.
type tree struct {
	*Options
	snapshot ident.Epoch // zero for the live tree
}

// item is an entry of a tree.
type item struct {
	fsop.DirEntry
	tree
}

// identity is the same for all the names of a file in one tree.
type identity struct {
	ino      ident.Ino
	snapshot ident.Epoch
}

func (file item) identity() identity { return identity{file.Ino, file.snapshot} }

func ask[Req, Resp any](ctx context.Context, t tree, method wire.Method[Req, Resp], ino ident.Ino, req *Req) (*Resp, error) {
	reply, err := route.Call(ctx, t.Router, t.Client, method, ino.Shard(), req)
	if err != nil {
		reply = new(Resp)
	}
	return reply, err
}

func (t tree) root() item {
	return item{fsop.DirEntry{Entry: fsop.Entry{Ino: t.Client.Root(), Type: syscall.S_IFDIR}}, t}
}

// snapshotRoot returns the root of the snapshot with a name.
func (t tree) snapshotRoot(ctx context.Context, name string) (item, error) {
	reply, err := ask(ctx, t, fsop.Snapshots, ident.Root, &fsop.SnapshotsRequest{Name: name})
	if err != nil {
		return item{}, err
	} else if len(reply.Snapshots) == 0 {
		return item{}, fmt.Errorf("%w: `shoal snapshot list` has no snapshot named %q", syscall.ENOENT, name)
	}
	return tree{t.Options, reply.Snapshots[0].Number}.root(), nil
}

// lookup returns an item whose Ino is zero if the name is absent.
func (dir item) lookup(ctx context.Context, name string) (item, error) {
	if dir.snapshot == 0 {
		reply, err := ask(ctx, dir.tree, fsop.Lookup, dir.Ino, &fsop.LookupRequest{Dir: dir.Ino, Name: name})
		return item{fsop.DirEntry{Entry: reply.Entry}, dir.tree}, err
	}
	reply, err := ask(ctx, dir.tree, fsop.PastLookup, dir.Ino, &fsop.PastRequest{Snapshot: dir.snapshot, Ino: dir.Ino, Name: name})
	if len(reply.Entries) == 0 {
		return item{}, err
	}
	return item{reply.Entries[0], dir.tree}, nil
}

// list returns a page of entries, and where the next begins, or zero at the end.
func (dir item) list(ctx context.Context, after fsop.Cookie) (_ []fsop.DirEntry, next fsop.Cookie, _ error) {
	if dir.snapshot != 0 {
		reply, err := ask(ctx, dir.tree, fsop.PastList, dir.Ino, &fsop.PastRequest{Snapshot: dir.snapshot, Ino: dir.Ino, After: after})
		return reply.Entries, reply.Next, err
	}
	page, err := ask(ctx, dir.tree, fsop.List, dir.Ino, &fsop.ListRequest{Dir: dir.Ino, After: after, Inodes: true})
	if page.More {
		next = fsop.CookieOf(page.Entries[len(page.Entries)-1].Name)
	}
	return page.Entries, next, err
}

// errClosed is the user's lack of a right. A credential's is a bare EACCES, and ends all the work.
var errClosed = fmt.Errorf("%w", syscall.EACCES)

// open returns the inode, if the user has some rights to it.
func (file item) open(ctx context.Context, rights uint32) (*fsop.Inode, error) {
	inode, err := file.stat(ctx)
	if err == nil && !file.User.May(&inode.Attr, rights) {
		err = errClosed
	}
	return inode, err
}

// hasLost reports whether a chunk has left the live tree, since its file was removed or rewritten.
func (t tree) hasLost(ctx context.Context, ino ident.Ino, ref fsop.ChunkRef) bool {
	if t.snapshot != 0 {
		return false
	}
	now, err := item{fsop.DirEntry{Entry: fsop.Entry{Ino: ino}}, t}.chunks(ctx, ref.Index/fsop.ChunksPerPage)
	return isStale(err) || err == nil && !slices.ContainsFunc(now, func(r fsop.ChunkRef) bool { return r.Index == ref.Index && r.Version == ref.Version })
}

func (file item) stat(ctx context.Context) (*fsop.Inode, error) {
	switch {
	case file.Inode != nil:
		return file.Inode, nil
	case file.snapshot != 0:
		reply, err := ask(ctx, file.tree, fsop.PastStat, file.Ino, &fsop.PastRequest{Snapshot: file.snapshot, Ino: file.Ino})
		return &reply.Inode, err
	}
	reply, err := ask(ctx, file.tree, fsop.Stat, file.Ino, &fsop.InodeRequest{Ino: file.Ino, Ahead: true})
	if errors.Is(err, syscall.EAGAIN) { // A worker has unsaved writes, which a recall could cost it. What is saved is warmed.
		saved, err := ask(ctx, file.tree, fsop.Chunks, file.Ino, &fsop.ChunksRequest{Ino: file.Ino})
		return &fsop.Inode{Attr: saved.Attr, Chunks: saved.Chunks}, err
	}
	return &reply.Inode, err
}

func (file item) chunks(ctx context.Context, page uint64) ([]fsop.ChunkRef, error) {
	method := fsop.Chunks
	if file.snapshot != 0 {
		method = fsop.PastChunks
	}
	reply, err := ask(ctx, file.tree, method, file.Ino, &fsop.ChunksRequest{Ino: file.Ino, Page: page, Snapshot: file.snapshot})
	return reply.Chunks, err
}
