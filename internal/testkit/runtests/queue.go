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
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/semaphore"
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

// queue runs tests, the longest first, so that the processors reserved for them never exceed the budget.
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

// run calls done for each test that it has started, from one goroutine at a time.
func (q queue) run(ctx context.Context, tests []test, done func(result)) {
	slices.SortStableFunc(tests, func(a, b test) int { return cmp.Compare(q.expectedSeconds(b), q.expectedSeconds(a)) })
	budget := semaphore.NewWeighted(int64(q.processors))
	var running sync.WaitGroup
	var reporting sync.Mutex
	for _, t := range tests {
		share := q.share(t)
		if budget.Acquire(ctx, int64(share)) != nil {
			break
		}
		running.Go(func() {
			defer budget.Release(int64(share))
			r := q.execute(ctx, t, share)
			reporting.Lock()
			defer reporting.Unlock()
			done(r)
		})
	}
	running.Wait()
}

// share is how many processors are reserved for the test. A simulation gets no more than it has been seen to use.
func (q queue) share(t test) int {
	c, known := q.costs[t.id()]
	used := c.cpu / math.Max(c.wall, 1)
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
