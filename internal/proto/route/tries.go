package route

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/wire"
)

// Ages of a try, in ticks.
const (
	tick = 100 * time.Millisecond

	hungAge = 3 // 200 to 300 ms, since the first tick may come at once
	// By patientAge the connection would have failed if the node were dead, so the call probably waits for a reason,
	// and asks for a new table only every patientRefresh.
	patientAge     = 50
	patientRefresh = 10
)

var errMoved = wire.Errorf(wire.Unreachable, "gave up on a node that no longer has the shard")

// tries watches all running tries with one timer, which runs only while there are some.
type tries struct {
	router *Router

	mu      sync.Mutex
	running runningTry // the head of a ring, and no try itself
	timer   *time.Timer
	ticking bool
	closed  bool
	added   uint64
}

type runningTry struct {
	previous, next *runningTry

	shard  ident.Shard
	addr   string
	age    int
	grace  int // the age until which it is not abandoned
	cancel context.CancelCauseFunc
}

func (t *tries) init(router *Router) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.router = router
	t.running.previous, t.running.next = &t.running, &t.running
	t.timer = time.AfterFunc(tick, t.age)
}

func (t *tries) run(ctx context.Context, shard ident.Shard, addr string, grace int, try func(context.Context, string) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	running := &runningTry{shard: shard, addr: addr, grace: grace, cancel: cancel}
	if !t.add(running) {
		return errClosed
	}
	defer t.remove(running)
	err := try(ctx, addr)
	if errors.Is(err, context.Canceled) && ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return err
}

func (t *tries) add(try *runningTry) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.closed {
		return false
	}
	t.added++
	try.previous, try.next = &t.running, t.running.next
	try.previous.next, try.next.previous = try, try
	if !t.ticking {
		t.ticking = true
		t.timer.Reset(tick)
	}
	return true
}

// count returns how many there have been.
func (t *tries) count() uint64 {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.added
}

func (t *tries) remove(try *runningTry) {
	t.mu.Lock()
	defer t.mu.Unlock()
	try.previous.next, try.next.previous = try.next, try.previous
}

// all is used with mu held.
func (t *tries) all(yield func(*runningTry) bool) {
	for try := t.running.next; try != &t.running; try = try.next {
		if !yield(try) {
			return
		}
	}
}

func (t *tries) age() {
	t.mu.Lock()
	for try := range t.all {
		try.age++
		hung := try.age%hungAge == 0 && try.age < patientAge && !t.router.client.Crowded(try.addr) || try.age%patientRefresh == 0
		if hung && !t.router.client.Queues(try.addr) {
			t.router.Refresh()
		}
	}
	if t.ticking = !t.closed && t.running.next != &t.running; t.ticking {
		t.timer.Reset(tick)
	}
	t.mu.Unlock()
	t.abandonMoved()
}

func (t *tries) abandonMoved() {
	v := t.router.view.Load()
	t.mu.Lock()
	defer t.mu.Unlock()
	for try := range t.all {
		if try.age >= try.grace && !v.mayServe(try.shard, try.addr) {
			try.cancel(errMoved)
		}
	}
}

func (t *tries) close() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.closed = true
	t.timer.Stop()
	for try := range t.all {
		try.cancel(errClosed)
	}
}
