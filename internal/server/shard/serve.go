package shard

import (
	"context"

	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/proto/chunk"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// handle passes a method's requests to the owner of the shard that they name.
func handle[Req, Resp any](h *Host, method wire.Method[Req, Resp], shardOf func(*Req) ident.Shard,
	answer func(*owner, context.Context, *Req) (*Resp, error),
) {
	handleData(h, method, shardOf, func(o *owner, ctx context.Context, req *Req) (*Resp, [][]byte, error) {
		reply, err := answer(o, ctx, req)
		return reply, nil, err
	})
}

// handleData is handle for a reply that has a payload.
func handleData[Req, Resp any](h *Host, method wire.Method[Req, Resp], shardOf func(*Req) ident.Shard,
	answer func(*owner, context.Context, *Req) (*Resp, [][]byte, error),
) {
	method.Handle(h.Server, func(ctx context.Context, _ creds.Identity, req *Req, _ []byte) (*Resp, [][]byte, error) {
		o, err := h.ownerFor(ctx, shardOf(req), method.ID)
		if err != nil {
			return nil, nil, err
		}
		o.countOp()
		return answer(o, ctx, req)
	})
}

func (h *Host) serveClients() {
	inodeShard := func(r *fsop.InodeRequest) ident.Shard { return r.Ino.Shard() }
	handle(h, fsop.Lookup, func(r *fsop.LookupRequest) ident.Shard { return r.Dir.Shard() }, (*owner).lookup)
	handle(h, fsop.Stat, inodeShard, (*owner).stat)
	handle(h, fsop.LeasePages, inodeShard, (*owner).leasePages)
	handle(h, fsop.LeaseSize, inodeShard, (*owner).leaseSize)
	handle(h, fsop.LeaseOwners, inodeShard, (*owner).leaseOwners)
	serveRollCalls(h, inodeShard)
	servePleas(h)
	serveWatches(h)
	handle(h, fsop.Store, inodeShard, storeImmutable)
	handle(h, fsop.StoreChanges, inodeShard, storeChanges)
	handle(h, fsop.Xattrs, inodeShard, (*owner).xattrs)
	handle(h, fsop.List, func(r *fsop.ListRequest) ident.Shard { return r.Dir.Shard() }, (*owner).list)
	handle(h, fsop.Chunks, func(r *fsop.ChunksRequest) ident.Shard { return r.Ino.Shard() }, (*owner).chunks)
	handle(h, fsop.Keep, func(r *fsop.KeepRequest) ident.Shard { return r.Shard }, (*owner).keep)
	handle(h, fsop.TestLock, func(r *fsop.TestLockRequest) ident.Shard { return r.Ino.Shard() }, (*owner).testLock)
	handle(h, fsop.WatchLocks, func(r *fsop.WatchLocksRequest) ident.Shard { return r.Shard }, (*owner).watchLocks)
	handle(h, fsop.OwnLocks, inodeShard, (*owner).ownLocks)
	handle(h, fsop.RenewWrites, func(r *fsop.RenewWritesRequest) ident.Shard { return r.Lease.Ino.Shard() }, (*owner).renewWrites)
	handle(h, fsop.ReleaseWrites, func(l *fsop.WriteLease) ident.Shard { return l.Ino.Shard() }, (*owner).releaseWrites)
	handle(h, fsop.AbandonWrites, func(l *fsop.WriteLease) ident.Shard { return l.Ino.Shard() }, (*owner).abandonWrites)
	handleData(h, fsop.Read, func(r *fsop.ReadRequest) ident.Shard { return r.Ino.Shard() }, (*owner).read)
	handleData(h, fsop.Locate, func(n *chunk.Name) ident.Shard { return n.Ino.Shard() }, func(o *owner, ctx context.Context, name *chunk.Name) (*fsop.LocateReply, [][]byte, error) {
		return o.locate(ctx, &fsop.LocateRequest{Name: *name})
	})
	handleData(h, fsop.LocateNear, func(r *fsop.LocateRequest) ident.Shard { return r.Name.Ino.Shard() }, (*owner).locate)
	handleData(h, fsop.ReadFresh, func(r *fsop.FreshRequest) ident.Shard { return r.Name.Ino.Shard() }, (*owner).readFresh)
	handle(h, fsop.Inquire, func(r *fsop.Inquiry) ident.Shard { return r.Shard }, (*owner).inquire)
	handle(h, fsop.Testify, func(r *fsop.Testimony) ident.Shard { return r.Shard }, (*owner).witness)
	fsop.Apply.HandleLater(h.Server, h.change)
	fsop.ApplyWrite.HandleLater(h.Server, h.write)
	fsop.ApplyWriteAtEnd.HandleLater(h.Server, h.write)
	fsop.Put.HandleLater(h.Server, h.change)
	fsop.WriteBack.HandleLater(h.Server, h.write)
}
