package commit

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/server/namespace"
	"github.com/shoal-fs/shoal/internal/server/tier"
)

// View is the state that readers may see, for one try of a read.
type View struct {
	namespace.View
	// Waited is how long ago the read arrived.
	Waited time.Duration
}

// View runs read under the lock, and runs it again whenever it has had to wait: for the bucket, for a hold to end, or for
// a record to become visible. A pause does not hold it back. What read has seen may be told unless View fails.
func (p *Pipeline) View(ctx context.Context, read func(View) error) error {
	var awaited []fsop.Key
	defer func() {
		if awaited != nil {
			p.mu.Lock()
			defer p.mu.Unlock()
			for _, key := range awaited {
				decrement(p.pending.awaited, key)
			}
		}
	}()
	arrived := p.clock.Now()
	err := p.Inspect(ctx, func() error {
		err := read(View{View: p.visibleTo(arrived), Waited: p.clock.Now().Sub(arrived)})
		if early, is := errors.AsType[*EarlyError](err); is && !early.passesLater {
			awaited = append(awaited, early.key)
			p.pending.awaited[early.key]++
			*p.pending.contended(early.key) = p.clock.Now().Add(contendedFor)
		}
		return err
	})
	if !p.MayReply() {
		return p.env.NotOwner()
	}
	return err
}

// Glance is View for a read that changes nothing which the shard's lock guards. Such reads run side by side, and take
// their turns only if they fail or have to wait.
func (p *Pipeline) Glance(ctx context.Context, read func(View) error) error {
	arrived := p.clock.Now()
	var waited time.Duration
	if !p.mu.TryRLock() {
		p.mu.RLock()
		waited = p.clock.Now().Sub(arrived)
	}
	done := !p.env.Gone() && read(View{View: p.visibleTo(arrived), Waited: waited}) == nil
	p.mu.RUnlock()
	if !done {
		return p.View(ctx, read)
	} else if !p.MayReply() {
		return p.env.NotOwner()
	}
	return nil
}

// visibleTo returns the state for a read that has arrived at an instant. Reading it changes nothing. The caller holds the lock.
func (p *Pipeline) visibleTo(arrived clock.Instant) namespace.View {
	visible := &visibleMap{pipeline: p, dueBy: arrived.Add(-clock.LeaseTerm)}
	return namespace.View{
		Map: p.overlap.guard(visible), Holds: p.enforcedHolds(), Settled: p.pending.settled, SalvagedAt: p.summary.SalvagedAt,
		LastMark: p.summary.LastMark, Together: tier.Together,
	}
}

// Inspect runs try under the lock until it meets no obstacle, such as metadata that is not in memory. It fails if the
// owner has gone. It is for the owner's own work, so it does not check the owner's lease.
func (p *Pipeline) Inspect(ctx context.Context, try func() error) error {
	var loaded tier.Hold
	for {
		var result outcome
		p.mu.Lock()
		if p.env.Gone() {
			result.err = p.env.NotOwner()
		} else {
			result = p.outcomeOf(try())
		}
		p.mu.Unlock()
		if again, err := p.waitOut(ctx, &loaded, result); !again {
			return err
		}
	}
}

// visibleMap is the state without the pending records' writes of observable keys.
type visibleMap struct {
	pipeline *Pipeline
	// dueBy is a lease term before the read arrived. A record that was logged by then may have outlasted its call.
	dueBy clock.Instant
}

// overdueError means that a read may have begun after a pending record's call was given up, so the old value will not do.
type overdueError struct{ record *Record }

func (*overdueError) Error() string { return "a change has been hidden for a lease term" }

// overdue fails if the read must wait for a record that has written the key.
func (m *visibleMap) overdue(key string) error {
	for _, r := range m.pipeline.pending.records {
		if r.logged > m.dueBy || !RuleOverdue.Kept() {
			break
		}
		if slices.ContainsFunc(r.images, func(written image) bool { return written.key == key }) {
			return &overdueError{r}
		}
	}
	return nil
}

func (m *visibleMap) Get(key string) ([]byte, error) {
	if h, ok := m.pipeline.pending.keys[key]; ok && RuleHidden.Kept() {
		return h.value, m.overdue(key)
	}
	return m.pipeline.store.Get(key)
}

func (m *visibleMap) Scan(from, to string, fn func(key string, value []byte) bool) error {
	store, hidden := m.pipeline.store, m.pipeline.pending.keys
	var overrides []string
	for key := range hidden {
		if from <= key && key < to {
			if err := m.overdue(key); err != nil {
				return err
			}
			overrides = append(overrides, key)
		}
	}
	if len(overrides) == 0 {
		return store.Scan(from, to, fn)
	}
	slices.Sort(overrides)
	more := true
	// visitThrough visits the overrides up to and including key, and reports whether key is one of them.
	visitThrough := func(key string) (overridden bool) {
		for ; more && len(overrides) > 0 && overrides[0] <= key; overrides = overrides[1:] {
			overridden = overrides[0] == key
			if value := hidden[overrides[0]].value; value != nil {
				more = fn(overrides[0], value)
			}
		}
		return overridden
	}
	err := store.Scan(from, to, func(key string, value []byte) bool {
		if !visitThrough(key) && more {
			more = fn(key, value)
		}
		return more
	})
	if err == nil {
		visitThrough(to)
	}
	return err
}
