package live

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/shoal-fs/shoal/internal/base/chart"
	"github.com/shoal-fs/shoal/internal/ops/admin"
	"github.com/shoal-fs/shoal/internal/proto/config"
)

// The plots show from shortestHistory up to longestHistory.
const shortestHistory, longestHistory = time.Minute, time.Hour

// history is what the page remembers of earlier samples.
type history struct {
	points []point
	// drainedFrom is the most shards and segments that the leaving nodes have had in the present drain.
	drainedFrom int
}

// point covers the time since the one before.
type point struct {
	at time.Time
	Rates
	slowest float64 // in seconds
	// members counts the nodes that are not leaving, and active those of them that serve.
	members, active int
	state           state
}

type state int

const (
	steady state = iota
	resizing
	nodeDown
	silent // No node has counted.
)

// pointOf tells a node that comes back from one that is new by what went before.
func pointOf(s *Sample, last point) point {
	p := point{at: s.Time, Rates: s.Rates, members: last.members}
	if len(s.Answered) == 0 {
		p.state = silent
		return p
	}
	states := map[string]int{}
	p.members = 0
	for _, n := range s.Status.Nodes {
		if !n.Leaving {
			p.members++
			states[n.State]++
		}
	}
	joining, down := states[config.Joining.String()] > 0, states[config.Down.String()] > 0
	switch p.active = states[config.Active.String()]; {
	case p.members < len(s.Status.Nodes), last.members != 0 && p.members != last.members:
		p.state = resizing
	case last.state == resizing && !down && (joining || !s.Status.Balanced):
		p.state = resizing
	case down, joining && last.state >= nodeDown:
		p.state = nodeDown
	}
	return p
}

func (h *history) add(s *Sample) {
	var last point
	if len(h.points) > 0 {
		last = h.points[len(h.points)-1]
	}
	p := pointOf(s, last)
	h.points = append(slices.DeleteFunc(h.points, func(old point) bool { return p.at.Sub(old.at) > longestHistory }), p)
	if s.Status == nil {
		return
	}
	for _, call := range s.Status.SlowCalls { // A client may tell of one some samples later.
		if i, _ := slices.BinarySearchFunc(h.points, call.Ended, func(p point, t time.Time) int { return p.at.Compare(t) }); i > 0 && i < len(h.points) {
			h.points[i].slowest = max(h.points[i].slowest, call.Seconds)
		}
	}
	if left := drainOf(s.Status); left.Nodes == 0 {
		h.drainedFrom = 0
	} else {
		h.drainedFrom = max(h.drainedFrom, left.Shards+left.Segments, 1)
	}
}

// drainOf returns what the leaving nodes still have.
func drainOf(s *admin.Status) (left admin.DrainProgress) {
	for _, n := range s.Nodes {
		if n.Leaving {
			left.Nodes, left.Shards, left.Segments = left.Nodes+1, left.Shards+n.Shards, left.Segments+n.Segments
		}
	}
	return left
}

func (h *history) chart() *chart.Chart {
	end := h.points[len(h.points)-1].at
	c := &chart.Chart{Title: "Throughput, calls, the slowest call and the count of nodes over time", Gaps: true}
	c.End = max(end.Sub(h.points[0].at), shortestHistory)
	start := end.Add(-c.End)
	for _, p := range h.points {
		c.Times = append(c.Times, p.at.Sub(start))
	}
	step, layout := time.Duration(chart.RoundUp(c.End.Minutes()/8)*float64(time.Minute)), "15:04"
	if step < time.Minute {
		step, layout = step.Round(15*time.Second), time.TimeOnly
	}
	for at := end.Add(-c.End / 50).Truncate(step); at.After(start); at = at.Add(-step) { // The last name must fit.
		c.Ticks = append(c.Ticks, chart.Tick{At: at.Sub(start), Name: at.Format(layout)})
	}
	line := func(name, color string, value func(point) float64) chart.Line {
		return chart.LineOf(name, color, h.points, func(p point) float64 {
			if p.state == silent {
				return math.NaN()
			}
			return value(p)
		})
	}
	c.Spans, c.Panels = h.spans(c.Times), []chart.Panel{{
		Title: "Throughput", Height: 100, Least: 1, Label: func(mebibytes float64) string { return humanize.CommafWithDigits(mebibytes, 2) + " MiB/s" },
		Lines: []chart.Line{
			line("read", chart.Blue, func(p point) float64 { return float64(p.Read) / (1 << 20) }),
			line("written", chart.Teal, func(p point) float64 { return float64(p.Written) / (1 << 20) }),
		},
	}, {
		Title: "Calls a second", Height: 70, Label: humanize.Commaf,
		Lines: []chart.Line{line("", chart.Blue, func(p point) float64 { return float64(p.Calls) })},
	}, {
		Title: "Slowest call, if over 100 ms", Height: 70, Least: 200, Label: func(ms float64) string { return humanize.Commaf(ms) + " ms" },
		Lines: []chart.Line{line("", chart.Orange, func(p point) float64 { return 1000 * p.slowest })},
	}, {
		Title: "Active nodes", Height: 60, Label: chart.Plain, Steps: true,
		Lines: []chart.Line{chart.LineOf("", chart.Slate, h.points, func(p point) float64 { return float64(p.active) })},
	}}
	return c
}

// spans marks each run of points that are not steady.
func (h *history) spans(times []time.Duration) (spans []chart.Span) {
	for last := 0; last < len(h.points); last++ {
		now, before := h.points[last].state, max(last-1, 0)
		for last+1 < len(h.points) && h.points[last+1].state == now {
			last++
		}
		span := chart.Span{From: times[before], To: times[last], Fill: chart.Pink}
		switch now {
		case steady:
			continue
		case resizing:
			sizes := fmt.Sprint(h.points[before].members, "→", h.points[last].members)
			span.Fill, span.Names = chart.Amber, []string{"resize " + sizes, sizes}
		case nodeDown:
			span.Names = []string{"node down", "down"}
		case silent:
			span.Names = []string{"no node answers"}
		}
		spans = append(spans, span)
	}
	return spans
}
