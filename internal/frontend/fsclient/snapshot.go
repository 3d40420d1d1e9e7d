package fsclient

import (
	"cmp"
	"context"
	"syscall"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// Tree is what can be read of the live tree, which is a Client, and of a Snapshot.
type Tree interface {
	Lookup(ctx context.Context, dir ident.Ino, name string) (Found, error)
	Stat(ctx context.Context, ino ident.Ino) (fsop.Inode, Lease, error)
	Access(ctx context.Context, dir ident.Ino) (fsop.Attr, Lease, error)
	List(ctx context.Context, dir ident.Ino, after fsop.Cookie, inodes bool) (Page, error)
	Xattrs(ctx context.Context, ino ident.Ino) ([]fsop.Xattr, error)
	SeekExtent(ctx context.Context, ino ident.Ino, offset, unit uint64, hole, hasStores bool) (uint64, error)
	Open(ino ident.Ino) *File
}

// Snapshot is the tree as it was at one instant. Its answers never change, so they come without leases, and are cached for
// as long as there is room. Once it has been deleted, whatever is not cached gives ESTALE.
type Snapshot struct {
	client *Client
	number ident.Epoch
}

// pastKey names an inode of a snapshot, or with a name an entry of that folder.
type pastKey struct {
	number ident.Epoch
	ino    ident.Ino
	name   string
}

func (k pastKey) id() uint64 {
	return mix(mix(uint64(k.number), uint64(k.ino)), uint64(fsop.CookieOf(k.name)))
}

// pastAnswer is what the cache has under a pastKey.
type pastAnswer struct {
	key   pastKey
	entry fsop.Entry
	inode *fsop.Inode
	// For the name of a snapshot, whose key has no number, these say what it stands for and how long.
	number ident.Epoch
	until  clock.Instant
}

// Snapshots returns the snapshot with a name, if there is one. Without a name it returns all, oldest first.
func (c *Client) Snapshots(ctx context.Context, name string) ([]fsop.Snapshot, error) {
	reply, err := call(ctx, c, fsop.Snapshots, ident.Root.Shard(), &fsop.SnapshotsRequest{Name: name})
	if err != nil {
		return nil, err
	}
	return reply.Snapshots, nil
}

// FindSnapshot returns the number of the snapshot with a name, or ENOENT. It asks about once in fsop.SnapshotNameTerm.
func (c *Client) FindSnapshot(ctx context.Context, name string) (ident.Epoch, error) {
	asked := c.clock.Now()
	if known, hit := c.Snapshot(0).cached(0, name); hit && asked < known.until {
		return known.number, nil
	}
	found, err := c.Snapshots(ctx, name)
	if err != nil || name == "" || len(found) == 0 {
		return 0, cmp.Or[error](err, syscall.ENOENT)
	}
	known := pastAnswer{key: pastKey{name: name}, number: found[0].Number, until: asked.Add(fsop.SnapshotNameTerm)}
	c.meta.past.put(known.key.id(), &entry[pastAnswer]{extra: uint32(len(name)), value: known})
	return known.number, nil
}

// Snapshot needs no message and checks nothing.
func (c *Client) Snapshot(number ident.Epoch) Snapshot { return Snapshot{c, number} }

func (s Snapshot) cached(ino ident.Ino, name string) (pastAnswer, bool) {
	key := pastKey{s.number, ino, name}
	if e := s.client.meta.past.get(key.id()); e != nil && e.value.key == key {
		return e.value, true
	}
	return pastAnswer{}, false
}

// ask makes a call, and caches the inodes and entries in its reply.
func (s Snapshot) ask(ctx context.Context, method wire.Method[fsop.PastRequest, fsop.PastReply], req fsop.PastRequest) (*fsop.PastReply, error) {
	req.Snapshot = s.number
	reply, err := call(ctx, s.client, method, req.Ino.Shard(), &req)
	if err != nil {
		return nil, err
	}
	s.keepInode(&reply.Inode)
	for _, e := range reply.Entries {
		if s.keepEntry(req.Ino, e.Name, e.Entry); e.Inode != nil {
			s.keepInode(e.Inode)
		}
	}
	return reply, nil
}

func (s Snapshot) keepInode(inode *fsop.Inode) {
	inode.Snapshot = s.number
	key, own := pastKey{number: s.number, ino: inode.Ino}, []fsop.Inode{*inode}
	extra := sizeOf(own) + sizeOf(inode.Chunks) + len(inode.Target)
	s.client.meta.past.put(key.id(), &entry[pastAnswer]{extra: uint32(extra), value: pastAnswer{key: key, inode: &own[0]}})
}

func (s Snapshot) keepEntry(dir ident.Ino, name string, found fsop.Entry) {
	key := pastKey{s.number, dir, name}
	s.client.meta.past.put(key.id(), &entry[pastAnswer]{extra: uint32(len(name)), value: pastAnswer{key: key, entry: found}})
}

// Lookup is as Client.Lookup.
func (s Snapshot) Lookup(ctx context.Context, dir ident.Ino, name string) (Found, error) {
	if name == "" {
		return Found{}, nil
	} else if known, hit := s.cached(dir, name); hit {
		return Found{Entry: known.entry}, nil
	}
	reply, err := s.ask(ctx, fsop.PastLookup, fsop.PastRequest{Ino: dir, Name: name})
	if err != nil {
		return Found{}, err
	} else if len(reply.Entries) == 0 {
		s.keepEntry(dir, name, fsop.Entry{})
		return Found{}, nil
	}
	return Found{Entry: reply.Entries[0].Entry, Inode: reply.Entries[0].Inode}, nil
}

// Stat is as Client.Stat.
func (s Snapshot) Stat(ctx context.Context, ino ident.Ino) (fsop.Inode, Lease, error) {
	if known, hit := s.cached(ino, ""); hit {
		return *known.inode, Lease{}, nil
	}
	reply, err := s.ask(ctx, fsop.PastStat, fsop.PastRequest{Ino: ino})
	if err != nil {
		return fsop.Inode{}, Lease{}, err
	}
	return reply.Inode, Lease{}, nil
}

// Access is as Client.Access.
func (s Snapshot) Access(ctx context.Context, dir ident.Ino) (fsop.Attr, Lease, error) {
	inode, _, err := s.Stat(ctx, dir)
	if err == nil && !inode.IsDir() {
		err = syscall.ENOTDIR
	}
	return inode.Attr, Lease{}, err
}

// List is as Client.List. It always brings the inodes that are on the folder's shard.
func (s Snapshot) List(ctx context.Context, dir ident.Ino, after fsop.Cookie, _ bool) (Page, error) {
	for {
		reply, err := s.ask(ctx, fsop.PastList, fsop.PastRequest{Ino: dir, After: after})
		if err != nil {
			return Page{}, err
		}
		if after = reply.Next; after == 0 || len(reply.Entries) > 0 {
			return Page{Entries: reply.Entries, More: after != 0}, nil
		}
	}
}

// Xattrs is as Client.Xattrs.
func (s Snapshot) Xattrs(ctx context.Context, ino ident.Ino) ([]fsop.Xattr, error) {
	if inode, _, err := s.Stat(ctx, ino); err != nil || !inode.HasXattrs {
		return nil, err
	}
	reply, err := s.ask(ctx, fsop.PastXattrs, fsop.PastRequest{Ino: ino})
	if err != nil {
		return nil, err
	}
	return reply.Xattrs, nil
}

// SeekExtent is as Client.SeekExtent.
func (s Snapshot) SeekExtent(ctx context.Context, ino ident.Ino, offset, unit uint64, hole, _ bool) (uint64, error) {
	inode, _, err := s.Stat(ctx, ino)
	if err != nil {
		return 0, err
	}
	return s.client.seekIn(ctx, &inode, offset, unit, hole, false)
}

// Open returns a file that may only be read and closed.
func (s Snapshot) Open(ino ident.Ino) *File {
	f := &File{client: s.client, ino: ino, snapshot: s.number}
	f.closed.Store(true) // It holds nothing that Close must give up.
	return f
}

// readPast is readCurrent for a file of a snapshot. Its chunks have the names that they had then, so the caches are shared
// with the live tree.
func (f *File) readPast(ctx context.Context, buf []byte, offset uint64, held *Held) ([]byte, error) {
	inode, _, err := f.client.Snapshot(f.snapshot).Stat(ctx, f.ino)
	if err != nil {
		return nil, err
	} else if inode.IsDir() {
		return nil, syscall.EISDIR
	}
	data, err := f.readCached(ctx, &inode, buf, offset, held)
	if err != nil {
		data, _, err = f.readFromOwner(ctx, buf, offset)
	}
	return data, err
}

// liveOrPast picks the method for a request that may name a snapshot.
func liveOrPast[Method any](snapshot ident.Epoch, live, past Method) Method {
	if snapshot != 0 {
		return past
	}
	return live
}
