package fsclient

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// A project is charged for the growth of a file without a name, until the client that made it grow has closed the file.

// refunds follows the messages that tell owners of such closes.
type refunds struct {
	underWay sync.Map // Its keys are channels that are closed at the answer.
	made     atomic.Uint64
}

// noteGrowth remembers that the last close of an inode is worth a refund, if a change has left it so.
func (o *openFiles) noteGrowth(change *fsop.Change, after *fsop.Attr) {
	if change.Write == nil || after.Nlink > 0 || after.Project == 0 {
		return
	}
	stripe := bucketOf(o[:], uint64(after.Ino))
	stripe.mu.Lock()
	defer stripe.mu.Unlock()
	if open, is := stripe.inodes[after.Ino]; is {
		open.charged = true
		stripe.inodes[after.Ino] = open
	}
}

// refund does not block. If it fails, the file's purge ends the charge.
func (c *Client) refund(ino ident.Ino) {
	answered := make(chan struct{})
	c.refunds.underWay.Store(answered, nil)
	c.spawn(func() {
		_, _ = c.Fix(c.life, fsop.User{}, fsop.Fix{Ino: ino, Released: true})
		c.refunds.made.Add(1)
		c.refunds.underWay.Delete(answered)
		close(answered)
	})
}

// finish gives the refunds that are under way a moment, before the client's end cuts them off.
func (r *refunds) finish(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	r.madeSince(ctx, 0)
}

// madeSince waits for the refunds that are under way, and reports whether there have been more than a count.
func (r *refunds) madeSince(ctx context.Context, before uint64) bool {
	for key := range r.underWay.Range {
		answered, _ := key.(chan struct{})
		_, _ = await(ctx, answered)
	}
	return r.made.Load() > before
}
