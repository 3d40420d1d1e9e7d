package main

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"math"
	"os"
	"os/exec"
	"slices"
	"syscall"
	"time"
)

const (
	// mostProcessors is the most that one process gets. A simulated cluster gains nothing from more, and its idle threads spin on them.
	mostProcessors = 8
	// spreadSeconds is the work of a simulation that earns it one more processor, for its subtests.
	spreadSeconds = 150
	// A test of real seconds gets one processor, and headroom more for each that it uses on average, since its cluster works in bursts.
	headroom = 2.5

	realTimeout    = 15 * time.Minute
	virtualTimeout = 3 * time.Hour // the seeds need that on two processors
)

// queue runs tests, the longest of each kind first, within a budget of processors.
type queue struct {
	processors int
	costs      costs
	short      bool
}

type outcome int

const (
	failed outcome = iota
	passed
	skipped
)

type result struct {
	test
	cost
	outcome outcome
	output  []byte
}

// load is what tests take of the machine, in hundredths of a processor.
type load struct {
	reserved int // by tests of real seconds, for their bursts
	used     int // on average, by tests of both kinds
}

const processor = 100

func (q queue) load(t test) load {
	share := q.share(t) * processor
	if !t.realTime {
		return load{used: share}
	}
	return load{reserved: share, used: min(int(q.costs[t.id()].processors()*processor), share)}
}

// admits reports whether the test may start beside a load. A test of real seconds waits only for others of its kind.
// Simulations give way to those at once, so they run in the reserved processors that go unused.
func (q queue) admits(t test, beside load) bool {
	if t.realTime {
		return beside.reserved+q.load(t).reserved <= q.processors*processor
	}
	return beside.used+q.load(t).used <= q.processors*processor
}

// run calls done for each test that it has started.
func (q queue) run(ctx context.Context, tests []test, done func(result)) {
	slices.SortStableFunc(tests, func(a, b test) int { return cmp.Compare(q.expectedSeconds(b), q.expectedSeconds(a)) })
	waiting := map[bool][]test{} // by realTime
	for _, t := range tests {
		waiting[t.realTime] = append(waiting[t.realTime], t)
	}
	var total load
	for running, results := 0, make(chan result); ; running-- {
		for _, kind := range []bool{true, false} {
			for ; len(waiting[kind]) > 0 && ctx.Err() == nil && q.admits(waiting[kind][0], total); running++ {
				t := waiting[kind][0]
				waiting[kind] = waiting[kind][1:]
				total = load{total.reserved + q.load(t).reserved, total.used + q.load(t).used}
				go func() { results <- q.execute(ctx, t, q.share(t)) }()
			}
		}
		if running == 0 {
			return
		}
		r := <-results
		total = load{total.reserved - q.load(r.test).reserved, total.used - q.load(r.test).used}
		done(r)
	}
}

// share is how many processors are reserved for the test. A simulation gets no more than it has been seen to use.
func (q queue) share(t test) int {
	c, known := q.costs[t.id()]
	used := c.processors()
	want := min(int(c.cpu/spreadSeconds)+1, int(math.Round(used)), mostProcessors)
	switch {
	case t.realTime && known:
		want = int(math.Round(headroom*used)) + 1
	case t.realTime:
		want = 2
	}
	return min(max(want, 1), q.processors)
}

// expectedSeconds is how long the test will hold its share. A simulation waits for nothing but processors.
func (q queue) expectedSeconds(t test) float64 {
	if t.realTime {
		return q.costs[t.id()].wall
	}
	return q.costs[t.id()].cpu / float64(q.share(t))
}

// execute runs one test in a process group of its own. Only a test that says that it has passed or skipped itself, and
// whose process then exits with 0, has not failed.
func (q queue) execute(ctx context.Context, t test, share int) result {
	timeout, threads, parallel, niceness := realTimeout, min(mostProcessors, q.processors), min(mostProcessors, q.processors), 0
	if !t.realTime {
		// Two threads at the least let goroutines really overlap.
		timeout, threads, parallel, niceness = virtualTimeout, max(share, 2), share, 19
	}
	// The program's own timeout comes first, since that prints its stacks.
	ctx, cancel := context.WithTimeout(ctx, timeout+time.Minute)
	defer cancel()
	cmd := exec.CommandContext(ctx, "nice", "-n", fmt.Sprint(niceness), t.path, "-test.v", "-test.paniconexit0", "-test.run=^"+t.name+"$",
		fmt.Sprint("-test.timeout=", timeout), fmt.Sprint("-test.parallel=", parallel), fmt.Sprint("-test.short=", q.short))
	cmd.Dir, cmd.Env = t.dir, slices.Concat([]string{"GORACE=atexit_sleep_ms=0"}, os.Environ(), t.env, []string{fmt.Sprint("GOMAXPROCS=", threads)})
	if !t.realTime {
		cmd.Env = append(cmd.Env, "GOGC=300")
	}
	// Linux shares the processors out among sessions first, so niceness counts only within one.
	cmd.SysProcAttr = &syscall.SysProcAttr{Setsid: t.realTime, Setpgid: !t.realTime}
	cmd.Cancel = func() error { return syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL) }
	cmd.WaitDelay = 30 * time.Second

	began := time.Now()
	output, err := cmd.CombinedOutput()
	r := result{test: t, output: output, cost: cost{wall: time.Since(began).Seconds()}}
	if state := cmd.ProcessState; state != nil {
		r.cpu = (state.UserTime() + state.SystemTime()).Seconds()
	}
	says := func(verdict string) bool { return bytes.Contains(output, []byte("\n--- "+verdict+": "+t.name+" (")) }
	switch {
	case err != nil:
		r.output = fmt.Appendf(output, "%v\n", err)
	case says("SKIP"):
		r.outcome = skipped
	case says("PASS"):
		r.outcome = passed
	}
	return r
}
