package clock

import (
	"slices"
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
// that, and for a day after its start what a witness that disagreed would say. It gives the answer that puts the step off.
// It is safe for concurrent use.
type Calendar struct {
	clock Clock
	// witness is zero unless it disagreed. It is kept apart from believed, so that a wrong one cannot vouch for a jump.
	witness Setting

	mu               sync.Mutex
	believed, latest Setting
}

// Setting is what a calendar showed at an instant. The zero Setting says nothing.
type Setting struct {
	wall time.Time // It has no monotonic part.
	at   Instant
}

// SettingOf notes that a calendar shows wall at c's present instant.
func SettingOf(c Clock, wall time.Time) Setting { return Setting{wall.Round(0), c.Now()} }

func (s Setting) wallAt(now Instant) time.Time { return s.wall.Add(now.Sub(s.at)) }

func (s Setting) agrees(later Setting) bool { return later.wall.Sub(s.wallAt(later.at)).Abs() < Skew }

// NewCalendar believes the clock's present setting, unless the witness, which is another machine's calendar, disagrees.
func NewCalendar(c Clock, witness Setting) *Calendar {
	first := SettingOf(c, c.Wall())
	if witness.agrees(first) {
		witness = Setting{}
	}
	return &Calendar{clock: c, witness: witness, believed: first, latest: first}
}

// read returns what the clock shows, what is believed, and what the witness says. The three are the same unless there is doubt.
func (c *Calendar) read() [3]time.Time {
	c.mu.Lock()
	defer c.mu.Unlock()
	now := SettingOf(c.clock, c.clock.Wall())
	if c.believed.agrees(now) || c.latest.agrees(now) && now.at.Sub(c.latest.at) >= believeAfter {
		c.believed, c.latest = now, now
	} else if !c.latest.agrees(now) {
		c.latest = now
	}
	witness := c.witness
	if witness.wall.IsZero() || now.at.Sub(witness.at) >= believeAfter {
		witness = now
	}
	return [...]time.Time{now.wall, c.believed.wallAt(now.at), witness.wallAt(now.at)}
}

// Earliest returns the earliest that the time may be.
func (c *Calendar) Earliest() time.Time {
	times := c.read()
	return slices.MinFunc(times[:], time.Time.Compare)
}

// Distance returns the least that a time may be from now, either way.
func (c *Calendar) Distance(t time.Time) time.Duration {
	times := c.read()
	return min(times[0].Sub(t).Abs(), times[1].Sub(t).Abs(), times[2].Sub(t).Abs())
}

// Surely reports whether something holds whatever the time may be.
func (c *Calendar) Surely(holds func(now time.Time) bool) bool {
	times := c.read()
	return holds(times[0]) && holds(times[1]) && holds(times[2])
}
