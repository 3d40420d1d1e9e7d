package history

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"
)

// Everyone stands for all clients in Recorder.Excuse.
const Everyone = ""

// ErrGivenUp is the error of a call that its caller has cancelled on purpose, or that was allowed to fail.
var ErrGivenUp = errors.New("the call was given up")

// Span is a named time. As an excuse, it is a time in which Client was owed no service.
type Span struct {
	What   string        `json:"what"`
	Client string        `json:"client,omitempty"`
	Start  time.Duration `json:"start_ns"`
	End    time.Duration `json:"end_ns"`
	Tick   int64         `json:"tick"` // where Start falls among the operations' Called and Returned
}

// History is all that a Recorder has seen.
type History struct {
	Ops     []Op
	Excuses []Span
	Notes   []Span
	// Failures are the wrong answers and errors that needed no model to see.
	Failures []string
}

// Recorder builds a History. It is safe for concurrent use.
type Recorder struct {
	began time.Time

	mu       sync.Mutex // guards the below
	ticks    int64
	returned []Op
	running  map[int64]Op // by Called
	excuses  []Span
	notes    []Span
	failures []string
}

// NewRecorder begins a history.
func NewRecorder() *Recorder { return &Recorder{began: time.Now(), running: map[int64]Op{}} }

// Now returns the time since the history began.
func (r *Recorder) Now() time.Duration { return time.Since(r.began) }

// Do records one call. If call fails, the operation has no answer. Do sets op's reply, error and times.
func (r *Recorder) Do(op Op, call func() (Reply, error)) (Op, error) {
	r.mu.Lock()
	r.ticks++
	op.Called, op.Start = r.ticks, r.Now()
	r.running[op.Called] = op
	r.mu.Unlock()

	reply, err := call()
	if err == nil {
		op.Reply = &reply
	} else {
		op.Error, op.GivenUp = err.Error(), errors.Is(err, ErrGivenUp)
	}

	r.mu.Lock()
	defer r.mu.Unlock()
	r.ticks++
	op.Returned, op.End = r.ticks, r.Now()
	delete(r.running, op.Called)
	r.returned = append(r.returned, op)
	return op, err
}

// Fail records a broken promise.
func (r *Recorder) Fail(format string, args ...any) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.failures = append(r.failures, fmt.Sprintf("at %v: ", r.Now().Round(time.Millisecond))+fmt.Sprintf(format, args...))
}

// Note records an event, such as a fault, for whoever reads the history.
func (r *Recorder) Note(format string, args ...any) {
	r.mu.Lock()
	defer r.mu.Unlock()
	now := r.Now()
	r.notes = append(r.notes, Span{What: fmt.Sprintf(format, args...), Start: now, End: now, Tick: r.ticks})
}

// Excuse lets the calls of a client, or of Everyone, stall until end is called. They must still be right.
func (r *Recorder) Excuse(client, why string) (end func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	index := len(r.excuses)
	r.excuses = append(r.excuses, Span{What: why, Client: client, Start: r.Now(), End: math.MaxInt64, Tick: r.ticks})
	return func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.excuses[index].End = min(r.excuses[index].End, r.Now())
	}
}

// History returns what has happened so far. Calls that are still running have no answer, and end now.
func (r *Recorder) History() History { return r.Since(0) }

// Since is History without the operations that ended before start.
func (r *Recorder) Since(start time.Duration) History {
	r.mu.Lock()
	defer r.mu.Unlock()
	first := len(r.returned)
	for first > 0 && r.returned[first-1].End >= start {
		first--
	}
	ops := slices.Clone(r.returned[first:])
	for _, op := range r.running {
		op.End = r.Now()
		ops = append(ops, op)
	}
	return History{Ops: ops, Excuses: slices.Clone(r.excuses), Notes: slices.Clone(r.notes), Failures: slices.Clone(r.failures)}
}
