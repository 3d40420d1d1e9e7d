package commit_test

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/bucket"
	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/level"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/server/namespace"
	"github.com/shoal-fs/shoal/internal/server/shard/commit"
	"github.com/shoal-fs/shoal/internal/server/tier"
)

var (
	errNotOwner = errors.New("not the owner")
	errEnded    = errors.New("the log has ended")
)

// fakeLog commits its records in order, when the test says so.
type fakeLog struct {
	mu        sync.Mutex
	headers   [][]byte
	sent      ident.Pos
	committed ident.Pos
	changed   chan struct{} // It is closed and replaced by each commit, and by the log's end.
	ended     bool

	automatic atomic.Bool  // If it is set, Send commits.
	admitted  atomic.Int64 // It counts the bytes of credit that have not been given back.
	tryAdmit  func() bool  // If it is set, it says whether TryAdmit succeeds.
	admitWait func() time.Duration

	// These make the log break its contract.
	skips, waitsForNothing bool
}

func (l *fakeLog) admit(bytes int) (release func()) {
	l.admitted.Add(int64(bytes))
	return func() { l.admitted.Add(-int64(bytes)) }
}

func (l *fakeLog) TryAdmit(bytes int) func() {
	if l.tryAdmit != nil && !l.tryAdmit() {
		return nil
	}
	return l.admit(bytes)
}

func (l *fakeLog) Admit(ctx context.Context, _ ident.Client, bytes int) (func(), error) {
	if l.admitWait != nil {
		if err := clock.Sleep(ctx, l.admitWait()); err != nil {
			return nil, err
		}
	}
	return l.admit(bytes), nil
}

func (l *fakeLog) Stage(header, _ []byte) ident.Pos {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.skips {
		l.headers = append(l.headers, nil)
	}
	l.headers = append(l.headers, header)
	return ident.Pos(len(l.headers))
}

func (l *fakeLog) Send() {
	l.change(func() { l.sent = ident.Pos(len(l.headers)) })
	if l.automatic.Load() {
		l.commit(l.Last())
	}
}

func (l *fakeLog) change(do func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	do()
	close(l.changed)
	l.changed = make(chan struct{})
}

// commit commits the records through a position, as far as they have been sent.
func (l *fakeLog) commit(through ident.Pos) {
	l.change(func() { l.committed = max(l.committed, min(through, l.sent)) })
}

func (l *fakeLog) end() { l.change(func() { l.ended = true }) }

func (l *fakeLog) Wait(ctx context.Context, pos ident.Pos) error {
	for {
		l.mu.Lock()
		committed, ended, changed := l.committed, l.ended, l.changed
		l.mu.Unlock()
		if committed >= pos || l.waitsForNothing {
			return nil
		} else if ended {
			return errEnded
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (l *fakeLog) Then(pos ident.Pos, fn func()) {
	go func() {
		_ = l.Wait(context.Background(), pos) // fn finds out why the wait is over.
		fn()
	}()
}

func (l *fakeLog) Last() ident.Pos {
	l.mu.Lock()
	defer l.mu.Unlock()
	return ident.Pos(len(l.headers))
}

func (l *fakeLog) Committed() ident.Pos {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.committed
}

func (*fakeLog) NoteVisible(ident.Pos) {}

func (l *fakeLog) LeaseUntil() clock.Instant {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.ended {
		return 0
	}
	return clock.Virtual{}.Now().Add(clock.LeaseTerm)
}

// fakeRecall is confirmed by its holders at a set time.
type fakeRecall struct {
	confirmedAt time.Time
	open        *atomic.Int32
}

func (r *fakeRecall) Wait(ctx context.Context) error {
	return clock.Sleep(ctx, time.Until(r.confirmedAt))
}

func (r *fakeRecall) Close() error {
	r.open.Add(-1)
	return nil
}

// rig is a pipeline with a real store, a fake log, and itself as the owner. It needs a synctest bubble.
type rig struct {
	*commit.Pipeline
	t       *testing.T
	ctx     context.Context
	log     *fakeLog
	objects *bucket.Memory

	backlogged  atomic.Bool
	openRecalls atomic.Int32
	tickets     atomic.Uint64

	mu sync.RWMutex // It is the shard's lock, and guards the fields below.
	// revoke, if set, returns how long the holders of a record's keys take to confirm, or zero if there are none.
	revoke    func(*commit.Record) time.Duration
	published func(*commit.Record)
	gone      bool
}

func (r *rig) Gone() bool                               { return r.gone }
func (r *rig) NotOwner() error                          { return errNotOwner }
func (r *rig) Level() level.Level                       { return 0 }
func (r *rig) Backlogged(bool) bool                     { return r.backlogged.Load() }
func (r *rig) Suspended() bool                          { return false }
func (r *rig) Staged(ident.Pos, int, namespace.Summary) {}
func (r *rig) Quiet() bool                              { return r.openRecalls.Load() == 0 }

func (r *rig) Revoke(_ *commit.Proposal, record *commit.Record, _ *namespace.Txn) commit.Recall {
	if r.revoke != nil {
		if takes := r.revoke(record); takes > 0 {
			r.openRecalls.Add(1)
			return &fakeRecall{time.Now().Add(takes), &r.openRecalls}
		}
	}
	return nil
}

func (r *rig) Published(record *commit.Record) commit.Recall {
	if r.published != nil {
		r.published(record)
	}
	return nil
}

// newRig returns a shard that has its root, and whose log commits at once. The store keeps so little in memory that reads
// of what a checkpoint has written often need the bucket.
func newRig(t *testing.T, seed uint64) *rig {
	ctx, cancel := context.WithCancel(t.Context())
	r := &rig{t: t, ctx: ctx, log: &fakeLog{changed: make(chan struct{})}}
	t.Cleanup(r.log.end)
	r.objects = bucket.NewMemory(bucket.MemoryOptions{Seed: seed, MinLatency: time.Millisecond, MaxLatency: 20 * time.Millisecond})
	stores := tier.New(tier.Options{Bucket: r.objects, Random: ident.SeededRandom(seed), MemoryBytes: 2 << 10, RunBytes: 8 << 10})
	r.Pipeline = commit.New(commit.Options{Shard: ident.Root.Shard(), Env: r, Clock: clock.Virtual{}, Lock: &r.mu, Lifetime: ctx, Fenced: cancel})
	store, err := stores.Open(ctx, ident.Root.Shard(), 1, nil)
	r.must(err)
	r.Adopt(store)
	r.Start(r.log, namespace.Summary{})
	r.log.automatic.Store(true)
	r.must(r.Update(ctx, func(t *namespace.Txn) error { t.CreateRoot(); return nil }))
	return r
}

func (r *rig) must(err error) {
	r.t.Helper()
	if err != nil {
		r.t.Fatal(err)
	}
}

func (r *rig) locked(do func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	do()
}

// change carries out a client's change in a Txn.
func (r *rig) change(t *namespace.Txn, c fsop.Change) (fsop.Attr, error) {
	c.Ticket = fsop.Ticket{Client: 1, Seq: r.tickets.Add(1)}
	outcome, err := t.Change(&namespace.Request{Change: &c, Home: ident.Root.Shard()})
	if err == nil {
		err = outcome.Err()
	}
	return outcome.Result.Attr, err
}

func creation(name string) fsop.Change {
	return fsop.Change{Create: &fsop.Create{Dir: ident.Root, Name: name, Mode: syscall.S_IFREG | 0o644}}
}

// newCounter makes a file whose user id serves as a counter.
func (r *rig) newCounter(name string) (counter ident.Ino) {
	r.t.Helper()
	r.must(r.Update(r.ctx, func(t *namespace.Txn) error {
		attr, err := r.change(t, creation(name))
		counter = attr.Ino
		return err
	}))
	return counter
}

// increment returns a Build that adds one to a counter.
func (r *rig) increment(counter ident.Ino) func(*namespace.Txn) error {
	return func(t *namespace.Txn) error {
		attr, err := t.Attr(counter)
		if err == nil {
			_, err = r.change(t, fsop.Change{SetAttr: &fsop.SetAttr{Ino: counter, UID: new(attr.UID + 1)}})
		}
		return err
	}
}

// count returns what readers see of a counter.
func (r *rig) count(counter ident.Ino) uint32 {
	r.t.Helper()
	var attr fsop.Attr
	r.must(r.View(r.ctx, func(v commit.View) (err error) {
		attr, err = v.Attr(counter)
		return err
	}))
	return attr.UID
}

// begin proposes in the background, and returns a channel for the outcome.
func (r *rig) begin(p *commit.Proposal) <-chan error {
	done := make(chan error, 1)
	go func() { done <- r.Propose(r.t.Context(), p) }()
	return done
}
