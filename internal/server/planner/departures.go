package planner

import "time"

// A cloud signals many machines at about the same time, and each asks to leave by itself, the slowest last. If the first ones'
// shards moved at once, they would go to those, which would then have to pass them on with their own.
const (
	// departureLull is how long after the last departure a wave of them counts as over.
	departureLull = time.Second
	// departureTimeout is the most that a leaver waits for that.
	departureTimeout = 3 * time.Second
)

func (n *node) quits() bool { return n.alive() && n.report.Quitting }

// awaitingDepartures returns the leavers whose segments stay as they are until it is known who else leaves. A lone one
// does not wait, nor does one that is ailing or short of time.
func (p *plan) awaitingDepartures() map[*node]bool {
	var wave int
	var goesOn bool
	waiting := map[*node]bool{}
	for _, n := range p.nodes {
		switch {
		case n.quits() && !n.Leaving:
			wave, goesOn = wave+1, true
		case !n.alive() || !n.Departing() || p.age(n.Since) >= departureTimeout+departureLull:
		case n.quits() || n.report.Epoch < n.Since: // An older report cannot tell a signal from a command.
			wave, goesOn = wave+1, goesOn || p.age(n.Since) < departureLull
			waiting[n] = p.age(n.Since) < departureTimeout && !n.ailing() && !n.overdue()
		}
	}
	if wave < 2 || !goesOn {
		return nil
	}
	return waiting
}
