package shard

import (
	"cmp"
	"context"
	"errors"
	"math"
	"syscall"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/server/namespace"
	"github.com/shoal-fs/shoal/internal/server/shard/commit"
	"github.com/shoal-fs/shoal/internal/server/tier"
)

// serveSnapshots answers clients' reads of snapshots.
func (h *Host) serveSnapshots() {
	handle(h, fsop.Snapshots, func(*fsop.SnapshotsRequest) ident.Shard { return ident.Root.Shard() }, listSnapshots)
	handlePast(h, fsop.PastStat, func(namespace.Snapshot, *fsop.PastRequest, *fsop.PastReply) error { return nil })
	handlePast(h, fsop.PastLookup, func(s namespace.Snapshot, req *fsop.PastRequest, reply *fsop.PastReply) error {
		_, entry, err := s.Lookup(req.Ino, req.Name)
		if entry.Ino != 0 {
			reply.Entries = []fsop.DirEntry{{Name: req.Name, Entry: entry}}
		}
		return err
	})
	handlePast(h, fsop.PastList, func(s namespace.Snapshot, req *fsop.PastRequest, reply *fsop.PastReply) (err error) {
		if !reply.Inode.IsDir() {
			return syscall.ENOTDIR
		}
		reply.Entries, reply.Next, err = s.Entries(req.Ino, req.After)
		return err
	})
	handlePast(h, fsop.PastXattrs, func(s namespace.Snapshot, _ *fsop.PastRequest, reply *fsop.PastReply) (err error) {
		reply.Xattrs, err = s.Xattrs(&reply.Inode.Attr)
		return err
	})
	handle(h, fsop.PastChunks, func(r *fsop.ChunksRequest) ident.Shard { return r.Ino.Shard() }, pastChunks)
	handleData(h, fsop.PastRead, func(r *fsop.ReadRequest) ident.Shard { return r.Ino.Shard() }, (*owner).read)
}

func listSnapshots(o *owner, ctx context.Context, req *fsop.SnapshotsRequest) (*fsop.SnapshotsReply, error) { //nolint:revive // handle passes the owner first
	reply := &fsop.SnapshotsReply{}
	for _, s := range o.host.config.Load().Snapshots.Kept {
		if req.Name == "" || req.Name == s.Name {
			reply.Snapshots = append(reply.Snapshots, fsop.Snapshot{Number: s.Number, Name: s.Name, At: fsop.Time(s.At)})
		}
	}
	return reply, o.commits.View(ctx, func(commit.View) error { return nil }) // An owner that is cut off may have an old list.
}

// rowsOf returns a snapshot's part of a view.
func (o snapshotter) rowsOf(v commit.View, number ident.Epoch) (namespace.Snapshot, error) {
	all := &o.host.config.Load().Snapshots
	kept := all.Numbered(number)
	if kept == nil && all.IsDropped(number) {
		return namespace.Snapshot{}, syscall.ESTALE
	}
	s, err := v.Snapshot(number)
	if errors.Is(err, syscall.ESTALE) && kept != nil && kept.Incomplete {
		err = syscall.EIO
	}
	return s, err
}

// view is commit.Pipeline.View of a snapshot.
func (o snapshotter) view(ctx context.Context, number ident.Epoch, read func(namespace.Snapshot) error) error {
	return o.commits.View(ctx, func(v commit.View) error {
		s, err := o.rowsOf(v, number)
		if err != nil {
			return err
		}
		return read(s)
	})
}

// handlePast answers a method with the inode that it names, with what read adds, and with the inodes of any entries.
func handlePast(h *Host, method wire.Method[fsop.PastRequest, fsop.PastReply], read func(namespace.Snapshot, *fsop.PastRequest, *fsop.PastReply) error) {
	handle(h, method, func(r *fsop.PastRequest) ident.Shard { return r.Ino.Shard() },
		func(o *owner, ctx context.Context, req *fsop.PastRequest) (*fsop.PastReply, error) {
			reply, most := &fsop.PastReply{}, math.MaxInt
			return reply, snapshotter{o}.view(ctx, req.Snapshot, func(s namespace.Snapshot) error {
				inode, err := s.Inode(req.Ino)
				if err == nil {
					err = admitToPast(ctx, s, &inode.Attr)
				}
				if err != nil {
					return err
				}
				*reply = fsop.PastReply{Inode: *inode}
				if err := read(s, req, reply); err != nil {
					return err
				}
				shortenPast(reply, most)
				if err = addPastInodes(ctx, s, o.id, reply.Entries, func(reads int) { most = reads }); err != nil {
					reply.Entries = nil // Their inodes would take memory throughout the wait.
				}
				return err
			})
		})
}

// admitToPast takes a folder that was still being adopted for one in no project, since a vendor would get only part of it.
func admitToPast(ctx context.Context, s namespace.Snapshot, attr *fsop.Attr) error {
	if attr.Project.Top() == attr.Ino {
		if adopting, err := s.InAdoption(attr.Project); adopting || err != nil {
			return cmp.Or(err, wire.Admit(ctx, 0))
		}
	}
	return wire.Admit(ctx, attr.Project)
}

// shortenPast ends a page after so many entries, and those that share the last one's cookie.
func shortenPast(page *fsop.PastReply, most int) {
	for ; most < len(page.Entries); most++ {
		if last := fsop.CookieOf(page.Entries[most-1].Name); last != fsop.CookieOf(page.Entries[most].Name) {
			page.Entries, page.Next = page.Entries[:most], last
		}
	}
}

func addPastInodes(ctx context.Context, s namespace.Snapshot, shard ident.Shard, entries []fsop.DirEntry, shortened func(int)) error {
	return tier.Page(len(entries), func(i int) (err error) {
		if e := &entries[i]; e.Ino.Shard() == shard {
			if e.Inode, err = s.Inode(e.Ino); errors.Is(err, syscall.ESTALE) { // A salvage can leave a name without its inode.
				return nil
			} else if err == nil && wire.Admit(ctx, e.Inode.Project) != nil {
				e.Inode = nil
			}
		}
		return err
	}, shortened)
}

func pastChunks(o *owner, ctx context.Context, req *fsop.ChunksRequest) (*fsop.ChunksReply, error) { //nolint:revive // handle passes the owner first
	reply := &fsop.ChunksReply{}
	return reply, snapshotter{o}.view(ctx, req.Snapshot, func(s namespace.Snapshot) (err error) {
		if reply.Attr, err = s.Attr(req.Ino); err != nil {
			return err
		}
		if err := wire.Admit(ctx, reply.Attr.Project); err != nil {
			return err
		}
		list := s.Chunks
		if req.Onward {
			list = s.ChunksOnward
		}
		reply.Chunks, err = list(&reply.Attr, req.Page)
		return err
	})
}
