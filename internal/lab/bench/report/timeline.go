package report

import (
	"fmt"
	"html"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/shoal-fs/shoal/internal/lab/bench/night"
)

const (
	chartWidth          = 960
	plotLeft, plotRight = 72.0, chartWidth - 16.0
	plotTop             = 58.0 // below the subtitle and the names of the phases
	panelHeading        = 34.0

	ink, quietInk, gridInk    = "#1c2530", "#566372", "#dde3e9"
	blue, orange, teal, slate = "#1f6fd0", "#d1600a", "#0d8a7b", "#3d4b5c"
)

// line is one series of a panel. A point whose value is NaN is skipped.
type line struct {
	name, color string
	value       func(night.Point) float64
}

type panel struct {
	title  string
	height float64
	lines  []line
	label  func(float64) string
	steps  bool    // values hold until the next point
	mark   float64 // a level to rule across, if above zero
}

type chart struct {
	strings.Builder
	points []night.Point
	end    time.Duration
}

// Timeline draws task wait, throughput and node count against time, as an SVG image that can stand alone.
func Timeline(s *night.Summary) string {
	panels := panelsOf(s)
	bottom := plotTop
	for _, p := range panels {
		bottom += panelHeading + p.height
	}
	c := &chart{points: s.Timeline, end: max(s.Whole.To, time.Second)}
	fmt.Fprintf(c, `<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 %d %.0f" role="img" font-family="system-ui, sans-serif" font-size="12">`+"\n", chartWidth, bottom+32)
	c.WriteString(`<title>Task wait, throughput and node count over time</title><rect width="100%" height="100%" fill="#fff"/>` + "\n")
	c.text(plotLeft, 18, "start", quietInk, "Render night: "+subtitle(s))
	c.drawPhases(s.Phases, bottom)
	top := plotTop
	for _, p := range panels {
		c.drawPanel(p, top+panelHeading)
		top += panelHeading + p.height
	}
	for at, step := 0.0, roundUp(c.end.Seconds()/10); at <= c.end.Seconds(); at += step {
		c.text(c.x(time.Duration(at*1e9)), bottom+20, "middle", quietInk, plain(at)+" s")
	}
	return c.String() + "</svg>\n"
}

func panelsOf(s *night.Summary) []panel {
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
	panels := []panel{{
		title: "Task wait", height: 200,
		lines: []line{
			{"median", blue, wait(func(s night.Spread) time.Duration { return s.P50 })},
			{tail, orange, wait(func(s night.Spread) time.Duration { return s.P99 })},
		},
		label: func(ns float64) string {
			value, unit := inUnits(time.Duration(math.Round(ns)))
			return plain(value) + unit
		},
	}, {
		title: "Throughput", height: 100,
		lines: []line{
			{"read", blue, func(p night.Point) float64 { return p.Read }},
			{"written", teal, func(p night.Point) float64 { return p.Written }},
		},
		label: func(bytes float64) string { return humanize.SIWithDigits(bytes, 1, "B/s") },
	}}
	if steady := s.Phase(night.Steady); steady != nil {
		panels[0].mark = float64(steady.Wait.P99)
	}
	if s.Whole.NodesAfter > 0 {
		panels = append(panels, panel{
			title: "Nodes", height: 80, steps: true, label: plain,
			lines: []line{{"", slate, func(p night.Point) float64 { return float64(p.Nodes) }}},
		})
	}
	return panels
}

func plain(x float64) string { return strconv.FormatFloat(x, 'f', -1, 32) }

// roundUp returns the least of 1, 2 and 5 times a power of ten that is at least x.
func roundUp(x float64) float64 {
	power := math.Pow(10, math.Floor(math.Log10(x)))
	for _, factor := range []float64{1, 2, 5} {
		if factor*power >= x {
			return factor * power
		}
	}
	return 10 * power
}

func (c *chart) x(at time.Duration) float64 {
	return plotLeft + (plotRight-plotLeft)*float64(at)/float64(c.end)
}

func (c *chart) text(x, y float64, anchor, color, text string) {
	fmt.Fprintf(c, `<text x="%.1f" y="%.1f" text-anchor="%s" fill="%s">%s</text>`+"\n", x, y, anchor, color, html.EscapeString(text))
}

// textWidth guesses how wide some text will be.
func textWidth(text string) float64 { return 6.8 * float64(len([]rune(text))) }

func (c *chart) drawPhases(phases []night.PhaseSummary, bottom float64) {
	const top = plotTop - 26
	for _, p := range phases {
		left, right := c.x(p.From), c.x(p.To)
		name, color := string(p.Phase), quietInk
		if p.Phase.Changing() {
			color = ink
			fill := "#fdf3e3"
			if p.Phase == night.NodeDown {
				fill = "#fce8e6"
			}
			fmt.Fprintf(c, `<rect x="%.1f" y="%.1f" width="%.1f" height="%.1f" fill="%s"/>`+"\n", left, top, right-left, bottom-top, fill)
			if long := name + ": p99 " + ratio(p.Ratio); textWidth(long) < right-left {
				name = long
			}
		}
		fmt.Fprintf(c, `<path d="M%.1f %.1fV%.1f" stroke="%s"/>`+"\n", left, top, bottom, gridInk)
		if textWidth(name) < right-left {
			c.text((left+right)/2, top+17, "middle", color, name)
		}
	}
}

// axis returns a panel's ticks, and how far up it a value lies, from 0 to 1. It starts at zero, unless a stall would
// then flatten all else.
func (c *chart) axis(p panel) (ticks []float64, fraction func(float64) float64, logarithmic bool) {
	values := []float64{max(p.mark, 1)}
	for _, l := range p.lines {
		for _, point := range c.points {
			if value := l.value(point); value > 0 {
				values = append(values, value)
			}
		}
	}
	most := slices.Max(values)
	if p.mark > 0 && most > 20*p.mark {
		low, high := math.Floor(math.Log10(slices.Min(values))), math.Ceil(math.Log10(most))
		for exponent := low; exponent <= high; exponent++ {
			ticks = append(ticks, math.Pow(10, exponent))
		}
		return ticks, func(value float64) float64 { return max(math.Log10(value)-low, 0) / (high - low) }, true
	}
	step := max(roundUp(most/math.Max(p.height/33, 3)), 1)
	for i := range int(math.Ceil(most/step)) + 1 {
		ticks = append(ticks, float64(i)*step)
	}
	return ticks, func(value float64) float64 { return value / ticks[len(ticks)-1] }, false
}

func (c *chart) drawPanel(p panel, top float64) {
	ticks, fraction, logarithmic := c.axis(p)
	y := func(value float64) float64 { return top + p.height*(1-fraction(value)) }
	for _, tick := range ticks {
		fmt.Fprintf(c, `<path d="M%.0f %.1fH%.0f" stroke="%s"/>`+"\n", plotLeft, y(tick), plotRight, gridInk)
		label := "0"
		if tick > 0 {
			label = p.label(tick)
		}
		c.text(plotLeft-8, y(tick)+4, "end", quietInk, label)
	}
	if logarithmic {
		p.title += ", log scale"
	}
	fmt.Fprintf(c, `<text x="%.0f" y="%.1f" fill="%s"><tspan font-size="14" font-weight="600">%s</tspan>`, plotLeft+6, top-9, ink, html.EscapeString(p.title))
	for _, l := range p.lines {
		if l.name != "" {
			fmt.Fprintf(c, `<tspan dx="16" fill="%s">● %s</tspan>`, l.color, html.EscapeString(l.name))
		}
	}
	if p.mark > 0 {
		fmt.Fprintf(c, `<tspan dx="16" fill="%s">- - steady p99</tspan>`, quietInk)
	}
	c.WriteString("</text>\n")
	if p.mark > 0 {
		fmt.Fprintf(c, `<path d="M%.0f %.1fH%.0f" stroke="%s" stroke-dasharray="5 4"/>`+"\n", plotLeft, y(p.mark), plotRight, quietInk)
	}
	for _, l := range p.lines {
		c.WriteString(`<path d="`)
		format := "M%.1f %.1f"
		for _, point := range c.points {
			if value := l.value(point); !math.IsNaN(value) {
				fmt.Fprintf(c, format, c.x(point.At), y(value))
				if format = "L%.1f %.1f"; p.steps {
					format = "H%.1fV%.1f"
				}
			}
		}
		fmt.Fprintf(c, `" fill="none" stroke="%s" stroke-width="1.8" stroke-linejoin="round"/>`+"\n", l.color)
	}
}
