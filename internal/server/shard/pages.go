package shard

import (
	"context"
	"errors"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/rule"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/server/namespace"
	"github.com/shoal-fs/shoal/internal/server/shard/commit"
)

// RuleAnnounceSizes is what lets a mount keep its kernel's size of an open file right.
var RuleAnnounceSizes = rule.Declare("a change is acknowledged only once the holders of the file's size have heard of it")

// RuleAnnounceUnheard keeps an overwrite of bytes that have just been appended from being acknowledged first.
var RuleAnnounceUnheard = rule.Declare("an overwrite announces a size that some holder may not have heard of")

// gapLength is how long a file's changes are held back for those who wait to lease its pages. That lets a grant reach
// its holder before the next revocation does.
const gapLength = 2 * time.Millisecond

// gaps has, for each file whose changes are held back, a channel that is closed at the end.
type gaps struct{ open sync.Map }

// leasePages leases a file's bytes to a mount, once no record that changes them is pending. It gives no lease to a request
// that has waited long, since its client may have died.
func (o *owner) leasePages(ctx context.Context, req *fsop.InodeRequest) (*fsop.StatReply, error) {
	key, reply := fsop.DataKey(req.Ino), &fsop.StatReply{}
	for arrived := o.host.Clock.Now(); ; {
		var hidden []*commit.Record
		err := o.viewBytes(ctx, func(v commit.View) error {
			inode, err := o.regularFile(v.View, req)
			if err == nil {
				err = v.Readable(&inode.Attr, req.Holder)
			}
			switch {
			case err != nil:
				return err
			case o.commits.Changing(key) && RuleNoGrant.Kept():
				hidden = slices.DeleteFunc(o.commits.Pending(), func(r *commit.Record) bool { return !r.Outdates(key) })
				o.openGap(req.Ino, hidden)
			case o.host.Clock.Now().Sub(arrived) <= lateAfter:
				reply.Grant = o.leases.Insist(req.Holder, key)
			}
			reply.Inode = *inode
			return nil
		})
		if err != nil || hidden == nil {
			return reply, err
		}
		wire.WillWait(ctx)
		if err := o.commits.AwaitVisible(ctx, hidden); err != nil {
			return nil, err
		}
	}
}

// regularFile returns the inode that a request names, or EINVAL if it is not a regular file.
func (o *owner) regularFile(v namespace.View, req *fsop.InodeRequest) (*fsop.Inode, error) {
	inode, err := v.Inode(req.Ino)
	if err != nil {
		return nil, err
	}
	if inode.Type() != syscall.S_IFREG {
		return nil, syscall.EINVAL
	}
	o.host.invited.limit(&inode.Attr, inode.Chunks, req.Holder)
	return inode, nil
}

// openGap holds new changes to a file back until some time after those that are hidden. The caller holds o.mu.
func (o *owner) openGap(file ident.Ino, hidden []*commit.Record) {
	closed := make(chan struct{})
	if _, open := o.gaps.open.LoadOrStore(file, closed); open {
		return
	}
	o.spawn(func() {
		if o.commits.AwaitVisible(o.ctx, hidden) == nil {
			_ = clock.Sleep(o.ctx, gapLength)
		}
		o.gaps.open.Delete(file)
		close(closed)
	})
}

// awaitGap waits while a file's changes are held back. It waits for one gap at most, so that readers cannot starve a writer
// either.
func (o *owner) awaitGap(ctx context.Context, file ident.Ino) error {
	gap, _ := o.gaps.open.Load(file)
	closed, open := gap.(chan struct{})
	if !open {
		return nil
	}
	return o.commits.Await(ctx, closed)
}

// leaseSize leases a file's size. It passes over holds and pauses, which may be waiting for the caller to confirm. That is
// safe, because no intent changes a size, and a handoff carries every lease that is granted before its end.
func (o *owner) leaseSize(ctx context.Context, req *fsop.InodeRequest) (*fsop.StatReply, error) {
	return o.leaseRetaken(ctx, req, fsop.SizeKey(req.Ino))
}

// leaseRetaken grants a lease that its holder takes again at once after a revocation. It adds the lease on the file's bytes
// if it has any, and nothing is about to change them. An empty file is mostly opened to be written, and the first write
// would have to recall that lease from its own writer.
func (o *owner) leaseRetaken(ctx context.Context, req *fsop.InodeRequest, key fsop.Key) (*fsop.StatReply, error) {
	reply := &fsop.StatReply{}
	return reply, o.viewBytes(ctx, func(v commit.View) error {
		inode, err := o.regularFile(namespace.View{Map: v.Map, Settled: v.Settled, SalvagedAt: v.SalvagedAt}, req)
		if born := o.transactions.newborn[req.Ino]; key.Kind == fsop.KindSize && born.Type() == syscall.S_IFREG {
			// Only the decision can have told the client this number. Its create waits here, under the kernel's lock on the folder.
			inode, err = &fsop.Inode{Attr: born}, nil
		} else if errors.Is(err, syscall.ESTALE) { // An intent may be about to make the file.
			inode, err = o.regularFile(v.View, req)
		}
		if err == nil {
			err = v.Current(&inode.Attr, req.Holder)
		}
		if err == nil && req.ChangingAfter != 0 {
			reply.Overtaken, err = v.Overtaken(req.Holder, &inode.Attr, req.ChangingAfter)
		}
		if err != nil || isLate(v) {
			return err
		}
		keys := []fsop.Key{key}
		data := fsop.DataKey(req.Ino)
		if inode.Size > 0 && !o.commits.Changing(data) && v.Holds[fsop.AttrKey(req.Ino)] == 0 && inode.Writer == 0 {
			keys = append(keys, data)
		}
		reply.Inode, reply.Grant = *inode, o.leases.Insist(req.Holder, keys...)
		return nil
	})
}

// leaseOwners leases a folder's user and group. It passes over holds as leaseSize does, since no intent changes an owner.
func (o *owner) leaseOwners(ctx context.Context, req *fsop.InodeRequest) (*fsop.StatReply, error) {
	reply := &fsop.StatReply{}
	return reply, o.commits.View(ctx, func(v commit.View) error {
		inode, err := namespace.View{Map: v.Map, Settled: v.Settled, SalvagedAt: v.SalvagedAt}.Inode(req.Ino)
		if errors.Is(err, syscall.ESTALE) {
			inode, err = v.Inode(req.Ino)
		}
		if err != nil || isLate(v) {
			return err
		} else if !inode.IsDir() {
			return syscall.ENOTDIR
		}
		reply.Inode, reply.Grant = *inode, o.leases.Insist(req.Holder, fsop.SizeKey(req.Ino))
		return nil
	})
}

// mayResize reports whether a request can change a file's size or owners, or make bytes that rest on an earlier such change.
func mayResize(c *fsop.Change) bool {
	return c.Write != nil && !c.Write.IsWriteBack() || c.Allocate != nil || c.SetAttr != nil
}

// restsOnUnheardSize reports whether a record that keeps a file's size may lie past the end that some holder knows.
// The caller holds o.mu.
func (o *owner) restsOnUnheardSize(r *commit.Record, file commit.Resize) bool {
	hidden := r.BuildsOn(func(beneath *commit.Record) bool { return beneath.Announces.Ino == file.Ino })
	return (hidden || o.leases.SizeUnheard(file.Ino, file.Client)) && RuleAnnounceUnheard.Kept()
}
