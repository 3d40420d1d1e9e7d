package clock

import (
	"sync"
	"time"
)

const (
	// Skew is how far two sound calendars may differ.
	Skew = time.Minute
	// believeAfter is how long a calendar must keep a new setting before the former one is forgotten.
	believeAfter = 24 * time.Hour
)

// IsAhead reports whether a time that has been stored is still to come, so that one of two calendars is or was wrong.
func IsAhead(stored, now time.Time) bool { return stored.After(now.Add(Skew)) }

// Calendar is for steps that cannot be undone. For a day after a jump it also knows what the time would have been without
// that, and gives the answer that puts the step off. It is safe for concurrent use.
type Calendar struct {
	clock Clock

	mu               sync.Mutex
	believed, latest setting
}

// setting is a reading of both clocks. The calendar's has no monotonic part.
type setting struct {
	wall time.Time
	at   Instant
}

func (s setting) wallAt(now Instant) time.Time { return s.wall.Add(now.Sub(s.at)) }

func (s setting) agrees(later setting) bool { return later.wall.Sub(s.wallAt(later.at)).Abs() < Skew }

// NewCalendar believes the clock's present setting.
func NewCalendar(c Clock) *Calendar {
	first := setting{c.Wall().Round(0), c.Now()}
	return &Calendar{clock: c, believed: first, latest: first}
}

func (c *Calendar) read() (shown, believed time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	now := setting{c.clock.Wall().Round(0), c.clock.Now()}
	if c.believed.agrees(now) || c.latest.agrees(now) && now.at.Sub(c.latest.at) >= believeAfter {
		c.believed, c.latest = now, now
	} else if !c.latest.agrees(now) {
		c.latest = now
	}
	return now.wall, c.believed.wallAt(now.at)
}

// Earliest returns the earliest that the time may be.
func (c *Calendar) Earliest() time.Time {
	shown, believed := c.read()
	if believed.Before(shown) {
		return believed
	}
	return shown
}

// Distance returns the least that a time may be from now, either way.
func (c *Calendar) Distance(t time.Time) time.Duration {
	shown, believed := c.read()
	return min(shown.Sub(t).Abs(), believed.Sub(t).Abs())
}
