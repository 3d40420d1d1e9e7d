package wire

import (
	"context"
	"time"

	"github.com/shoal-fs/shoal/internal/base/clock"
)

// Downlink is a Backlog for all of a client's connections, which share its link.
type Downlink struct {
	client   *Client
	received uint64
}

// Downlink begins to watch.
func (c *Client) Downlink() *Downlink {
	d := &Downlink{client: c}
	d.IsFull()
	return d
}

// IsFull reports whether large replies are arriving now, and bytes of them have come since the last look.
func (d *Downlink) IsFull() bool {
	d.client.mu.RLock()
	defer d.client.mu.RUnlock()
	var lacking uint64
	for _, conn := range d.client.conns {
		ends := conn.frameEnds.Load()
		lacking += ends - min(ends, conn.received.Load())
	}
	before := d.received
	d.received = d.client.Flow().Received - lacking
	return lacking > 0 && d.received != before
}

// WithIdleTimeout is context.WithTimeout for calls to any peers, but does not count the time in which the Downlink is full.
// To repeat a call that waits in that queue would only lengthen it.
func (c *Client) WithIdleTimeout(ctx context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	const looks = 10
	ctx, cancel := context.WithCancelCause(ctx)
	watching := time.AfterFunc(timeout/looks, func() {
		for link, left := c.Downlink(), looks-1; left > 0 && clock.Sleep(ctx, timeout/looks) == nil; {
			if !link.IsFull() {
				left--
			}
		}
		cancel(context.DeadlineExceeded)
	})
	return ctx, func() { watching.Stop(); cancel(nil) }
}
