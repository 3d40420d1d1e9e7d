// Package calltrace times the stages of every call of a client, on both ends, and keeps those calls that took long.
package calltrace

import (
	"context"
	"sync"
	"time"
)

// Stage is one thing that a call spends time on.
type Stage uint8

// The stages. New ones go last.
const (
	Work Stage = iota
	Owner
	Connect
	Reply
	Memory
	Receive
	Shard
	Room
	Bucket
	Commit
	Revoke
	Others
	Fetch
	stages
)

var stageNames = [stages]string{
	Work: "other work", Owner: "finding the owner", Connect: "connecting", Reply: "awaiting a node",
	Memory: "awaiting memory", Receive: "receiving", Shard: "awaiting the shard", Room: "awaiting journal room",
	Bucket: "loading metadata", Commit: "committing", Revoke: "revoking leases", Others: "awaiting other changes",
	Fetch: "fetching data",
}

func (s Stage) String() string { return stageNames[s] }

// Trace divides one call's time among stages. Its methods are safe for concurrent use, and do nothing on nil.
type Trace struct {
	context.Context

	mu      sync.Mutex
	began   time.Time
	marked  time.Duration // since began
	spent   [stages]time.Duration
	request Request
	longest time.Duration // that request's wait
	excused bool
}

type traceKey struct{}

// Begin starts the clock, and makes t a context that carries itself.
func (t *Trace) Begin(parent context.Context) context.Context {
	t.Context, t.began = parent, time.Now()
	return t
}

// Value implements context.Context.
func (t *Trace) Value(key any) any {
	if key == (traceKey{}) {
		return t
	}
	return t.Context.Value(key)
}

// From returns the trace that ctx carries, or nil.
func From(ctx context.Context) *Trace {
	t, _ := ctx.Value(traceKey{}).(*Trace)
	return t
}

// Mark charges the time since the last mark to a stage.
func (t *Trace) Mark(stage Stage) {
	if t != nil {
		t.mu.Lock()
		defer t.mu.Unlock()
		t.mark(stage)
	}
}

func (t *Trace) mark(stage Stage) time.Duration {
	took := time.Since(t.began) - t.marked
	t.marked += took
	t.spent[stage] += took
	return took
}

// MarkReply is Mark for the end of a request. The call is named after the request that it waited longest for.
func (t *Trace) MarkReply(request Request) {
	if t != nil {
		t.mu.Lock()
		defer t.mu.Unlock()
		if took := t.mark(Reply); took >= t.longest {
			t.request, t.longest = request, took
		}
	}
}

// Excuse says that the call waits for news, and so is never slow.
func (t *Trace) Excuse() {
	if t != nil {
		t.mu.Lock()
		defer t.mu.Unlock()
		t.excused = true
	}
}

// End returns the call if it has taken at least so long.
func (t *Trace) End(least time.Duration) (_ Call, slow bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.mark(Work); t.excused || t.marked < least {
		return Call{}, false
	}
	return Call{Request: t.request, Took: t.marked, Spent: append([]time.Duration(nil), t.spent[:]...)}, true
}
