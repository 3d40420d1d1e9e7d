package sitecache

import (
	"context"
	"sync"
	"time"

	"github.com/shoal-fs/shoal/internal/base/clock"
)

// A cache with a slow disk or network still answers, so a client times both its ways to the bytes, and takes the quicker.
// The time that a cache waits for the nodes is not held against it.

const (
	// slowByte is 5 MB a second. A quicker cache is always used.
	slowByte = 200 * time.Nanosecond
	// Each read counts as callBytes more, which at that pace allows it a quarter of a second.
	callBytes = 1280 << 10
	// The nodes must be so many times quicker, since the whole office shares the link to them.
	nodesGain = 2
	// A pace goes by about so many reads, and is forgotten after paceMemory without one.
	paceReads  = 8
	paceMemory = 5 * time.Minute
)

// pace is how long one way takes for each byte that a read waits for. Those of the reads before it count too.
type pace struct {
	mu     sync.Mutex
	coming int // bytes
	took   time.Duration
	bytes  int
	at     clock.Instant
}

// begin returns the bytes that a read waits for.
func (p *pace) begin(bytes int) (queued int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.coming += bytes
	return p.coming
}

func (p *pace) end(bytes int) { p.begin(-bytes) }

func (p *pace) note(queued int, took time.Duration, now clock.Instant) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.bytes == 0 || now.Sub(p.at) > paceMemory { // One slow read then decides nothing.
		p.took, p.bytes = 0, paceReads/2*callBytes
	}
	p.took, p.bytes, p.at = p.took-p.took/paceReads+max(took, 0), p.bytes-p.bytes/paceReads+queued+callBytes, now
}

// perByte is zero if the pace is not known.
func (p *pace) perByte(now clock.Instant) time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.bytes == 0 || now.Sub(p.at) > paceMemory {
		return 0
	}
	return p.took / time.Duration(p.bytes)
}

// isSlow reports whether the nodes would be quicker than a cache, or are worth a try.
func (c *Client) isSlow(at *site) bool {
	now := c.clock.Now()
	own := at.pace.perByte(now)
	return own > slowByte && own > nodesGain*c.nodes.perByte(now)
}

// timeNodes makes a read that goes past the caches. One that fails, as in an outage of the bucket, says nothing of their pace.
func (c *Client) timeNodes(ctx context.Context, bytes int, fromNodes FromNodes) ([]byte, error) {
	queued, began := c.nodes.begin(bytes), c.clock.Now()
	defer c.nodes.end(bytes)
	data, err := fromNodes(ctx)
	if now := c.clock.Now(); err == nil {
		c.nodes.note(queued, now.Sub(began), now)
	}
	return data, err
}
