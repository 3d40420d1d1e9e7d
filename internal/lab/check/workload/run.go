// Package workload drives concurrent clients against one tree, in a way that makes their caches matter, and records
// all that they see. It runs in real time or inside a testing/synctest bubble:
//
//	run, err := workload.Start(ctx, workload.Options{Seed: seed, Root: "check"}, setupView)
//	run.Join("c0", view0)
//	run.Join("c1", view1)
//	// Make faults. Call run.Excuse while they rule service out, and end them.
//	run.Stop()
//	run.Audit(ctx, freshView)
//	verdict := run.History().Check()
//	if verdict.Err() != nil { verdict.Save(folder) }
package workload

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shoal-fs/shoal/internal/lab/check/history"
	"github.com/shoal-fs/shoal/internal/lab/check/view"
)

// DefaultPace makes about 500 calls a second from each client.
const DefaultPace = 25 * time.Millisecond

// Options describes a workload. Each zero value but Root has a default.
type Options struct {
	Seed uint64
	// Root is a directory that Start makes, to hold everything.
	Root string
	// Sets is how many of each subject there are: a small file, a file across a chunk boundary, a log and a pair of
	// directories. Each client has a reader and a writer for each subject. The default is 2.
	Sets int
	// Marks adds one subject of symbolic links, extended attributes and locks.
	Marks bool
	// Bulk has each client also make and remove crowded directories, and files of many chunks.
	Bulk bool
	// Bursts has each client also write new files with no pause, while the others look at them now and then.
	Bursts bool
	// GiveUp has half of the Go clients' writers cancel changes at random moments.
	GiveUp bool
	// MakeImmutable, if set, adds a subject of immutable trees, and one of immutable files that are linked, renamed and replaced.
	MakeImmutable func(path string) error
	// Pace is the mean pause between a reader's calls. Writers pause for longer.
	Pace time.Duration
	// LedgerDirs is how many directories, and so about how many shards, the ledger spreads over. The default is 16.
	LedgerDirs int
	// LargestFile bounds the ledger's files. By default a few of them are longer than a chunk.
	LargestFile int64
}

// Run is a running workload. Its Recorder takes the notes, excuses and failures of whoever makes faults.
type Run struct {
	*history.Recorder
	o        Options
	subjects []*subject
	ledger   ledger
	peeks    chan *object // the files of bursts that some client is to look at
	bursts   sync.Map     // of each *object whose burst is over
	lastID   atomic.Uint32
	threads  atomic.Int64
	// eioUntil is the time in the history up to which a call that fails with EIO may have begun.
	eioUntil atomic.Int64

	ctx     context.Context // ends when the clients are to stop
	stop    context.CancelFunc
	working sync.WaitGroup
}

// Client is a view that has joined a Run.
type Client struct {
	run    *Run
	name   string
	fs     view.FS
	ctx    context.Context // ends when the client is to stop
	stop   context.CancelFunc
	doomed atomic.Bool
	active sync.WaitGroup
}

// AllowEIO lets calls fail with EIO until end is called, and for as long after as an answer may be on its way. Such a call
// counts as given up. Spells must not overlap.
func (r *Run) AllowEIO() (end func()) {
	r.eioUntil.Store(math.MaxInt64)
	return func() { r.eioUntil.Store(int64(r.Now() + time.Second)) }
}

// Allowed reports whether AllowEIO covers the error of a call that began at a time in the history.
func (r *Run) Allowed(err error, began time.Duration) bool {
	return errors.Is(err, syscall.EIO) && int64(max(began, 0)) < r.eioUntil.Load()
}

// Start makes the workload's tree through setup. Nothing else happens until clients Join. The caller closes all views.
func Start(ctx context.Context, o Options, setup view.FS) (*Run, error) {
	o.Sets, o.Pace = cmp.Or(o.Sets, 2), cmp.Or(o.Pace, DefaultPace)
	o.LedgerDirs, o.LargestFile = cmp.Or(o.LedgerDirs, 16), cmp.Or(o.LargestFile, 5<<20)
	r := &Run{Recorder: history.NewRecorder(), o: o, peeks: make(chan *object)}
	if err := setup.Mkdir(o.Root); err != nil {
		return nil, fmt.Errorf("make %s: %w", o.Root, err)
	}
	r.ctx, r.stop = context.WithCancel(ctx)
	maker := r.newClient("setup", setup)
	var making errgroup.Group
	for i := range o.LedgerDirs {
		making.Go(func() error { return maker.newThread().mkdir(r.ledgerDir(i)) })
	}
	chosen := slices.Repeat(layouts, o.Sets)
	if o.Marks {
		chosen = append(chosen, marks{})
	}
	if o.MakeImmutable != nil {
		chosen = append(chosen, releases{pieces{size: 1500}}, namePair{immutable: true})
	}
	for i, layout := range chosen {
		s := &subject{run: r, number: i, layout: layout}
		r.subjects = append(r.subjects, s)
		making.Go(func() error { return s.renew(maker.newThread()) })
	}
	if err := making.Wait(); err != nil {
		r.stop()
		return nil, fmt.Errorf("fill %s: %w", o.Root, err)
	}
	return r, nil
}

func (r *Run) newClient(name string, fs view.FS) *Client {
	c := &Client{run: r, name: name, fs: fs}
	c.ctx, c.stop = context.WithCancel(r.ctx)
	return c
}

// Join starts a client's threads. A name may be used again after a Leave.
func (r *Run) Join(name string, fs view.FS) *Client {
	c := r.newClient(name, fs)
	for _, s := range r.subjects {
		c.spawn(s.read)
		c.spawn(s.write)
	}
	c.spawn((*thread).keepLedger)
	if r.o.Bursts {
		c.spawn((*thread).writeBursts)
		c.spawn((*thread).peek)
	}
	if r.o.Bulk {
		c.spawn((*thread).workInBulk)
	}
	return c
}

func (c *Client) spawn(work func(*thread)) {
	t := c.newThread()
	c.active.Add(1)
	c.run.working.Go(func() {
		defer c.active.Done()
		defer t.letGo()
		work(t)
	})
}

// Name returns the name that the client joined with.
func (c *Client) Name() string { return c.name }

// Doom says that the client is about to be killed. It carries on, but stops at its first error, which is no failure.
func (c *Client) Doom() { c.doomed.Store(true) }

// Leave stops the client, and waits for its calls to return.
func (c *Client) Leave() {
	c.stop()
	c.active.Wait()
}

// Stop ends the load. It waits for running calls until they have stalled for too long, and then reports false: their
// threads end once the views are closed.
func (r *Run) Stop() (ended bool) {
	r.stop()
	const timeout = 2 * history.StallLimit
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	if Within(ctx, r.working.Wait) != nil {
		r.Fail("calls were still running %v after the load had ended", timeout)
		return false
	}
	return true
}

// Within runs work, and stops waiting for it when ctx ends. Nothing can interrupt a call on a mount.
func Within(ctx context.Context, work func()) error {
	done := make(chan struct{})
	go func() {
		defer close(done)
		work()
	}()
	select {
	case <-done:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// Audited is how much an audit read back.
type Audited struct {
	Files int   `json:"files"`
	Bytes int64 `json:"bytes"`
}

// Audit reads every acknowledged byte of the ledger, and the last state of every object, through a client that has
// cached nothing. What it finds goes into the history. It may also be called while the load runs.
func (r *Run) Audit(ctx context.Context, fresh view.FS) (audited Audited) {
	auditor := r.newClient("audit", fresh)
	var jobs []func(*thread)
	for _, s := range r.subjects {
		for _, o := range s.all() {
			jobs = append(jobs, o.survey)
		}
	}
	for key := range r.bursts.Range {
		o, _ := key.(*object)
		jobs = append(jobs, o.survey)
	}
	for _, file := range r.ledger.all() {
		audited.Files, audited.Bytes = audited.Files+1, audited.Bytes+file.acknowledged
		jobs = append(jobs, func(t *thread) { t.verify(file) })
	}
	const parallel = 32
	var next atomic.Int64
	var auditing sync.WaitGroup
	for range parallel {
		auditing.Go(func() {
			t := auditor.newThread()
			defer t.letGo()
			for i := next.Add(1); i <= int64(len(jobs)) && ctx.Err() == nil; i = next.Add(1) {
				jobs[i-1](t)
			}
		})
	}
	if err := errors.Join(Within(ctx, auditing.Wait), ctx.Err()); err != nil {
		r.Fail("the audit did not finish: %v", context.Cause(ctx))
	}
	return audited
}

func (r *Run) newID() history.ID { return history.ID(r.lastID.Add(1)) }

func (r *Run) random(stream uint64) *rand.Rand { return rand.New(rand.NewPCG(r.o.Seed, stream)) }
