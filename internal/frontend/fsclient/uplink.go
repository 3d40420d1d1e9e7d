package fsclient

import (
	"context"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/wire"
)

const (
	// largeMessage is the least that takes more than one packet of any link.
	largeMessage = 16 << 10
	// crawlsFor is how long a link counts as full after a node has said so.
	crawlsFor = 2 * time.Second
	// standBackFor is the pause of a write that leaves a full link to the files that others wait for.
	standBackFor = 50 * time.Millisecond
)

// uplink follows how the client's writes get on, and lets those of recalled files go first.
type uplink struct {
	carried   atomic.Int64 // It is the clock.Instant at which an owner last answered a largeMessage.
	wroteBack atomic.Int64 // It is the same for a write-back of any size.
	recalls   atomic.Int64 // So many recalled leases have yet to be released.
	lines     sync.Map     // It has a channel for each node's address, which the next unsaved write to be sent there holds.
}

func (u *uplink) noteAnswer(c *Client, shard ident.Shard, writeBack bool, bytes int) {
	if bytes >= largeMessage {
		u.carried.Store(int64(c.clock.Now()))
	}
	if writeBack {
		now := int64(c.clock.Now())
		u.wroteBack.Store(now)
		c.tickets.slots.of(shard).wroteBack.Store(now)
	}
}

// carriedAt returns when large packets were last seen to reach a node.
func (u *uplink) carriedAt(c *Client) clock.Instant {
	crawled, _ := c.wire.CrawledAt()
	return max(clock.Instant(u.carried.Load()), crawled)
}

// WritesMovedAt returns when a node was last seen to receive or to save the unsaved writes of any of the client's leases.
func (l *WriteLease) WritesMovedAt() clock.Instant {
	_, crawled := l.client.wire.CrawledAt()
	return max(crawled, clock.Instant(l.client.writeLeases.uplink.wroteBack.Load()))
}

// queuedWrite is a numbered write that waits in the client, and not in a connection, so that a recalled one can pass it.
type queuedWrite struct {
	lease *WriteLease
	sent  func() // It is Numbered.Sent.
}

type queuedKey struct{}

// join waits for a token of a line, or for the recall of the write's lease. leave may be called more than once.
func (w *queuedWrite) join(ctx context.Context, line chan struct{}) (leave func(), _ error) {
	select {
	case line <- struct{}{}:
		return sync.OnceFunc(func() { <-line }), nil
	case <-w.lease.wanted:
		return func() {}, nil
	case <-ctx.Done():
		return nil, syscall.EINTR
	}
}

// awaitTurn returns when the write may be sent. On a full link nothing is answered until the queue has drained, so none
// joins that during another file's recall. The caller leaves once the write has its place in the connection.
func (w *queuedWrite) awaitTurn(ctx context.Context, addr string) (leave func(), _ error) {
	c, u := w.lease.client, &w.lease.client.writeLeases.uplink
	found, known := u.lines.Load(addr)
	if !known {
		found, _ = u.lines.LoadOrStore(addr, make(chan struct{}, 1))
	}
	line, _ := found.(chan struct{})
	leave, err := w.join(ctx, line)
	if err != nil {
		return nil, context.Cause(ctx)
	}
	if !w.lease.Recalled() {
		err = c.wire.AwaitShortQueue(ctx, addr, wire.Saving)
	}
	for err == nil && !w.lease.Recalled() && u.recalls.Load() > 0 && c.wire.Crawls(crawlsFor) {
		err = clock.Sleep(ctx, standBackFor)
	}
	if err != nil {
		leave()
		return nil, context.Cause(ctx)
	}
	return leave, nil
}
