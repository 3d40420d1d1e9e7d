package tier

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/shoal-fs/shoal/internal/base/bucket"
)

const (
	// failingTries is how often one request must fail, other than by throttling, before the operator is told.
	failingTries = 5
	// failingMemory outlasts the pause before a failed chore is tried again.
	failingMemory = 2 * time.Minute
	starvedAfter  = time.Minute
	// throttlingMemory is for how long the operator is told of a refusal.
	throttlingMemory = 5 * time.Second
	// scarceMemory outlasts a lucky PUT, and the pauses of the throttled ones that follow it.
	scarceMemory = 15 * time.Second
)

// Failing is a kind of request that keeps failing.
type Failing struct {
	Verb   string // put, get, delete or list
	Reason string // names an object, and has the store's own words
}

// request is what failures are remembered by.
type request struct {
	verb string
	key  string // of a get or a put
	size int64
}

// failures has the latest request of each verb that has kept failing.
type failures struct {
	mu     sync.Mutex
	latest map[string]failure
	// The store has throttled every PUT from one of these times to the other.
	throttledFrom, throttledUntil time.Time
	// throttledPuts counts those, and scarceAt is when that last came to failingTries or more.
	throttledPuts int
	scarceAt      time.Time
	// heldBack is the latest PUT that has kept being throttled, unless one as large has been stored since.
	heldBack failure
}

type failure struct {
	request
	cause error
	at    time.Time
}

func (f *failures) failed(r request, cause error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.latest == nil {
		f.latest = map[string]failure{}
	}
	f.latest[r.verb] = failure{r, cause, time.Now()}
}

// succeeded forgets a failure that the request disproves. A store may refuse to read one object and not the next,
// or take small bodies and refuse large ones.
func (f *failures) succeeded(r request) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if r.verb == "put" {
		f.throttledUntil, f.throttledPuts = time.Time{}, 0
		if r.size >= f.heldBack.size {
			f.heldBack = failure{}
		}
	}
	if last, found := f.latest[r.verb]; found && (r.verb == "get" && r.key == last.key || r.verb != "get" && r.size >= last.size) {
		delete(f.latest, r.verb)
	}
}

// ended lets a success of any size disprove a PUT that had only timed out when it was given up. None as large may follow it.
func (f *failures) ended(r request) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if last := f.latest[r.verb]; last.request == r && errors.Is(last.cause, context.DeadlineExceeded) {
		last.size = 0
		f.latest[r.verb] = last
	}
}

func (f *failures) throttled(r request, times int) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if now := time.Now(); r.verb == "put" {
		if now.Sub(f.throttledUntil) > starvedAfter {
			f.throttledFrom = now
		}
		f.throttledUntil = now
		if f.throttledPuts++; f.throttledPuts >= failingTries {
			f.scarceAt = now
		}
		if times >= failingTries {
			f.heldBack = failure{request: r, at: now}
		}
	}
}

// Starved says so if the store has long throttled every PUT, and otherwise returns "".
func (t *Tier) Starved() string {
	f := &t.gateway.failures
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.throttledUntil.Sub(f.throttledFrom) < starvedAfter || time.Since(f.throttledUntil) > starvedAfter {
		return ""
	}
	return fmt.Sprintf("%v, and has taken no PUT for over %v", bucket.ErrThrottled, starvedAfter)
}

// PutsAreScarce reports whether the store has lately throttled several of the node's PUTs in a row, of whatever keys.
func (t *Tier) PutsAreScarce() bool {
	f := &t.gateway.failures
	f.mu.Lock()
	defer f.mu.Unlock()
	return time.Since(f.scarceAt) < scarceMemory
}

// Throttling is how the store has lately been answering SlowDown.
type Throttling struct {
	Share float64 // of the kind of request that is refused most
	Paced bool    // requests have been held back for that
}

// Throttling returns the zero value unless a request has just been refused.
func (t *Tier) Throttling() (worst Throttling) {
	for _, l := range []lane{t.gateway.reads, t.gateway.chores, t.gateway.scans, t.gateway.writes} {
		now := l.pacer.throttling()
		worst = Throttling{max(worst.Share, now.Share), worst.Paced || now.Paced}
	}
	return worst
}

// FailingPut returns the size of a PUT that keeps failing, if one does.
func (t *Tier) FailingPut() (bytes int64, failing bool) {
	f := &t.gateway.failures
	f.mu.Lock()
	defer f.mu.Unlock()
	if last, found := f.latest["put"]; found && time.Since(last.at) < failingMemory {
		return last.size, true
	}
	return 0, false
}

// ThrottledPut returns the size of a PUT that keeps being throttled, or zero.
func (t *Tier) ThrottledPut() int64 {
	f := &t.gateway.failures
	f.mu.Lock()
	defer f.mu.Unlock()
	if time.Since(f.heldBack.at) >= failingMemory {
		return 0
	}
	return f.heldBack.size
}

// Failing returns the kinds of request to the bucket that keep failing.
func (t *Tier) Failing() (failing []Failing) {
	f := &t.gateway.failures
	f.mu.Lock()
	defer f.mu.Unlock()
	for verb, last := range f.latest {
		if time.Since(last.at) < failingMemory {
			failing = append(failing, Failing{verb, last.cause.Error()})
		}
	}
	slices.SortFunc(failing, func(a, b Failing) int { return cmp.Compare(a.Verb, b.Verb) })
	return failing
}
