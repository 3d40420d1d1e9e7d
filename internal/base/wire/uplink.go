package wire

import (
	"context"
	"time"

	"github.com/shoal-fs/shoal/internal/base/clock"
)

const (
	// behindAfter is how long a client's frame has been on its way when its link counts as full.
	behindAfter = time.Second
	// behindCall is the number of a pong which says that such frames are arriving. Release 0.6.0 takes it for any other pong.
	behindCall callID = 2
)

func (c *serverConn) hasFallenBehind() bool {
	deadline := clock.Instant(c.deadline.Load())
	return deadline != 0 && c.server.clock.Now() > deadline.Add(behindAfter-WantedFor)
}

// CrawledAt returns when a node last said that it was receiving requests which had queued for a full link, or zero.
// None of them may be answered until the whole queue has crossed, since their deadlines have passed.
func (c *Client) CrawledAt() clock.Instant { return clock.Instant(c.flow.crawledAt.Load()) }

// AwaitShortQueue waits until a call in the lane would queue behind little more than what is being sent already.
// A caller that keeps its requests back until then can still change their order.
func (c *Client) AwaitShortQueue(ctx context.Context, addr string, lane Lane) error {
	c.mu.RLock()
	conn := c.conns[endpoint{addr, lane}]
	c.mu.RUnlock()
	if conn == nil || !conn.established.Load() {
		return nil
	}
	conn.mu.Lock()
	defer conn.mu.Unlock()
	return conn.awaitWriter(ctx, func() bool { return conn.queued == nil || conn.queued.size < batchSize })
}
