// Package chart draws panels of lines against time, as an SVG image that can stand alone. It escapes all text.
package chart

import (
	"fmt"
	"html"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"
)

const (
	width               = 960
	plotLeft, plotRight = 72.0, width - 16.0
	spanHeading         = 26.0
	panelHeading        = 34.0

	ink, quietInk, gridInk = "#1c2530", "#566372", "#dde3e9"
)

// The colors of lines, and the fills of spans.
const (
	Blue, Orange, Teal, Slate = "#1f6fd0", "#d1600a", "#0d8a7b", "#3d4b5c"
	Amber, Pink               = "#fdf3e3", "#fce8e6"
)

// Chart has its panels one above the other. Its time runs from zero to End.
type Chart struct {
	// Title is for those who cannot see the image. Subtitle is drawn, unless it is empty.
	Title, Subtitle string
	End             time.Duration
	Times           []time.Duration // of the points
	Ticks           []Tick
	Spans           []Span
	Panels          []Panel
	// Gaps has a line break off at a point without a value. Otherwise it goes straight on.
	Gaps bool
}

// Tick names a time.
type Tick struct {
	At   time.Duration
	Name string
}

// Span marks a stretch of time across all panels.
type Span struct {
	From, To time.Duration
	Names    []string // The first that fits is drawn, and the very first is the tooltip.
	Fill     string   // or empty
}

// Panel has lines that share a scale.
type Panel struct {
	Title  string
	Height float64
	Lines  []Line
	Label  func(float64) string
	Steps  bool    // Values hold until the next point.
	Least  float64 // The scale reaches at least this high.
	// Mark is a level to rule across, if it is above zero.
	Mark     float64
	MarkName string
}

// Line has a value for each point, or NaN.
type Line struct {
	Name, Color string
	Values      []float64
}

// LineOf picks a line's values out of some points.
func LineOf[P any](name, color string, points []P, value func(P) float64) Line {
	l := Line{name, color, make([]float64, len(points))}
	for i, p := range points {
		l.Values[i] = value(p)
	}
	return l
}

// Plain writes a number without an exponent.
func Plain(x float64) string { return strconv.FormatFloat(x, 'f', -1, 32) }

// RoundUp returns the least of 1, 2 and 5 times a power of ten that is at least x.
func RoundUp(x float64) float64 {
	power := math.Pow(10, math.Floor(math.Log10(x)))
	for _, factor := range []float64{1, 2, 5} {
		if factor*power >= x {
			return factor * power
		}
	}
	return 10 * power
}

type drawing struct {
	strings.Builder
	*Chart
}

// SVG returns the image.
func (c *Chart) SVG() string {
	d, top := &drawing{Chart: c}, spanHeading
	if c.Subtitle != "" {
		top += 32
	}
	bottom := top
	for _, p := range c.Panels {
		bottom += panelHeading + p.Height
	}
	fmt.Fprintf(d, `<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 %d %.0f" role="img" font-family="system-ui, sans-serif" font-size="12">`+"\n", width, bottom+32)
	fmt.Fprintf(d, `<title>%s</title><rect width="100%%" height="100%%" fill="#fff"/>`+"\n", html.EscapeString(c.Title))
	d.text(plotLeft, 18, "start", quietInk, c.Subtitle)
	for _, s := range c.Spans {
		d.span(s, top-spanHeading, bottom)
	}
	for _, p := range c.Panels {
		d.panel(p, top+panelHeading)
		top += panelHeading + p.Height
	}
	for _, tick := range c.Ticks {
		d.text(d.x(tick.At), bottom+20, "middle", quietInk, tick.Name)
	}
	return d.String() + "</svg>\n"
}

func (d *drawing) x(at time.Duration) float64 {
	return plotLeft + (plotRight-plotLeft)*float64(at)/float64(d.End)
}

func (d *drawing) text(x, y float64, anchor, color, text string) {
	fmt.Fprintf(d, `<text x="%.1f" y="%.1f" text-anchor="%s" fill="%s">%s</text>`+"\n", x, y, anchor, color, html.EscapeString(text))
}

// textWidth guesses how wide some text will be.
func textWidth(text string) float64 { return 6.8 * float64(len([]rune(text))) }

func (d *drawing) span(s Span, top, bottom float64) {
	left, right, color := d.x(s.From), d.x(s.To), quietInk
	if s.Fill != "" {
		color = ink
		fmt.Fprintf(d, `<rect x="%.1f" y="%.1f" width="%.1f" height="%.1f" fill="%s"><title>%s</title></rect>`+"\n",
			left, top, right-left, bottom-top, s.Fill, html.EscapeString(s.Names[0]))
	}
	fmt.Fprintf(d, `<path d="M%.1f %.1fV%.1f" stroke="%s"/>`+"\n", left, top, bottom, gridInk)
	if i := slices.IndexFunc(s.Names, func(name string) bool { return textWidth(name) < right-left }); i >= 0 {
		d.text((left+right)/2, top+17, "middle", color, s.Names[i])
	}
}

// axis returns a panel's ticks, and how far up it a value lies, from 0 to 1. It starts at zero, unless a stall would
// then flatten all else.
func axis(p Panel) (ticks []float64, fraction func(float64) float64, logarithmic bool) {
	values := []float64{max(p.Mark, p.Least, 1)}
	for _, l := range p.Lines {
		for _, value := range l.Values {
			if value > 0 {
				values = append(values, value)
			}
		}
	}
	most := slices.Max(values)
	if p.Mark > 0 && most > 20*p.Mark {
		low, high := math.Floor(math.Log10(slices.Min(values))), math.Ceil(math.Log10(most))
		for exponent := low; exponent <= high; exponent++ {
			ticks = append(ticks, math.Pow(10, exponent))
		}
		return ticks, func(value float64) float64 { return max(math.Log10(value)-low, 0) / (high - low) }, true
	}
	step := max(RoundUp(most/math.Max(p.Height/33, 3)), 1)
	for i := range int(math.Ceil(most/step)) + 1 {
		ticks = append(ticks, float64(i)*step)
	}
	return ticks, func(value float64) float64 { return value / ticks[len(ticks)-1] }, false
}

func (d *drawing) panel(p Panel, top float64) {
	ticks, fraction, logarithmic := axis(p)
	y := func(value float64) float64 { return top + p.Height*(1-fraction(value)) }
	for _, tick := range ticks {
		fmt.Fprintf(d, `<path d="M%.0f %.1fH%.0f" stroke="%s"/>`+"\n", plotLeft, y(tick), plotRight, gridInk)
		label := "0"
		if tick > 0 {
			label = p.Label(tick)
		}
		d.text(plotLeft-8, y(tick)+4, "end", quietInk, label)
	}
	if logarithmic {
		p.Title += ", log scale"
	}
	fmt.Fprintf(d, `<text x="%.0f" y="%.1f" fill="%s"><tspan font-size="14" font-weight="600">%s</tspan>`, plotLeft+6, top-9, ink, html.EscapeString(p.Title))
	for _, l := range p.Lines {
		if l.Name != "" {
			fmt.Fprintf(d, `<tspan dx="16" fill="%s">● %s</tspan>`, l.Color, html.EscapeString(l.Name))
		}
	}
	if p.Mark > 0 {
		fmt.Fprintf(d, `<tspan dx="16" fill="%s">- - %s</tspan>`, quietInk, html.EscapeString(p.MarkName))
	}
	d.WriteString("</text>\n")
	if p.Mark > 0 {
		fmt.Fprintf(d, `<path d="M%.0f %.1fH%.0f" stroke="%s" stroke-dasharray="5 4"/>`+"\n", plotLeft, y(p.Mark), plotRight, quietInk)
	}
	for _, l := range p.Lines {
		d.line(l, p.Steps, y)
	}
}

func (d *drawing) line(l Line, steps bool, y func(float64) float64) {
	const move = "M%.1f %.1f"
	d.WriteString(`<path d="`)
	format := move
	for i, value := range l.Values {
		if !math.IsNaN(value) {
			fmt.Fprintf(d, format, d.x(d.Times[i]), y(value))
			if format = "L%.1f %.1f"; steps {
				format = "H%.1fV%.1f"
			}
		} else if d.Gaps {
			format = move
		}
	}
	fmt.Fprintf(d, `" fill="none" stroke="%s" stroke-width="1.8" stroke-linejoin="round"/>`+"\n", l.Color)
}
