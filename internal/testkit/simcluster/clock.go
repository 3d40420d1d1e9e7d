package simcluster

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/shoal-fs/shoal/internal/base/clock"
)

// Clock is one host's clock. Until it is told otherwise it keeps virtual time, from an origin of its own.
type Clock struct {
	suspended *atomic.Int64 // the cluster's
	grid      clock.Grid

	mu      sync.Mutex    // guards the below
	since   time.Time     // of the last change of drift
	reading clock.Instant // at that time
	drift   float64
	wallOff time.Duration
}

// Clock returns the clock of the named node or client.
func (c *Cluster) Clock(host string) *Clock {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.clock(host)
}

// clock is Clock with mu held.
func (c *Cluster) clock(host string) *Clock {
	if c.clocks[host] == nil {
		uptime := time.Duration(1 + c.random.Int64N(int64(time.Hour)))
		c.clocks[host] = &Clock{suspended: &c.suspended, grid: clock.GridThrough(time.Now().Add(-uptime)), since: time.Now(), reading: clock.Instant(uptime)}
	}
	return c.clocks[host]
}

// Suspend is as if every node and client had been frozen for d: their lease clocks have moved on, and no timer has fired.
func (c *Cluster) Suspend(d time.Duration) { c.suspended.Add(int64(d)) }

// Now implements clock.Clock.
func (c *Clock) Now() clock.Instant {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.now() + clock.Instant(c.suspended.Load())
}

func (c *Clock) now() clock.Instant {
	elapsed := time.Since(c.since)
	return c.reading.Add(elapsed + time.Duration(float64(elapsed)*c.drift))
}

// Wall implements clock.Clock.
func (c *Clock) Wall() time.Time {
	c.mu.Lock()
	defer c.mu.Unlock()
	return time.Now().Add(c.wallOff)
}

// Grid implements clock.Clock.
func (c *Clock) Grid() clock.Grid { return c.grid }

// SetDrift makes the lease clock gain that much for each unit of virtual time, or with a negative drift lose it.
func (c *Clock) SetDrift(drift float64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.reading, c.since, c.drift = c.now(), time.Now(), drift
}

// Jump steps the calendar clock.
func (c *Clock) Jump(by time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.wallOff += by
}
