// Package referee stands between a workload and a file system. It times every call, checks every byte, notices calls
// that never return, and keeps the verdict.
package referee

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shoal-fs/shoal/internal/lab/bench/target"
)

const (
	// abandonAfter is when a caller is given up for hung. It is well over CallLimit, so that a long stall is measured.
	abandonAfter = 3 * CallLimit
	// interruptGrace is how long callers get to finish once their context has ended.
	interruptGrace = 2 * time.Second
	// StallsFrom is longer than a commit takes, and shorter than a read from a bucket.
	StallsFrom = 20 * time.Millisecond
)

// Referee judges one run. The zero Referee is ready for use, by any number of goroutines.
type Referee struct {
	// Timeout, if longer than usual, is how long a call may take before its caller is left behind.
	Timeout time.Duration

	mu      sync.Mutex
	verdict Verdict
}

func (r *Referee) update(change func(*Verdict)) {
	r.mu.Lock()
	defer r.mu.Unlock()
	change(&r.verdict)
}

// Fail records one failure.
func (r *Referee) Fail(gate Gate, format string, args ...any) {
	r.update(func(v *Verdict) { v.Fail(gate, format, args...) })
}

// Verdict returns a copy of the verdict so far.
func (r *Referee) Verdict() (verdict Verdict) {
	r.update(func(v *Verdict) { verdict.Merge(*v) })
	return verdict
}

// Run calls work n times at once, and returns when each has finished or hangs in a call. Goroutines that hang are left
// behind and may wake later, so whatever they share with the rest must be guarded.
func (r *Referee) Run(ctx context.Context, n int, work func(i int, caller *Caller)) {
	callers := make([]*Caller, n)
	finished := make(chan int, n)
	for i := range callers {
		caller := &Caller{referee: r, born: time.Now()}
		callers[i] = caller
		go func() {
			work(i, caller)
			finished <- i
		}()
	}
	ticker := time.NewTicker(time.Second)
	defer ticker.Stop()
	interrupted := ctx.Done()
	var graceOver <-chan time.Time
	for running := n; running > 0; {
		select {
		case i := <-finished:
			callers[i] = nil
			running--
		case <-ticker.C:
			hung := 0
			for _, caller := range callers {
				if caller != nil && caller.inspect() > max(abandonAfter, r.Timeout) {
					hung++
				}
			}
			if hung == running {
				return
			}
		case <-interrupted:
			interrupted, graceOver = nil, time.After(interruptGrace)
		case <-graceOver:
			return
		}
	}
}

// Each calls work for 0 to items-1 on some threads, which take the targets in turn. It stops early if ctx ends.
func (r *Referee) Each(ctx context.Context, targets []target.FS, threads, items int, work func(item int, tree Tree)) {
	var taken atomic.Int64
	r.Run(ctx, min(threads, items), func(i int, caller *Caller) {
		tree := caller.On(targets[i%len(targets)])
		for item := int(taken.Add(1)) - 1; item < items && ctx.Err() == nil; item = int(taken.Add(1)) - 1 {
			work(item, tree)
		}
	})
}

// Usage adds up calls. Wait is the time inside them, which leaves out making and checking the data. Stalled is the
// part of that in calls of StallsFrom or more.
type Usage struct {
	Wait    time.Duration `json:"wait_ns"`
	Stalled time.Duration `json:"stalled_ns,omitempty"`
	Longest time.Duration `json:"longest_ns"`
	Calls   int64         `json:"calls"`
	Read    int64         `json:"read_bytes"`
	Written int64         `json:"written_bytes"`
}

// Add counts more calls.
func (u *Usage) Add(more Usage) {
	u.Wait += more.Wait
	u.Stalled += more.Stalled
	u.Longest = max(u.Longest, more.Longest)
	u.Calls += more.Calls
	u.Read += more.Read
	u.Written += more.Written
}

// Caller makes the calls of one goroutine.
type Caller struct {
	referee *Referee
	born    time.Time
	usage   Usage
	longest time.Duration

	mu       sync.Mutex // guards the rest, which Run inspects
	op, name string     // op is empty between calls
	began    time.Duration
	reported bool // the running call has already failed the Slow gate
}

// Take returns the usage since the last Take.
func (c *Caller) Take() Usage {
	usage := c.usage
	c.usage = Usage{}
	return usage
}

func (c *Caller) begin(op, name string) {
	c.mu.Lock()
	c.op, c.name, c.reported = op, name, false
	c.began = time.Since(c.born)
	c.mu.Unlock()
}

// end finishes the running call, and reports whether it succeeded.
func (c *Caller) end(err error) bool {
	ended := time.Since(c.born)
	c.mu.Lock()
	call, reported := Call{Op: c.op, Name: c.name, Took: ended - c.began}, c.reported
	c.op = ""
	c.mu.Unlock()

	c.usage.Add(Usage{Wait: call.Took, Longest: call.Took, Calls: 1})
	if call.Took >= StallsFrom {
		c.usage.Stalled += call.Took
	}
	if call.Took > c.longest {
		c.longest = call.Took
		c.referee.update(func(v *Verdict) { v.noteCall(call) })
	}
	if call.Took > CallLimit && !reported {
		c.referee.Fail(Slow, "%s %s took %v", call.Op, call.Name, call.Took.Round(time.Millisecond))
	}
	if err != nil {
		c.referee.Fail(Error, "%s %s: %v", call.Op, call.Name, err)
	}
	return err == nil
}

// inspect returns the age of the running call, if any, and reports one that is over the limit without waiting for it.
func (c *Caller) inspect() time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.op == "" {
		return 0
	}
	call := Call{Op: c.op, Name: c.name, Took: time.Since(c.born) - c.began}
	if call.Took > CallLimit {
		c.referee.update(func(v *Verdict) { v.noteCall(call) })
		if !c.reported {
			c.reported = true
			c.referee.Fail(Slow, "%s %s had not returned after %v", call.Op, call.Name, call.Took.Round(time.Millisecond))
		}
	}
	return call.Took
}
