package clock

import (
	"context"
	"time"
)

// GridStep is the time between two moments of a Grid.
const GridStep = 250 * time.Millisecond

// Grid has the moments at which a process does its periodic chores. To wake up costs an idle process more than any of them,
// so they share one wake-up. It follows the timers' clock, which never steps. See journal/idle-processes.md.
type Grid struct{ moment time.Time }

// GridThrough returns the grid that has the given moment. Each process needs its own, or all would wake together.
func GridThrough(moment time.Time) Grid { return Grid{moment} }

// Round returns the time until the moment that is nearest to d from now. d is at least GridStep.
func (g Grid) Round(d time.Duration) time.Duration {
	if d < GridStep {
		panic("clock: " + d.String() + " is shorter than a step of the grid")
	}
	return untilNext(g.moment, GridStep, d-GridStep/2)
}

// Sleep is like the function of that name, but ends at the nearest moment.
func (g Grid) Sleep(ctx context.Context, d time.Duration) error { return Sleep(ctx, g.Round(d)) }

// untilNext returns the time until the first moment after skip from now that is a whole number of periods from origin.
func untilNext(origin time.Time, period, skip time.Duration) time.Duration {
	past := (time.Since(origin) + skip) % period
	return skip + period - (past+period)%period
}

// Ticker is a time.Ticker whose ticks are on a grid. Only the first is moved, so ticks can be counted in place of time.
type Ticker struct {
	C      <-chan time.Time
	timer  *time.Timer
	first  time.Time
	period time.Duration
}

// NewTicker starts a Ticker, whose period is a multiple of GridStep. Its first tick comes after a whole period or more.
func (g Grid) NewTicker(period time.Duration) *Ticker {
	if period <= 0 || period%GridStep != 0 {
		panic("clock: " + period.String() + " is no multiple of a step of the grid")
	}
	wait := untilNext(g.moment, GridStep, period-1)
	timer := time.NewTimer(wait)
	return &Ticker{timer.C, timer, g.moment.Add((time.Since(g.moment) + wait).Round(GridStep)), period}
}

// Next asks for the next tick. It must follow each tick at once.
func (t *Ticker) Next() { t.timer.Reset(untilNext(t.first, t.period, 0)) }

// Stop ends the ticks.
func (t *Ticker) Stop() { t.timer.Stop() }
