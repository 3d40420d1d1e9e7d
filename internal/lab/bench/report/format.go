// Package report presents benchmark results as text, as one HTML file, and as an SVG timeline.
package report

import (
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/dustin/go-humanize"
)

// none fills a cell that has no figure.
const none = "-"

// number shows three significant digits, or the whole number if that has more.
func number(x float64) string {
	if x == 0 || x >= 99.95 {
		return humanize.Comma(int64(math.Round(x)))
	}
	return strconv.FormatFloat(x, 'f', min(2-int(math.Floor(math.Log10(x))), 3), 64)
}

func count[T int | int64](n T) string { return humanize.Comma(int64(n)) }

func inUnits(d time.Duration) (float64, string) {
	switch {
	case d >= time.Second:
		return d.Seconds(), " s"
	case d >= time.Millisecond:
		return d.Seconds() * 1e3, " ms"
	}
	return d.Seconds() * 1e6, " µs"
}

func duration(d time.Duration) string {
	if d == 0 {
		return none
	}
	value, unit := inUnits(d)
	return number(value) + unit
}

func size(bytes int64) string { return humanize.Bytes(uint64(bytes)) }

func figure(x float64) string {
	if x == 0 {
		return none
	}
	return number(x)
}

func ratio(x float64) string {
	if x == 0 {
		return none
	}
	places := max(2, 1-int(math.Floor(math.Log10(x)))) // A small ratio keeps two digits.
	return fmt.Sprintf("%.*f×", places, x)
}

// table is shown as text, HTML or Markdown. Its first column names the rows.
type table struct {
	Title   string
	Caption string
	Head    []string
	Rows    [][]string
}

func (t *table) add(cells ...string) { t.Rows = append(t.Rows, cells) }

func (t *table) String() string {
	var text strings.Builder
	columns := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	for _, row := range append([][]string{t.Head}, t.Rows...) {
		_, _ = fmt.Fprintln(columns, strings.Join(row, "\t")) // a strings.Builder takes everything
	}
	_ = columns.Flush()
	return t.Title + "\n" + text.String()
}

func (t *table) markdown() string {
	var text strings.Builder
	for _, row := range append([][]string{t.Head, slices.Repeat([]string{"---"}, len(t.Head))}, t.Rows...) {
		fmt.Fprintf(&text, "| %s |\n", strings.Join(row, " | "))
	}
	return text.String()
}
