package fsclient

import (
	"context"
	"sync/atomic"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// ticks has the last creates and changes of attributes that this client has made while the audit log was off. A chmod or a chown that
// follows within fsop.Tick, and changes nothing else, finds the change time right already. So it needs no message.
type ticks [64]atomic.Pointer[tick]

type tick struct {
	ino     ident.Ino
	version ident.Pos
	// ends is fsop.Tick after the change was sent. Its owner has read its own clock since, so no two clocks are compared.
	ends clock.Instant
}

// note takes in the answer to the first try of a change.
func (t *ticks) note(change *fsop.Change, reply *fsop.Reply, sent clock.Instant) {
	if (change.SetAttr != nil || change.Create != nil) && reply.Unaudited && !reply.Forgotten {
		bucketOf(t[:], uint64(reply.Attr.Ino)).Store(&tick{reply.Attr.Ino, reply.Attr.Version, sent.Add(fsop.Tick)})
	}
}

// setAlready returns the inode's attributes if the owner would allow the change, and leave them as they are but for a
// change time within the same tick. Their lease shows that nobody else has changed them.
func (c *Client) setAlready(ctx context.Context, user fsop.User, op *fsop.SetAttr) (_ fsop.Attr, ok bool) {
	last := bucketOf(c.ticks[:], uint64(op.Ino)).Load()
	if last == nil || last.ino != op.Ino || c.tickets.isRepeated(ctx) || c.locks.tenure(op.Ino) != nil {
		return fsop.Attr{}, false
	}
	if c.facts.SquashRoot {
		user = user.Squashed()
	}
	attr, lease := c.CachedAttr(op.Ino)
	return attr, attr.Version == last.version && op.LeavesAlone(&attr, &user) && c.clock.Now() < min(last.ends, lease.Until())
}
