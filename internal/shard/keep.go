package shard

import (
	"context"
	"time"

	"github.com/shoal-fs/shoal/internal/clock"
	"github.com/shoal-fs/shoal/internal/fsop"
	"github.com/shoal-fs/shoal/internal/ident"
	"github.com/shoal-fs/shoal/internal/namespace"
)

// maxLockWait bounds how long one request waits for a file lock to be free.
const maxLockWait = time.Minute

// keeping is what clients have lately said that they still use. It is not in the log: a new owner gives every client
// the full time to say so again. The owner's mu guards it.
type keeping struct {
	// since is when the owner began to listen without a break. Silence before that counts for nothing.
	since   clock.Instant
	open    map[ident.Ino]clock.Instant
	lockers map[ident.Client]clock.Instant
}

func (o *owner) keep(ctx context.Context, req *fsop.KeepRequest) (*fsop.KeepReply, error) {
	reply := &fsop.KeepReply{}
	// The visible state would confirm a lock whose breaking is already in the log.
	return reply, o.update(ctx, func(t *namespace.Txn) error {
		now := o.host.Clock.Now()
		o.keeping.lockers[req.Client] = now
		// An inode that still has a name is safe until long after the client's next Keep.
		for i := 0; o.summary.Orphans > 0 && i < len(req.Open); i++ {
			o.keeping.open[req.Open[i]] = now
		}
		reply.Unlocked = nil
		for _, ino := range req.Locked {
			if has, err := t.HasLock(ino, req.Client); err != nil {
				return err
			} else if !has {
				reply.Unlocked = append(reply.Unlocked, ino)
			}
		}
		return nil
	})
}

func (o *owner) testLock(ctx context.Context, req *fsop.TestLockRequest) (*fsop.TestLockReply, error) {
	reply := &fsop.TestLockReply{}
	for patience := time.After(min(req.Wait, maxLockWait)); ; {
		var woken <-chan struct{}
		err := o.view(ctx, func(v namespace.View) (err error) {
			woken = o.woken
			reply.Conflict, err = v.Conflict(req.Ino, req.Lock)
			return err
		})
		if err != nil || reply.Conflict.Type == fsop.Unlocked || req.Wait <= 0 {
			return reply, err
		}
		select {
		case <-woken:
		case <-patience:
			req.Wait = 0
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		case <-o.ctx.Done():
			return nil, o.refusal()
		}
	}
}
