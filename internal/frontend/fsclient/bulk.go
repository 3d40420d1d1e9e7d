package fsclient

import (
	"context"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/chunk"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// Bulk is for a job that goes through a whole tree once. It takes no leases and caches no metadata, so the job costs the nodes
// no memory, and no writer waits for it if it dies.
type Bulk struct {
	client   *Client
	snapshot ident.Epoch
}

// Bulk reads a snapshot, or with zero the live tree.
func (c *Client) Bulk(snapshot ident.Epoch) Bulk { return Bulk{c, snapshot} }

// List returns a folder's attributes and all its entries, with the inodes that are on its shard. With an error it returns
// the entries that it has got.
func (b Bulk) List(ctx context.Context, dir ident.Ino) (attr fsop.Attr, entries []fsop.DirEntry, _ error) {
	for after := fsop.Cookie(0); ; {
		page, err := b.PageAndDir(ctx, dir, after)
		if err != nil {
			return attr, entries, err
		}
		if attr, entries, after = page.Inode.Attr, append(entries, page.Entries...), page.Next; after == 0 {
			return attr, entries, nil
		}
	}
}

// PageAndDir returns the entries whose cookies follow one, and the attributes of their folder.
func (b Bulk) PageAndDir(ctx context.Context, dir ident.Ino, after fsop.Cookie) (*fsop.PastReply, error) {
	if b.snapshot != 0 {
		return call(ctx, b.client, fsop.PastList, dir.Shard(), &fsop.PastRequest{Snapshot: b.snapshot, Ino: dir, After: after})
	}
	reply, err := call(ctx, b.client, fsop.List, dir.Shard(), &fsop.ListRequest{Dir: dir, After: after, Inodes: true})
	if err != nil {
		return nil, err
	}
	page := &fsop.PastReply{Inode: fsop.Inode{Attr: reply.Dir}, Entries: reply.Entries}
	if reply.More {
		page.Next = fsop.CookieOf(reply.Entries[len(reply.Entries)-1].Name)
	}
	return page, nil
}

// Lookup returns the zero Entry if the name is absent.
func (b Bulk) Lookup(ctx context.Context, dir ident.Ino, name string) (fsop.DirEntry, error) {
	if b.snapshot != 0 {
		found, err := b.client.Snapshot(b.snapshot).Lookup(ctx, dir, name)
		return fsop.DirEntry{Name: name, Entry: found.Entry, Inode: found.Inode}, err
	}
	reply, err := call(ctx, b.client, fsop.Lookup, dir.Shard(), &fsop.LookupRequest{Dir: dir, Name: name})
	if err != nil {
		return fsop.DirEntry{}, err
	}
	return fsop.DirEntry{Name: name, Entry: reply.Entry, Inode: reply.Inode}, nil
}

// Stat recalls any write lease, so the inode has all that programs have written.
func (b Bulk) Stat(ctx context.Context, ino ident.Ino) (*fsop.Inode, error) {
	if b.snapshot != 0 {
		inode, _, err := b.client.Snapshot(b.snapshot).Stat(ctx, ino)
		return &inode, err
	}
	return b.statLive(ctx, &fsop.InodeRequest{Ino: ino, Data: true})
}

func (b Bulk) statLive(ctx context.Context, req *fsop.InodeRequest) (*fsop.Inode, error) {
	reply, err := call(ctx, b.client, fsop.Stat, req.Ino.Shard(), req)
	if err != nil {
		return nil, err
	}
	return &reply.Inode, nil
}

// Describe returns what stat shows. Unlike Stat it recalls a write lease only if stat would, and keeps nothing of a snapshot.
func (b Bulk) Describe(ctx context.Context, ino ident.Ino) (*fsop.Inode, error) {
	if b.snapshot != 0 {
		reply, err := call(ctx, b.client, fsop.PastStat, ino.Shard(), &fsop.PastRequest{Snapshot: b.snapshot, Ino: ino})
		if err != nil {
			return nil, err
		}
		return &reply.Inode, nil
	}
	return b.statLive(ctx, &fsop.InodeRequest{Ino: ino})
}

// Xattrs returns an inode's extended attributes, without its ACLs.
func (b Bulk) Xattrs(ctx context.Context, ino ident.Ino) ([]fsop.Xattr, error) {
	if b.snapshot != 0 {
		return b.client.Snapshot(b.snapshot).Xattrs(ctx, ino)
	}
	reply, err := call(ctx, b.client, fsop.Xattrs, ino.Shard(), &fsop.InodeRequest{Ino: ino})
	if err != nil {
		return nil, err
	}
	return reply.Xattrs, nil
}

// Preload is fsop.Preload for some files of one shard. It passes over a failure, which the reads meet again.
func (b Bulk) Preload(ctx context.Context, shard ident.Shard, files []ident.Ino) {
	_, _ = call(ctx, b.client, fsop.Preload, shard, &fsop.PreloadRequest{Shard: shard, Files: files})
}

// Create is Client.Create without its guesses. data is for op.Whole.
func (b Bulk) Create(ctx context.Context, user fsop.User, op fsop.Create, data []byte) (fsop.Attr, error) {
	c := b.client
	if op.Small = true; op.Whole != nil {
		op.Whole.Sum, op.Whole.Attrs.Ino = chunk.Sum(data), op.Dir
	}
	result, err := c.change(ctx, &fsop.Change{User: user, Create: &op}, data)
	if ino := result.Attr.Ino; err == nil && ino.Shard() != op.Dir.Shard() {
		c.tickets.notePos(ino.Shard(), ino.Born(), c.clock.Now())
	}
	return result.Attr, err
}

// Anywhere turns a random number into a Create.Beside.
func (b Bulk) Anywhere(random uint64) ident.Ino {
	return ident.NewIno(ident.Shard(random%uint64(b.client.router.Table().Shards())), 1)
}
