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

// keeping is which clients have lately said that they still hold locks. It is not in the log: a new owner gives every
// client the full time to say so again. The owner's mu guards it.
type keeping struct {
	// since is when the owner began to listen without a break. Silence before that counts for nothing.
	since clock.Instant
	// marked is when it last told the orphans' clock how long it had listened.
	marked  clock.Instant
	lockers map[ident.Client]clock.Instant
}

func (o *owner) keep(ctx context.Context, req *fsop.KeepRequest) (*fsop.KeepReply, error) {
	reply := &fsop.KeepReply{}
	// The visible state would confirm a lock whose breaking is already in the log.
	return reply, o.update(ctx, func(t *namespace.Txn) error {
		o.keeping.lockers[req.Client] = o.host.Clock.Now()
		t.Keep(req.Open)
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
