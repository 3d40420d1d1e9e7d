// Package growth judges whether figures that are sampled through a long run stay flat.
//
// The run is cut into six periods. The first is left out, since caches fill in it. A figure has grown if its median over
// the last two periods is above its median over the second and third by more than a fifth, plus its unit's slack.
// The medians are of a process at work. An idle one holds far less, so its samples would make a level run look like
// growth if they came early, and hide a leak if they came late. They count only if they raise the late median.
package growth

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"sync"
	"text/tabwriter"
	"time"
)

const (
	// Periods is how many equal parts a run has.
	Periods = 6
	// tolerance covers how a median moves with the cluster's size and the faults.
	tolerance = 0.2
	// leastSamples is what each period needs for a verdict. Each pair that is compared needs twice as many at work.
	leastSamples = 5
)

// Figure is a kind of measurement. Slack, in its unit, keeps a small figure from failing by chance.
type Figure struct {
	Name  string
	Slack float64
}

// Log collects the samples of one run. It is safe for concurrent use.
type Log struct {
	Length time.Duration

	mu      sync.Mutex // guards samples
	samples map[series]*[Periods][]sample
}

type series struct {
	Figure
	of string
}

type sample struct {
	value float64
	idle  bool
}

// Add records a process's figure at a time in the run. It ignores a time after the run's end.
func (l *Log) Add(at time.Duration, figure Figure, of string, value float64, idle bool) {
	if at >= l.Length {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	period := &l.periodsOf(series{figure, of})[at*Periods/l.Length]
	*period = append(*period, sample{value, idle})
}

// Expect makes a figure count even if it is never sampled.
func (l *Log) Expect(figure Figure, of string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.periodsOf(series{figure, of})
}

func (l *Log) periodsOf(key series) *[Periods][]sample {
	if l.samples == nil {
		l.samples = map[series]*[Periods][]sample{}
	}
	if l.samples[key] == nil {
		l.samples[key] = new([Periods][]sample)
	}
	return l.samples[key]
}

// Trend is one figure of one process through the run.
type Trend struct {
	Figure  string           `json:"figure"`
	Of      string           `json:"of"`
	Medians [Periods]float64 `json:"medians"`
	Highest float64          `json:"highest"`
	// Late is the median of the last two periods, and Limit the most that it may be.
	Late  float64 `json:"late"`
	Limit float64 `json:"limit"`
	// Samples counts those of the period that has fewest.
	Samples int `json:"samples"`
	// Compared counts the samples at work behind Late or Limit, whichever has fewer.
	Compared int `json:"compared"`
}

// Err is nil if the figure was shown to be flat.
func (t Trend) Err() error {
	switch {
	case t.Samples < leastSamples:
		return fmt.Errorf("%s of %s: a period has only %d samples", t.Figure, t.Of, t.Samples)
	case t.Compared < 2*leastSamples:
		return fmt.Errorf("%s of %s: only %d samples at work to compare", t.Figure, t.Of, t.Compared)
	case t.Late > t.Limit:
		return fmt.Errorf("%s of %s grew to %.0f, over the limit of %.0f: %.0f", t.Figure, t.Of, t.Late, t.Limit, t.Medians)
	}
	return nil
}

// Trends sums up the samples so far.
func (l *Log) Trends() (trends []Trend) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for key, periods := range l.samples {
		early, late := atWork(periods[1:3]...), atWork(periods[4:]...)
		var allLate []float64
		for _, s := range slices.Concat(periods[4:]...) {
			allLate = append(allLate, s.value)
		}
		t := Trend{
			Figure: key.Name, Of: key.of, Samples: len(periods[0]), Compared: min(len(early), len(late)),
			Late: max(median(late), median(allLate)), Limit: median(early)*(1+tolerance) + key.Slack,
		}
		for i, period := range periods {
			t.Medians[i], t.Samples = median(atWork(period)), min(t.Samples, len(period))
			for _, s := range period {
				t.Highest = max(t.Highest, s.value)
			}
		}
		trends = append(trends, t)
	}
	slices.SortFunc(trends, func(a, b Trend) int { return cmp.Or(cmp.Compare(a.Figure, b.Figure), cmp.Compare(a.Of, b.Of)) })
	return trends
}

func atWork(periods ...[]sample) (values []float64) {
	for _, s := range slices.Concat(periods...) {
		if !s.idle {
			values = append(values, s.value)
		}
	}
	return values
}

func median(values []float64) float64 {
	if len(values) == 0 {
		return 0
	}
	slices.Sort(values)
	return values[len(values)/2]
}

// Print writes the trends as a table.
func Print(w io.Writer, trends []Trend) {
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprint(table, "median in period\t\t")
	for period := range Periods {
		fmt.Fprintf(table, "%d\t", period+1)
	}
	fmt.Fprint(table, "5 and 6\tlimit\thighest\t\n")
	for _, t := range trends {
		fmt.Fprintf(table, "%s\t%s\t", t.Figure, t.Of)
		for _, value := range append(t.Medians[:], t.Late, t.Limit, t.Highest) {
			fmt.Fprintf(table, "%.0f\t", value)
		}
		fmt.Fprintln(table)
	}
	table.Flush()
}
