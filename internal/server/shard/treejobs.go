package shard

import (
	"cmp"
	"context"
	"errors"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/rule"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/proto/event"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/proto/treejob"
	"github.com/shoal-fs/shoal/internal/server/namespace"
)

const (
	// followJobFor is how long a request waits for its job's end, before it tells of the progress.
	followJobFor = 250 * time.Millisecond
	largestJob   = 256 << 10
)

var errWithdrawn = errors.New("the job was called off")

// RuleFenceRunner keeps a deposed runner from naming a copy after its successor has tidied up.
var RuleFenceRunner = rule.Declare("a job's shard takes no change from the runner of another owner")

// foreman is an owner in its work on clones and removals of whole trees.
type foreman struct{ *owner }

// treeJobs is a foreman's state. The owner's mu guards it.
type treeJobs struct {
	starting atomic.Bool
	runs     map[uint64]*jobRun
	arrivals arrivals
	// aged is the moment up to which outcomes have been aged, or zero while there are no jobs.
	aged clock.Instant
}

type jobRun struct {
	stop     context.CancelFunc
	ended    chan struct{}
	progress atomic.Pointer[func() (done, total int64)]
}

func (r *jobRun) count(into *treejob.Status) {
	if progress := r.progress.Load(); progress != nil {
		done, total := (*progress)()
		into.Done, into.Total = done, max(total, into.Total)
	}
}

// isDeposed reports whether a change comes from a run of one of this shard's jobs that another owner has begun.
func (o foreman) isDeposed(runner *fsop.Principal) bool {
	return runner != nil && runner.Epoch != 0 && runner.Shard == o.id && runner.Epoch != o.epoch && RuleFenceRunner.Kept()
}

func (h *Host) serveTreeJobs() {
	handle(h, treejob.Ask, func(r *treejob.Request) ident.Shard { return r.Target.Dir.Shard() },
		func(o *owner, ctx context.Context, r *treejob.Request) (*treejob.Status, error) {
			return foreman{o}.answer(ctx, r)
		})
	handle(h, treejob.Arrivals, func(r *treejob.ArrivalsRequest) ident.Shard { return r.Folder.Shard() },
		func(o *owner, ctx context.Context, r *treejob.ArrivalsRequest) (*treejob.ArrivalsReply, error) {
			return foreman{o}.tellArrivals(ctx, r)
		})
	handleAs(h, treejob.Condemn, func(r *treejob.CondemnRequest) ident.Shard { return r.Folder.Shard() },
		func(o accountant, ctx context.Context, r *treejob.CondemnRequest) (*wire.Empty, error) {
			return &wire.Empty{}, o.updateCommitted(ctx, func(t *namespace.Txn) error { return t.Condemn(r) })
		})
}

func (o foreman) answer(ctx context.Context, req *treejob.Request) (*treejob.Status, error) {
	wire.WillWait(ctx)
	job, err := o.take(ctx, req)
	if err != nil || job.Status.Over {
		return &job.Status, err
	}
	o.mu.Lock()
	run := o.start(job.ID)
	o.mu.Unlock()
	if req.Withdraw && job.Status.Withdrawn { // The next run only tidies up.
		run.stop()
	}
	select {
	case <-run.ended:
	case <-time.After(followJobFor):
	}
	if job, err = o.job(ctx, job.ID); !job.Status.Over {
		run.count(&job.Status)
	}
	return &job.Status, err
}

// take logs what a request asks for, and returns the job that it is about.
func (o foreman) take(ctx context.Context, req *treejob.Request) (job treejob.Job, _ error) {
	peer := wire.PeerOf(ctx)
	asked := treejob.Job{Spec: req.Spec, By: event.ActorOf(peer), Project: peer.Identity.Project, Status: treejob.Status{ID: req.ID, Target: req.Target.Ino}}
	asked.Unheard, asked.Began = req.WillConfirm, o.host.config.Load().Epoch
	if req.Msgsize() > largestJob {
		return job, wire.Errorf(wire.Invalid, "a job's names and groups may take %d bytes", largestJob)
	} else if peer.Identity.SquashRoot {
		asked.User = asked.User.Squashed()
	}
	if !req.Follow && req.Path == "" && req.Source.Dir != 0 && req.Snapshot == 0 {
		var err error
		asked.Lineage, err = treejob.Lineage(ctx, req.Source.Dir, func(ctx context.Context, r *treejob.ArrivalsRequest) (*treejob.ArrivalsReply, error) {
			if int(r.Folder.Shard()) >= o.host.Router.Table().Shards() {
				return nil, syscall.ESTALE
			}
			return ask(ctx, o.host, treejob.Arrivals, r.Folder.Shard(), r)
		})
		if err != nil && wire.AsError(err).Code == wire.Posix { // The run fails, and says why.
			asked.Lineage = ^uint64(0)
		} else if err != nil {
			return job, err
		}
	}
	err := accountant(o).updateCommitted(ctx, func(t *namespace.Txn) (err error) {
		id := req.ID
		if !req.Follow {
			id, err = t.AddJob(&asked)
		}
		if err == nil && req.Withdraw {
			err = t.EditJob(id, func(job *treejob.Job) { job.Status.Withdrawn = job.Switch.Ino == 0 })
		}
		if err == nil && req.Confirm {
			err = t.NoteJobHeard(id)
		}
		if err == nil {
			job, err = t.Job(id)
		}
		return cmp.Or(err, wire.Admit(ctx, job.Project))
	})
	return job, err
}

func (o foreman) job(ctx context.Context, id uint64) (job treejob.Job, _ error) {
	err := accountant(o).updateCommitted(ctx, func(t *namespace.Txn) (err error) {
		job, err = t.Job(id)
		return err
	})
	return job, err
}

// resumeJobs starts those that have no runner here. The caller holds o.mu.
func (o foreman) resumeJobs() {
	if o.commits.Summary().Jobs == 0 || o.host.quiesced.Load() {
		o.treeJobs.aged = 0
		return
	}
	now := o.host.Clock.Now()
	o.treeJobs.aged = cmp.Or(o.treeJobs.aged, now)
	passed := now.Sub(o.treeJobs.aged).Truncate(namespace.AgeOutcomesEvery)
	o.treeJobs.aged = o.treeJobs.aged.Add(passed)
	o.spawnUnlessRunning(&o.treeJobs.starting, "resume clones and removals", func() error {
		return o.commits.Update(o.ctx, func(t *namespace.Txn) error {
			running, err := t.Jobs(o.host.Calendar, passed)
			for _, job := range running {
				o.start(job.ID)
			}
			return err
		})
	})
}

// start returns a job's run, which it begins unless there is one. The caller holds o.mu.
func (o foreman) start(id uint64) *jobRun {
	if run := o.treeJobs.runs[id]; run != nil {
		return run
	}
	ctx, stop := context.WithCancel(o.ctx)
	run := &jobRun{stop: stop, ended: make(chan struct{})}
	o.treeJobs.runs[id] = run
	o.spawn(func() {
		defer stop()
		o.logFailure("run a clone or a removal", o.run(ctx, id, run))
		o.mu.Lock()
		defer o.mu.Unlock()
		delete(o.treeJobs.runs, id)
		close(run.ended)
	})
	return run
}

// run logs a job's outcome. If it fails, the job is started again.
func (o foreman) run(ctx context.Context, id uint64, run *jobRun) error {
	job, err := o.job(ctx, id)
	if err != nil || job.Status.Over || o.host.RunJob == nil {
		return err
	}
	edit := func(ctx context.Context, edit func(*treejob.Job)) error {
		return accountant(o).updateCommitted(ctx, func(t *namespace.Txn) error { return t.EditJob(id, edit) })
	}
	failure := o.host.RunJob(ctx, &treejob.Run{
		Job:      job,
		Epoch:    o.epoch,
		Progress: func(progress func() (_, _ int64)) { run.progress.Store(&progress) },
		Salvaged: func() bool { return o.host.config.Load().SalvagedSince(job.Began) },
		Log: func(ctx context.Context, next treejob.Switch) (refusal error) {
			err := edit(ctx, func(job *treejob.Job) {
				if run.count(&job.Status); job.Status.Withdrawn && next.Ino != 0 {
					refusal = errWithdrawn
				} else {
					job.Switch = next
				}
			})
			if err != nil {
				run.stop()
			}
			return cmp.Or(err, refusal)
		},
	})
	if ctx.Err() != nil {
		return nil
	}
	return edit(ctx, func(job *treejob.Job) {
		run.count(&job.Status)
		if job.Status.Over = true; failure != nil {
			job.Status.Failure = failure.Error()
		}
	})
}
