package wire

import (
	"context"
	"time"

	"github.com/shoal-fs/shoal/internal/base/clock"
)

// WantedFor bounds how long Wanted stays true for a call once that has returned to its caller, by the caller's clock.
//
// Each frame of a server carries a reading of its clock. From the latest, a client works out a reading that the
// server's clock will surely have reached in WantedFor, and puts that deadline on each frame of its own. Frames keep
// their order, so a deadline covers exactly the calls that were not given up before it was sent.
const WantedFor = 3 * time.Second

// slowest returns the least that another machine's clock counts while this one's counts i: rates differ by under 1/32.
func slowest(i clock.Instant) clock.Instant { return i - i/32 }

func (c *clientConn) noteReading(h header) { c.offset.Store(int64(h.stamp - slowest(c.clock.Now()))) }

func (c *clientConn) deadline() clock.Instant {
	return clock.Instant(c.offset.Load()) + slowest(c.clock.Now().Add(WantedFor))
}

// noteDeadline is called before the frame is handled, and after all earlier ones have been.
func (c *serverConn) noteDeadline(h header) {
	c.deadline.Store(int64(h.stamp))
	if c.renewed.Load() != nil && c.inTime() {
		close(*c.renewed.Swap(nil))
	}
}

func (c *serverConn) inTime() bool { return c.server.clock.Now() < clock.Instant(c.deadline.Load()) }

type connKey struct{}

// Wanted reports whether the caller of a handler is waiting for it, or has been within WantedFor. It does not wait.
func Wanted(ctx context.Context) bool {
	c, remote := ctx.Value(connKey{}).(*serverConn)
	return (!remote || c.inTime()) && ctx.Err() == nil // in this order, since a cancellation comes before later deadlines
}

// AwaitWanted asks the caller for a new deadline until Wanted is true, or the call ends.
func AwaitWanted(ctx context.Context) error {
	return pingUntil(ctx, func() bool { return Wanted(ctx) })
}

// HeardSince reports whether the caller of a handler has sent a frame at or after a reading of the server's clock.
func HeardSince(ctx context.Context, since clock.Instant) bool {
	c, remote := ctx.Value(connKey{}).(*serverConn)
	return !remote || clock.Instant(c.deadline.Load())-slowest(clock.Instant(WantedFor)) >= since
}

// Confirm is AwaitWanted that also waits for a frame which the caller has yet to send.
func Confirm(ctx context.Context) error {
	c, remote := ctx.Value(connKey{}).(*serverConn)
	if !remote {
		return AwaitWanted(ctx)
	}
	now := c.server.clock.Now()
	return pingUntil(ctx, func() bool { return HeardSince(ctx, now) && Wanted(ctx) })
}

func pingUntil(ctx context.Context, met func() bool) error {
	for !met() {
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		c, _ := ctx.Value(connKey{}).(*serverConn)
		c.renewed.CompareAndSwap(nil, new(make(chan struct{})))
		renewed := c.renewed.Load()
		if renewed == nil || met() {
			continue
		}
		c.socket.hadTurn.Store(true) // After as long a wait again, the new deadline would have passed too.
		c.send(header{kind: framePing}, outgoing{})
		select {
		case <-*renewed:
		case <-time.After(watchTick):
		case <-ctx.Done():
		}
	}
	return nil
}
