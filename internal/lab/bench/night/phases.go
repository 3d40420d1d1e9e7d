package night

import (
	"slices"
	"time"

	"github.com/shoal-fs/shoal/internal/proto/config"
)

// Phase names a stretch of a run.
type Phase string

// The phases.
const (
	WarmUp    Phase = "warm-up"
	Steady    Phase = "steady"
	Growing   Phase = "growing"
	AtPeak    Phase = "at peak"
	NodeDown  Phase = "node down"
	Shrinking Phase = "shrinking"
	After     Phase = "after"
	WholeRun  Phase = "whole run" // all the others but the warm-up
)

// Changing reports whether membership changes in this phase.
func (p Phase) Changing() bool { return p == Growing || p == NodeDown || p == Shrinking }

// Timing sets the lengths of the phases.
type Timing struct {
	WarmUp time.Duration `json:"warm_up_ns"`
	Steady time.Duration `json:"steady_ns"`
	Peak   time.Duration `json:"peak_ns"` // and between two resizes
	// After a change, its window stays open for at least Settle, and then until the caches are warm, up to MaxSettle.
	Settle    time.Duration `json:"settle_ns"`
	MaxSettle time.Duration `json:"max_settle_ns"`
}

// Counters are the cluster's own counts. They never fall.
type Counters struct {
	Ops         int64 `json:"server_ops"`
	Revocations int64 `json:"revocations"`
	Gets        int64 `json:"bucket_gets"`
	Puts        int64 `json:"bucket_puts"`
	Throttled   int64 `json:"bucket_throttled"`
	// ReadBytes went from the nodes to clients that have a zone, and CrossZoneBytes crossed a zone for that.
	ReadBytes      int64 `json:"node_read_bytes"`
	CrossZoneBytes int64 `json:"cross_zone_bytes"`
}

// CPU is processor time, by who used it. Whatever could not be counted is zero.
type CPU struct {
	Nodes  time.Duration `json:"nodes_ns"`
	Mounts time.Duration `json:"mounts_ns"`
	Store  time.Duration `json:"store_ns"`
	Load   time.Duration `json:"load_ns"`
	// Machine is all that the machines running the load did, which includes any of the above that ran there.
	Machine time.Duration `json:"machine_ns"`
	// Stolen is how long those machines, if they are virtual, waited for their hosts' processors.
	Stolen time.Duration `json:"stolen_ns,omitempty"`
}

// Counted is the time of the processes that belong to the run.
func (c CPU) Counted() time.Duration { return c.Nodes + c.Mounts + c.Store + c.Load }

// Membership is the state of the cluster's nodes. It is zero when there is no cluster to ask.
type Membership struct {
	Nodes    int  `json:"nodes"` // all that run, joining and draining ones included
	Joining  int  `json:"joining,omitempty"`
	Draining int  `json:"draining,omitempty"`
	Down     int  `json:"down,omitempty"`
	Moved    bool `json:"moved,omitempty"` // shards have changed owner since the last sample
}

// Sample is a look at the cluster and the machine, taken once a second.
type Sample struct {
	At time.Duration `json:"at_ns"`
	Membership
	Counters
	Unflushed int64         `json:"unflushed_bytes"`
	CPU       CPU           `json:"cpu"`
	Pauses    config.Pauses `json:"handoff_pauses,omitzero"`
}

type samples []Sample

// at returns the last sample up to t, or else the first.
func (s samples) at(t time.Duration) Sample {
	if len(s) == 0 {
		return Sample{}
	}
	after, _ := slices.BinarySearchFunc(s, t+1, func(sample Sample, t time.Duration) int { return int(sample.At - t) })
	return s[max(after-1, 0)]
}

// rise returns how much a growing figure rose between two moments, reading between samples along a straight line.
func (s samples) rise(from, to time.Duration, figure func(Sample) int64) int64 {
	value := func(t time.Duration) int64 {
		before := s.at(t)
		for _, next := range s {
			if next.At > before.At && t > before.At {
				return figure(before) + int64(float64(figure(next)-figure(before))*float64(t-before.At)/float64(next.At-before.At))
			}
		}
		return figure(before)
	}
	return value(to) - value(from)
}

func (s samples) getsPerSecond(from, to time.Duration) float64 {
	if to <= from {
		return 0
	}
	return float64(s.rise(from, to, func(sample Sample) int64 { return sample.Gets })) / (to - from).Seconds()
}

// Change is one change of membership, from its request to its completion.
type Change struct {
	Phase Phase         `json:"phase"`
	From  time.Duration `json:"from_ns"`
	To    time.Duration `json:"to_ns"`
}

// changesSeen finds the changes that somebody else made. Signs of one kind less than settle apart are one change.
func (s samples) changesSeen(settle time.Duration) []Change {
	var changes []Change
	for i := 1; i < len(s); i++ {
		before, now := s[i-1], s[i]
		var open *Change
		if n := len(changes); n > 0 && before.At <= changes[n-1].To+settle {
			open = &changes[n-1]
		}
		var phase Phase
		switch {
		case before.Nodes == 0: // nothing was known yet
			continue
		case now.Joining > 0 && before.Down == 0 || now.Nodes+now.Down > before.Nodes+before.Down:
			phase = Growing
		case now.Draining > 0 || now.Nodes < before.Nodes && now.Down == 0:
			phase = Shrinking
		case now.Down > before.Down:
			phase = NodeDown
		case now.Moved && open != nil:
			phase = open.Phase
		default:
			continue
		}
		// A node that has drained may be listed as down on its way out.
		if open != nil && (open.Phase == phase || open.Phase == Shrinking && phase == NodeDown) {
			open.To = now.At
		} else {
			changes = append(changes, Change{Phase: phase, From: before.At, To: now.At})
		}
	}
	return changes
}

// warmSpan is how long bucket reads must have been back to normal for the caches to count as warm.
const warmSpan = 5 * time.Second

// warmAt returns when the window of a change closes, and whether the caches were warm by then: bucket GETs a second
// are within half again of their rate in the steady phase, plus one.
func (s samples) warmAt(change Change, timing Timing, steadyEnd time.Duration) (at time.Duration, warm bool) {
	normal := 1.5*s.getsPerSecond(timing.WarmUp, steadyEnd) + 1
	latest := change.To + max(timing.Settle, timing.MaxSettle)
	for _, sample := range s {
		if sample.At >= change.To+timing.Settle && sample.At <= latest && s.getsPerSecond(sample.At-warmSpan, sample.At) <= normal {
			return sample.At, true
		}
	}
	return latest, false
}

// Window is the stretch of one phase.
type Window struct {
	Phase Phase         `json:"phase"`
	From  time.Duration `json:"from_ns"`
	To    time.Duration `json:"to_ns"`
	// ChangeTook and Warm are set where membership changes. Warm is false if the window had to close early.
	ChangeTook time.Duration `json:"change_took_ns,omitempty"`
	Warm       bool          `json:"warm,omitempty"`
}

// windows cuts a run that ended at end into phases.
func (s samples) windows(changes []Change, timing Timing, end time.Duration) []Window {
	var windows []Window
	var cursor time.Duration
	add := func(window Window) {
		if window.From, window.To = cursor, min(window.To, end); window.To > window.From {
			windows, cursor = append(windows, window), window.To
		}
	}
	starts := make([]time.Duration, 0, len(changes)+1)
	for _, change := range changes {
		starts = append(starts, change.From)
	}
	starts = append(starts, end)
	add(Window{Phase: WarmUp, To: min(timing.WarmUp, starts[0])})
	add(Window{Phase: Steady, To: starts[0]})
	quiet := After
	for i, change := range changes {
		closes, warm := s.warmAt(change, timing, starts[0])
		next := starts[i+1]
		add(Window{Phase: change.Phase, To: min(closes, next), ChangeTook: change.To - change.From, Warm: warm && closes <= next})
		switch change.Phase {
		case Growing:
			quiet = AtPeak
		case Shrinking:
			quiet = After
		}
		if next-cursor < minQuiet {
			windows[len(windows)-1].To, cursor = next, next
		}
		add(Window{Phase: quiet, To: next})
	}
	return windows
}

// minQuiet is the shortest gap after a change that gets a window of its own.
const minQuiet = 2 * time.Second
