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
	if change.Write != nil && after.Nlink == 0 && after.Project != 0 {
		o.charge(after.Ino)
	}
}

// MayBeCharged is for a file that a predecessor had open for writing, and so may have made grow without a name.
func (f *File) MayBeCharged() { f.client.opened.charge(f.ino) }

// takeCharged returns the open inodes that are charged, once.
func (o *openFiles) takeCharged() (inodes []ident.Ino) {
	for i := range o {
		stripe := &o[i]
		stripe.mu.Lock()
		for ino, open := range stripe.inodes {
			if open.charged {
				inodes, open.charged = append(inodes, ino), false
				stripe.inodes[ino] = open
			}
		}
		stripe.mu.Unlock()
	}
	return inodes
}

func (o *openFiles) charge(ino ident.Ino) {
	stripe := bucketOf(o[:], uint64(ino))
	stripe.mu.Lock()
	defer stripe.mu.Unlock()
	if open, is := stripe.inodes[ino]; is {
		open.charged = true
		stripe.inodes[ino] = open
	}
}

// refund does not block. If it fails, the file's purge ends the charge.
func (c *Client) refund(ino ident.Ino) {
	answered := make(chan struct{})
	c.refunds.underWay.Store(answered, nil)
	c.spawn(func() {
		c.untilAdmitted(func() error {
			_, err := c.Fix(c.life, fsop.User{}, fsop.Fix{Ino: ino, Released: true})
			return err
		})
		c.refunds.made.Add(1)
		c.refunds.underWay.Delete(answered)
		close(answered)
	})
}

// finishTelling gives the losses, refunds, closes and files given up that are under way a moment, before the client's end cuts them off.
func (c *Client) finishTelling() {
	ctx, cancel := context.WithTimeout(c.life, time.Second)
	defer cancel()
	c.tellLastLosses(ctx)
	awaitAll(ctx, &c.refunds.underWay)
	c.FlushCloses(ctx)
	awaitAll(ctx, &c.making.givingUp)
	// A watcher may have come since the last write. A successor would tell that one, and programs wait for its start.
	if untold := c.closings.untold(); len(untold) > 0 && (c.trace == nil || c.drafts.awaited(untold...)) {
		ctx, cancel := context.WithTimeout(c.life, lastWatchedWithin)
		defer cancel()
		if c.Refusal(ctx) == nil {
			c.FlushCloses(ctx)
		}
	}
}

// madeSince waits for the refunds that are under way, and reports whether there have been more than a count.
func (r *refunds) madeSince(ctx context.Context, before uint64) bool {
	awaitAll(ctx, &r.underWay)
	return r.made.Load() > before
}
