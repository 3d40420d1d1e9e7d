package report

import (
	"math"
	"slices"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/shoal-fs/shoal/internal/base/chart"
	"github.com/shoal-fs/shoal/internal/lab/bench/night"
)

// Timeline draws task wait, throughput and node count against time, as an SVG image that can stand alone.
func Timeline(s *night.Summary) string {
	c := chart.Chart{
		Title: "Task wait, throughput and node count over time", Subtitle: "Render night: " + subtitle(s),
		End: max(s.Whole.To, time.Second), Panels: panelsOf(s),
	}
	for _, p := range s.Timeline {
		c.Times = append(c.Times, p.At)
	}
	for _, p := range s.Phases {
		span := chart.Span{From: p.From, To: p.To, Names: []string{string(p.Phase)}}
		if p.Phase.Changing() {
			span.Fill, span.Names = chart.Amber, []string{string(p.Phase) + ": p99 " + ratio(p.Ratio), string(p.Phase)}
			if p.Phase == night.NodeDown {
				span.Fill = chart.Pink
			}
		}
		c.Spans = append(c.Spans, span)
	}
	for at, step := 0.0, chart.RoundUp(c.End.Seconds()/10); at <= c.End.Seconds(); at += step {
		c.Ticks = append(c.Ticks, chart.Tick{At: time.Duration(at * 1e9), Name: chart.Plain(at) + " s"})
	}
	return c.SVG()
}

func panelsOf(s *night.Summary) []chart.Panel {
	wait := func(pick func(night.Spread) time.Duration) func(night.Point) float64 {
		return func(p night.Point) float64 {
			if p.Wait.Count == 0 {
				return math.NaN()
			}
			return float64(pick(p.Wait))
		}
	}
	tail := "slowest" // which is what the p99 of fewer than 100 tasks is
	if slices.ContainsFunc(s.Timeline, func(p night.Point) bool { return p.Wait.Count >= 100 }) {
		tail = "p99"
	}
	panels := []chart.Panel{{
		Title: "Task wait", Height: 200,
		Lines: []chart.Line{
			chart.LineOf("median", chart.Blue, s.Timeline, wait(func(s night.Spread) time.Duration { return s.P50 })),
			chart.LineOf(tail, chart.Orange, s.Timeline, wait(func(s night.Spread) time.Duration { return s.P99 })),
		},
		Label: func(ns float64) string {
			value, unit := inUnits(time.Duration(math.Round(ns)))
			return chart.Plain(value) + unit
		},
	}, {
		Title: "Throughput", Height: 100,
		Lines: []chart.Line{
			chart.LineOf("read", chart.Blue, s.Timeline, func(p night.Point) float64 { return p.Read }),
			chart.LineOf("written", chart.Teal, s.Timeline, func(p night.Point) float64 { return p.Written }),
		},
		Label: func(bytes float64) string { return humanize.SIWithDigits(bytes, 1, "B/s") },
	}}
	if steady := s.Phase(night.Steady); steady != nil {
		panels[0].Mark, panels[0].MarkName = float64(steady.Wait.P99), "steady p99"
	}
	if s.Whole.NodesAfter > 0 {
		panels = append(panels, chart.Panel{
			Title: "Nodes", Height: 80, Steps: true, Label: chart.Plain,
			Lines: []chart.Line{chart.LineOf("", chart.Slate, s.Timeline, func(p night.Point) float64 { return float64(p.Nodes) })},
		})
	}
	return panels
}
