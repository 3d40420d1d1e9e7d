package shard

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/proto/lease"
	"github.com/shoal-fs/shoal/internal/server/namespace"
)

const (
	tidyEvery = time.Second

	// purgeEvery gathers orphans into batches.
	purgeEvery = 10 * time.Second

	// keepAnswersFor leaves room for a client's clock to run slow.
	keepAnswersFor = fsop.KeepRepliesFor + fsop.KeepRepliesFor/10
	// Answers are dropped only after so long in which clients could fetch them. The owner may have been deaf
	// for mostDeafness of that time.
	mostDeafness = time.Minute
	// fewMarks may be written for silent clients that may never have used the shard, however few answers that lets it drop.
	fewMarks = 16
)

// expiryLoop drops what clients have stopped using: unlinked inodes and answers. That may wait for the bucket, so it is
// done aside, and a long purge does not hold up the keeping of time.
func (o *owner) expiryLoop() {
	ticker := o.host.Clock.Grid().NewTicker(tidyEvery)
	defer ticker.Stop()
	previous := o.host.Clock.Now()
	purged, forgot := previous.Add(-purgeEvery), previous
	o.mu.Lock()
	o.liveness.ticked = previous
	o.mu.Unlock()
	var purging, settling, forgetting atomic.Bool
	var deaf time.Duration // It is how long the owner has not listened since forgot.
	for {
		select {
		case <-ticker.C:
			ticker.Next()
		case <-o.ctx.Done():
			return
		case <-o.log.Done():
			o.afterLogEnds()
			return
		}
		now := o.host.Clock.Now()
		o.mu.Lock()
		if o.resetLivenessAfterStall(); o.liveness.since > o.liveness.ticked {
			deaf += o.liveness.since.Sub(o.liveness.ticked)
		}
		if deaf > mostDeafness {
			forgot, deaf = now, 0
		}
		o.liveness.ticked = now
		o.history.note(now, o.commits.VisibleThrough())
		o.liveness.forget(now)
		o.liveness.open.forget(now, o.host.Grantor)
		accountant{o}.resumeWork()
		snapshotter{o}.dropMarksIfDue()
		foreman{o}.resumeJobs()
		if now.Sub(purged) >= purgeEvery {
			purged = now
			if o.liveness.untold = o.untold(); o.commits.Summary().Orphans > 0 {
				o.spawnUnlessRunning(&purging, "purge unlinked files", func() error {
					err := o.purge()
					noteTrouble(&o.tiering.purgeTrouble, o.host.Clock.Now(), err)
					return err
				})
			}
			if o.commits.Summary().Publications > 0 {
				o.spawnUnlessRunning(&settling, "drop publication notes", publisher{o}.dropStored)
			}
		}
		if now.Sub(forgot) > keepAnswersFor && o.host.Grantor.Informed() {
			forgot, deaf = now, 0
			through := o.history.olderThan(now, keepAnswersFor)
			o.spawnUnlessRunning(&forgetting, "drop old answers", func() error { return o.forgetAnswers(through) })
		}
		o.mu.Unlock()
	}
}

// spawnUnlessRunning starts a job, unless the last of its kind is still running. The caller holds o.mu.
func (o *owner) spawnUnlessRunning(running *atomic.Bool, what string, job func() error) {
	if !running.Swap(true) {
		o.spawn(func() {
			defer running.Store(false)
			o.logFailure(what, job())
		})
	}
}

// afterLogEnds ends an owner that has been fenced. One that stopped its log itself stays, to repeat its last reply.
func (o *owner) afterLogEnds() {
	if !o.life.hasStopped() {
		o.cancel(errFenced)
	}
}

// toSpare returns the silent clients that need marks before answers are dropped, and whether dropping them is worth that.
// After a takeover any may need one, and it costs less to keep the answers until those are as many.
func toSpare(o *owner, through ident.Pos, senders lease.Senders) (clients []ident.Client, worthIt bool, _ error) {
	clients, count := senders.Known, 0
	for cursor, more := "", true; more; more = cursor != "" {
		var old namespace.OldAnswers
		from := cursor
		err := o.commits.Update(o.ctx, func(t *namespace.Txn) (err error) {
			old, cursor, err = t.FindOldAnswers(from, through, senders.Silent)
			return err
		})
		if err != nil {
			return nil, false, err
		}
		clients, count = append(clients, old.Silent...), count+old.Count
	}
	unknown, few := senders.Unknown(max(count, fewMarks))
	clients = append(clients, unknown...)
	slices.Sort(clients)
	return slices.Compact(clients), few && count > 0, nil
}

// forgetAnswers drops the answers that are older than keepAnswersFor, except those of silent clients.
func (o *owner) forgetAnswers(through ident.Pos) error {
	senders := o.leases.Senders()
	unmarked, worthIt, err := toSpare(o, through, senders)
	if err != nil || !worthIt {
		return err
	}
	var rest []ident.Client
	for ; len(unmarked) > 0; unmarked = rest {
		err := o.commits.Update(o.ctx, func(t *namespace.Txn) (err error) {
			rest, err = t.SpareAnswers(unmarked)
			return err
		})
		if err != nil {
			return err
		}
	}
	for cursor, next := "", ""; ; cursor = next {
		err := o.commits.Update(o.ctx, func(t *namespace.Txn) (err error) {
			next, err = t.ForgetAnswers(cursor, through, senders.Silent)
			return err
		})
		if err != nil || next == "" {
			return err
		}
	}
}
