package wire

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/base/ident"
)

const (
	// behindAfter is how long a client's frame has been on its way when its link counts as full.
	behindAfter = time.Second
	// behindCall is the number of a pong which says that such frames are arriving. Release 0.6.0 takes it for any other pong.
	behindCall callID = 2
)

func (c *serverConn) noteFrame(h header) {
	if c.noteDeadline(h); c.from.Role != creds.Node {
		c.hasFallenBehind()
	}
}

// hasFallenBehind reports whether the frame that is arriving has met a queue, or the reading that its deadline rests on has.
// The first frames on a connection that has been idle look the same, so only a run of them counts as a crawl.
func (c *serverConn) hasFallenBehind() bool {
	deadline, now := clock.Instant(c.deadline.Load()), c.server.clock.Now()
	if deadline == 0 || now <= deadline.Add(behindAfter-WantedFor) {
		return false
	}
	if c.lastBehind == 0 || now.Sub(c.lastBehind) > writeStall {
		c.firstBehind = now
	}
	if c.lastBehind = now; now.Sub(c.firstBehind) >= behindAfter {
		c.crawledAt.Store(int64(now))
	}
	return true
}

// SinceCrawl returns how long ago the node last received anything of a client whose link is full, if it has. Such a client lives,
// though none of its messages comes in time. This looks at every connection.
func (s *Server) SinceCrawl(client ident.Client) (_ time.Duration, crawls bool) {
	var last int64
	s.mu.Lock()
	defer s.mu.Unlock()
	for c, serial := range s.conns {
		if at := c.crawledAt.Load(); serial != 0 && at > last && c.client == client {
			last = at
		}
	}
	return s.clock.Now().Sub(clock.Instant(last)), last != 0
}

// uplink is what the nodes have told a client of its link.
type uplink struct {
	crawledAt, savingCrawledAt atomic.Int64
	patient                    atomic.Int64 // It counts the callers of BePatient.
}

func (c *Client) noteCrawl(lane Lane) {
	now := int64(c.clock.Now())
	if c.uplink.crawledAt.Store(now); lane == Saving {
		c.uplink.savingCrawledAt.Store(now)
	}
}

// CrawledAt returns when a node last said that it was receiving requests which had queued for a full link, or zero. The second
// result is for the Saving lane alone. None of them may be answered until the whole queue has crossed, since their deadlines have passed.
func (c *Client) CrawledAt() (anyLane, saving clock.Instant) {
	return clock.Instant(c.uplink.crawledAt.Load()), clock.Instant(c.uplink.savingCrawledAt.Load())
}

// Crawls reports whether that was within some time.
func (c *Client) Crawls(within time.Duration) bool {
	at, _ := c.CrawledAt()
	return at != 0 && c.clock.Now().Sub(at) < within
}

// BePatient keeps silent connections open for longer while the client's link is full, since a new one would take several
// round trips through the same queue.
func (c *Client) BePatient() (end func()) {
	c.uplink.patient.Add(1)
	return func() { c.uplink.patient.Add(-1) }
}

func (c *Client) isPatient() bool { return c.uplink.patient.Load() > 0 && c.Crawls(writeStall) }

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
