package shard

import (
	"context"
	"syscall"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/server/shard/commit"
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
	check(fsop.CheckNotWritten, fsop.WritingKey, syscall.ETXTBSY)
	check(fsop.AwaitFollowers, fsop.SizeKey, nil)
	handle(h, fsop.CheckNotRun, shardOf, func(o *owner, ctx context.Context, req *fsop.InodeRequest) (*wire.Empty, error) {
		return &wire.Empty{}, rollCalls{o}.checkNotRun(ctx, req)
	})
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

// checkNotRun first gives the mounts that ran a program under an earlier owner time to lease it again. Other files do not wait.
func (c rollCalls) checkNotRun(ctx context.Context, req *fsop.InodeRequest) error {
	c.mu.RLock()
	takenOver, inherited := c.liveness.takenOver, c.liveness.inherited
	c.mu.RUnlock()
	if heardBy := takenOver.Add(clock.LeaseTerm); takenOver != 0 && c.host.Clock.Now() < heardBy {
		var mayRun bool
		err := c.commits.View(ctx, func(v commit.View) error {
			file, err := v.Inode(req.Ino)
			mayRun = err == nil && file.Mode&0o111 != 0 && file.DataVersion <= inherited
			return err
		})
		if mayRun && err == nil {
			err = clock.Sleep(ctx, heardBy.Sub(c.host.Clock.Now()))
		}
		if err != nil {
			return err
		}
	}
	return c.hold(ctx, fsop.RunKey(req.Ino), req.Holder, syscall.ETXTBSY)
}

// beginWriting asks after its grant, as a starter does, so that one of two who race sees the other. It asks before too, so
// that a writer which is bound to fail refuses no start.
func (c rollCalls) beginWriting(ctx context.Context, req *fsop.InodeRequest) (*fsop.StatReply, error) {
	if err := c.checkNotRun(ctx, req); err != nil {
		return nil, err
	}
	reply, err := c.leaseRetaken(ctx, req, fsop.WritingKey(req.Ino))
	if err != nil {
		return nil, err
	}
	return reply, c.hold(ctx, fsop.RunKey(req.Ino), req.Holder, syscall.ETXTBSY)
}
