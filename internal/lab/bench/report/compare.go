package report

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize/english"

	"github.com/shoal-fs/shoal/internal/lab/bench/micro"
	"github.com/shoal-fs/shoal/internal/lab/bench/night"
)

// System is one column of a comparison.
type System struct {
	Name string
	Runs []Run
}

// Run is one saved table of results.
type Run struct {
	File, Setting string
	Shape         uint64
	Results       []micro.Result
}

// measure is one figure of a result. It is zero if the result lacks it.
type measure struct {
	name         string
	of           func(micro.Result) float64
	show         func(float64) string
	lessIsFaster bool
}

func timeMeasure(name string, of func(micro.Result) time.Duration) measure {
	return measure{name, func(r micro.Result) float64 { return float64(of(r)) }, func(x float64) string { return duration(time.Duration(x)) }, true}
}

func rateMeasure(name string) measure {
	return measure{name, func(r micro.Result) float64 { return night.PerSecond(r.Operations, r.Elapsed) }, number, false}
}

var (
	taskRate = rateMeasure("tasks/s")
	p99      = timeMeasure("p99", func(r micro.Result) time.Duration { return r.P99 })

	measures = map[micro.Group][]measure{
		micro.Calls: {
			timeMeasure("median", func(r micro.Result) time.Duration { return r.P50 }), p99, {"median / floor", micro.Result.OverFloor, number, true},
		},
		micro.Tree:    {timeMeasure("time", func(r micro.Result) time.Duration { return r.Elapsed })},
		micro.Tasks:   {taskRate, p99},
		micro.Streams: {{"MiB/s", mebibytesPerSecond, number, false}},
		"":            {rateMeasure("operations/s")},
	}
)

// compared is the results of one workload in one shape.
type compared struct {
	label   string
	group   micro.Group
	first   micro.Result     // All the others did the same work.
	from    string           // its file
	results [][]micro.Result // by system
}

// gather puts the rows in the order in which they first appear.
func gather(systems []System) (rows []*compared, _ error) {
	groups := map[string]micro.Group{}
	for _, w := range micro.All() {
		groups[w.Name] = w.Group
	}
	for i, system := range systems {
		for _, run := range system.Runs {
			for _, r := range run.Results {
				label, group := r.Name, groups[r.Name]
				if run.Shape > 0 && (group == micro.Tasks || group == micro.Tree) {
					label += fmt.Sprint(", shape ", run.Shape)
				}
				at := slices.IndexFunc(rows, func(row *compared) bool { return row.label == label })
				if at < 0 {
					at, rows = len(rows), append(rows, &compared{label, group, r, run.File, make([][]micro.Result, len(systems))})
				}
				row := rows[at]
				if r.About != row.first.About || r.Threads != row.first.Threads {
					return nil, fmt.Errorf("%s is %q on %d threads in %s, but %q on %d in %s: give all runs the same flags",
						label, row.first.About, row.first.Threads, row.from, r.About, r.Threads, run.File)
				}
				row.results[i] = append(row.results[i], r)
			}
		}
	}
	return rows, nil
}

// summarize returns the median of some runs' figures, and a cell with that and their range.
func (m measure) summarize(results []micro.Result) (median float64, cell string) {
	var figures []float64
	for _, r := range results {
		if x := m.of(r); x > 0 {
			figures = append(figures, x)
		}
	}
	n := len(figures)
	if n == 0 {
		return 0, none
	}
	slices.Sort(figures)
	median = (figures[(n-1)/2] + figures[n/2]) / 2
	if cell = m.show(median); n > 1 {
		cell += fmt.Sprintf(" (%s to %s)", m.show(figures[0]), m.show(figures[n-1]))
	}
	return median, cell
}

// speedUp says how many times as fast one figure is as another. It is zero if either is missing.
func (m measure) speedUp(figure, other float64) float64 {
	switch {
	case figure == 0 || other == 0:
		return 0
	case m.lessIsFaster:
		return other / figure
	}
	return figure / other
}

// Comparison sets systems side by side in Markdown, with the last one's speed as a multiple of each other's.
func Comparison(systems []System) (string, error) {
	rows, err := gather(systems)
	if err != nil {
		return "", err
	}
	last, t := len(systems)-1, table{Head: []string{"workload", "figure"}}
	for _, system := range systems {
		t.Head = append(t.Head, system.Name)
	}
	for _, other := range systems[:last] {
		t.Head = append(t.Head, systems[last].Name+" against "+other.Name)
	}
	loads, logSums := 0, make([]float64, last)
	for _, row := range rows {
		for _, m := range measures[row.group] {
			cells, medians := []string{row.label, m.name}, make([]float64, len(systems))
			for i, results := range row.results {
				var cell string
				medians[i], cell = m.summarize(results)
				cells = append(cells, cell)
			}
			inMean := m.name == taskRate.name && slices.Min(medians) > 0
			for i, other := range medians[:last] {
				speedUp := m.speedUp(medians[last], other)
				if cells = append(cells, ratio(speedUp)); inMean {
					logSums[i] += math.Log(speedUp)
				}
			}
			if inMean {
				loads++
			}
			if slices.Max(medians) > 0 {
				t.add(cells...)
			}
		}
	}
	if loads > 0 && last > 0 {
		cells := append([]string{"**geometric mean of " + english.Plural(loads, "load", "") + "**", taskRate.name}, make([]string, len(systems))...)
		for _, sum := range logSums {
			cells = append(cells, "**"+ratio(math.Exp(sum/float64(loads)))+"**")
		}
		t.add(cells...)
	}
	return t.markdown() + legend(systems), nil
}

func legend(systems []System) string {
	text := "\nEach figure is the median of the runs, with their range. A ratio above 1 means that the last system is faster.\n\n"
	for _, system := range systems {
		var settings []string
		for _, run := range system.Runs {
			if !slices.Contains(settings, run.Setting) {
				settings = append(settings, run.Setting)
			}
		}
		text += fmt.Sprintf("- %s: %s on %s.\n", system.Name, english.Plural(len(system.Runs), "run", ""), strings.Join(settings, ", and on "))
	}
	return text
}
