package shard

import (
	"context"
	"syscall"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// rollCalls lets one client ask the others what their kernels do with an inode. Nothing of that is logged.
type rollCalls struct{ *owner }

func serveRollCalls(h *Host, shardOf func(*fsop.InodeRequest) ident.Shard) {
	lease := func(method wire.Method[fsop.InodeRequest, fsop.StatReply], key func(ident.Ino) fsop.Key) {
		handle(h, method, shardOf, func(o *owner, ctx context.Context, req *fsop.InodeRequest) (*fsop.StatReply, error) {
			return o.leaseRetaken(ctx, req, key(req.Ino))
		})
	}
	check := func(method wire.Method[fsop.InodeRequest, wire.Empty], key func(ident.Ino) fsop.Key, ifNeeded error) {
		handle(h, method, shardOf, func(o *owner, ctx context.Context, req *fsop.InodeRequest) (*wire.Empty, error) {
			return &wire.Empty{}, rollCalls{o}.hold(ctx, key(req.Ino), req.Holder, ifNeeded)
		})
	}
	lease(fsop.LeaseRun, fsop.RunKey)
	lease(fsop.LeaseWriting, fsop.WritingKey)
	check(fsop.CheckNotRun, fsop.RunKey, syscall.ETXTBSY)
	check(fsop.CheckNotWritten, fsop.WritingKey, syscall.ETXTBSY)
	check(fsop.AwaitFollowers, fsop.SizeKey, nil)
	handle(h, fsop.BeginWriting, shardOf, func(o *owner, ctx context.Context, req *fsop.InodeRequest) (*fsop.StatReply, error) {
		return rollCalls{o}.beginWriting(ctx, req)
	})
}

// hold revokes a key, and returns ifNeeded if anyone but the asker takes it again.
func (c rollCalls) hold(ctx context.Context, key fsop.Key, asker ident.Client, ifNeeded error) error {
	switch needed, err := c.leases.RollCall(ctx, key, asker); {
	case err != nil || !c.commits.MayReply():
		return c.notOwnerError()
	case needed:
		return ifNeeded
	}
	return nil
}

// beginWriting asks after its grant, as a starter does, so that one of two who race sees the other. It asks before too, so
// that a writer which is bound to fail refuses no start.
func (c rollCalls) beginWriting(ctx context.Context, req *fsop.InodeRequest) (*fsop.StatReply, error) {
	if err := c.hold(ctx, fsop.RunKey(req.Ino), req.Holder, syscall.ETXTBSY); err != nil {
		return nil, err
	}
	reply, err := c.leaseRetaken(ctx, req, fsop.WritingKey(req.Ino))
	if err != nil {
		return nil, err
	}
	return reply, c.hold(ctx, fsop.RunKey(req.Ino), req.Holder, syscall.ETXTBSY)
}
