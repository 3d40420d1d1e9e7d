// Package micro holds the workloads that each measure one kind of call.
package micro

import (
	"cmp"
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
	"golang.org/x/time/rate"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/lab/bench/program"
	"github.com/shoal-fs/shoal/internal/lab/bench/referee"
	"github.com/shoal-fs/shoal/internal/lab/bench/target"
	"github.com/shoal-fs/shoal/internal/lab/pattern"
)

// Options apply to any workload.
type Options struct {
	Targets  []target.FS
	Tree     string // a folder that exists; the workload works in one of its own name inside
	Seed     uint64
	Shape    uint64        // of a load; zero is the usual one
	Duration time.Duration // of the measurement, unless Files or Bytes run out first
	StartAt  time.Time     // of the first measurement or its warm-up, so that machines run together; zero is at once
	Threads  int           // zero is the workload's own number
	Rate     float64       // the most operations to start in a second; zero is no limit
	Files    int           // zero is the workload's own number
	Bytes    int64         // the most to write in large files
	// ServerOps reads the cluster's count of operations. It may be nil.
	ServerOps func(context.Context) (int64, error)
}

// Group says which figures of a workload are compared.
type Group string

// The groups.
const (
	Calls   Group = "calls"   // the median and the p99
	Tree    Group = "tree"    // the time of one program
	Tasks   Group = "loads"   // tasks a second, and their p99
	Streams Group = "streams" // bytes a second
)

// Workload is one row of the table.
type Workload struct {
	Name  string
	About string
	Group Group // If it is empty, operations a second are compared.
	// TwoViews workloads mean nothing on a single target. Uncached ones want targets that cache nothing.
	TwoViews, Uncached bool
	// HasFloor is set if an operation is one durable write, which takes at least a round trip and a sync.
	HasFloor bool

	threads, files int
	oneMount       bool // all its threads use the same target
	run            func(*session)
}

// Result is one measurement. An operation is all the calls that About names; its latency is the time inside them.
type Result struct {
	Name       string        `json:"name"`
	About      string        `json:"about"`
	Threads    int           `json:"threads"`
	Operations int64         `json:"operations"`
	Bytes      int64         `json:"bytes"`
	Elapsed    time.Duration `json:"elapsed_ns"` // with one thread, only the time inside calls
	P50        time.Duration `json:"p50_ns"`
	P99        time.Duration `json:"p99_ns"`
	Max        time.Duration `json:"max_ns"`
	// Floor is the least that an operation could take, or zero if that is not known.
	Floor time.Duration `json:"floor_ns,omitempty"`
	// ServerOps is nil if the cluster could not be asked.
	ServerOps *int64          `json:"server_ops,omitempty"`
	Verdict   referee.Verdict `json:"verdict"`
}

// OverFloor returns the median as a multiple of the floor, or zero if that is not known.
func (r Result) OverFloor() float64 {
	if r.Floor == 0 {
		return 0
	}
	return float64(r.P50) / float64(r.Floor)
}

// session is one run of one workload.
type session struct {
	Options
	referee.Referee
	ctx      context.Context
	oneMount bool
	dir      string
	about    string // the operation, if it depends on the shape
	result   Result
}

// Run sets the workload up, measures it, and verifies what it wrote. Failed gates are in the result, not the error.
func (w Workload) Run(ctx context.Context, options Options) (Result, error) {
	options.Threads, options.Files = cmp.Or(options.Threads, w.threads), cmp.Or(options.Files, w.files)
	s := &session{Options: options, ctx: ctx, oneMount: w.oneMount, dir: options.Tree + "/" + w.Name}
	w.run(s)
	s.result.Name, s.result.About, s.result.Verdict = w.Name, cmp.Or(s.about, w.About), s.Verdict()
	return s.result, context.Cause(ctx)
}

func (s *session) file(name string, size int64) (string, pattern.Stream, int64) {
	return name, pattern.For(s.Seed, name, 0), size
}

// writer is the first target and readers are the others, or the same if there is no other.
func (s *session) writer() []target.FS  { return s.Targets[:1] }
func (s *session) readers() []target.FS { return s.share(s.Targets[min(1, len(s.Targets)-1):]) }

// share returns those of some targets that the threads may use.
func (s *session) share(targets []target.FS) []target.FS {
	if s.oneMount {
		return targets[:1]
	}
	return targets
}

// each does work that is not measured, unless something has already failed.
func (s *session) each(targets []target.FS, items int, work func(i int, tree referee.Tree)) {
	if s.Err(s.ctx) == nil {
		s.Each(s.ctx, targets, referee.Threads, items, work)
	}
}

const unlimited = 1 << 62

// measure runs operations 0, 1, ... until the time or the limit is reached or one fails, and returns how many ran.
// Thread i uses target i, counting round.
func (s *session) measure(targets []target.FS, limit int, operation func(thread, i int, tree referee.Tree) bool) int {
	return s.measureOpened(targets, limit, func(thread int, tree referee.Tree) (func(int) bool, func() bool, bool) {
		return func(i int) bool { return operation(thread, i, tree) }, func() bool { return true }, true
	})
}

// opener readies one thread's operation. Neither it nor the end is measured.
type opener func(thread int, tree referee.Tree) (operation func(i int) bool, end func() bool, ok bool)

// measureOpened is measure for operations on a file that each thread keeps open.
func (s *session) measureOpened(targets []target.FS, limit int, open opener) int {
	if s.Err(s.ctx) != nil {
		return 0
	}
	if clock.Sleep(s.ctx, max(time.Until(s.StartAt), 0)) != nil {
		return 0
	}
	newHistogram := func() *hdrhistogram.Histogram { return hdrhistogram.New(1, int64(time.Hour), 2) }
	var (
		taken     atomic.Int64
		over      atomic.Bool
		mu        sync.Mutex // guards the next three
		latencies = newHistogram()
		total     referee.Usage
		lastEnd   time.Time
	)
	pace := rate.NewLimiter(rate.Limit(s.Rate), s.Threads)
	stop := func() { over.Store(true) }
	defer context.AfterFunc(s.ctx, stop)()
	opsBefore, counted := s.serverOps()
	began := time.Now()
	if s.Duration > 0 {
		defer time.AfterFunc(s.Duration, stop).Stop()
	}
	s.Run(s.ctx, s.Threads, func(thread int, caller *referee.Caller) {
		operation, end, ok := open(thread, caller.On(targets[thread%len(targets)]))
		if !ok {
			stop()
			return
		}
		defer end()
		caller.Take()
		mine := newHistogram()
		var sum referee.Usage
		for !over.Load() {
			if s.Rate > 0 && (pace.Wait(s.ctx) != nil || over.Load()) {
				break
			}
			i := int(taken.Add(1)) - 1
			if i >= limit {
				break
			}
			if !operation(i) {
				stop()
			}
			usage := caller.Take()
			sum.Add(usage)
			_ = mine.RecordValue(int64(min(usage.Wait, time.Hour))) // fails only out of range
		}
		mu.Lock()
		defer mu.Unlock()
		lastEnd = time.Now()
		latencies.Merge(mine)
		total.Add(sum)
	})
	opsAfter, countedAfter := s.serverOps()
	mu.Lock()
	defer mu.Unlock()
	s.result = Result{
		Threads: min(s.Threads, limit), Operations: latencies.TotalCount(), Bytes: total.Read + total.Written, Elapsed: max(lastEnd.Sub(began), 0),
		P50: time.Duration(latencies.ValueAtQuantile(50)), P99: time.Duration(latencies.ValueAtQuantile(99)), Max: time.Duration(latencies.Max()),
	}
	if s.Threads == 1 {
		s.result.Elapsed = total.Wait
	}
	if ops := opsAfter - opsBefore; counted && countedAfter && opsAfter > 0 {
		s.result.ServerOps = &ops
	}
	return min(int(taken.Load()), limit)
}

func (s *session) serverOps() (int64, bool) {
	if s.ServerOps == nil {
		return 0, false
	}
	ops, err := s.ServerOps(s.ctx)
	return ops, err == nil
}

// measureWrites measures write, which makes a file, and then reads each file through another target. It returns their number.
func (s *session) measureWrites(limit int, write func(thread, i int, tree referee.Tree) (program.File, bool)) int {
	type written struct {
		program.File
		thread int
	}
	var mu sync.Mutex // guards files
	var files []written
	writers := s.share(s.Targets)
	s.measure(writers, limit, func(thread, i int, tree referee.Tree) bool {
		file, ok := write(thread, i, tree)
		mu.Lock()
		defer mu.Unlock()
		files = append(files, written{file, thread})
		return ok
	})
	mu.Lock()
	all := files
	mu.Unlock()
	s.each(s.Targets, len(all), func(i int, tree referee.Tree) {
		all[i].Check(tree.On(s.Targets[(all[i].thread%len(writers)+1)%len(s.Targets)]))
	})
	return len(all)
}
