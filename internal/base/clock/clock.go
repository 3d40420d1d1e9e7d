// Package clock tells the time that leases are counted in. Timers and sleeps come from package time, which
// testing/synctest makes virtual; no lease ever rests on them.
package clock

import (
	"context"
	"time"
)

const (
	// LeaseTerm is how long a promise lasts, from a replica to an owner and from an owner to a holder.
	LeaseTerm = 3 * time.Second

	// DriftMargin is given up by whoever relies on a promise. It covers clock rates that differ by up to 3%.
	DriftMargin = 100 * time.Millisecond
)

// Instant is a reading of one machine's lease clock, in nanoseconds. It means nothing on another machine, so messages
// carry durations. The zero Instant is before every reading.
type Instant int64

// Add returns the instant d later.
func (i Instant) Add(d time.Duration) Instant { return i + Instant(d) }

// Sub returns the time from earlier to i.
func (i Instant) Sub(earlier Instant) time.Duration { return time.Duration(i - earlier) }

// Clock is a machine's sense of time.
type Clock interface {
	// Now reads the lease clock, which never steps and keeps counting while the process is paused.
	Now() Instant
	// Wall reads the calendar clock. It may jump, and is good only for file times.
	Wall() time.Time
	// Grid returns the moments for periodic chores.
	Grid() Grid
}

// Virtual follows package time, for use inside a testing/synctest bubble.
type Virtual struct{}

// Now implements Clock.
func (Virtual) Now() Instant { return Instant(time.Now().UnixNano()) }

// Wall implements Clock.
func (Virtual) Wall() time.Time { return time.Now() }

// Grid implements Clock.
func (Virtual) Grid() Grid { return GridThrough(time.Unix(0, 0)) }

// Sleep waits for d, or returns the cause of ctx's end.
func Sleep(ctx context.Context, d time.Duration) error {
	// Besides saving a timer, this avoids a crash: with Go 1.26's race detector, two goroutines of a synctest bubble must
	// not select on timers that are already due at the same moment.
	if d <= 0 {
		return context.Cause(ctx)
	}
	select {
	case <-time.After(d):
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}
