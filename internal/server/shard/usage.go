package shard

import (
	"cmp"
	"context"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/level"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/proto/project"
	"github.com/shoal-fs/shoal/internal/server/namespace"
	"github.com/shoal-fs/shoal/internal/server/shard/commit"
)

// walksAtOnce bounds the shards of a node that count or tag inodes at one time, since each may keep the bucket busy.
const walksAtOnce = 16

// accountant is an owner in its work for usage and projects.
type accountant struct{ *owner }

// accounting is an accountant's state. The owner's mu guards it.
type accounting struct {
	counting  atomic.Bool
	settling  atomic.Bool
	tagging   bool
	watched   map[ident.Project]bool // It has the proposals that are checked here, and the adoptions whose end is awaited.
	quotas    map[ident.Project]*quota
	relisting relisting
}

func (h *Host) serveProjects() {
	h.walks, h.admitting, h.totals.host = semaphore.NewWeighted(walksAtOnce), semaphore.NewWeighted(1), h
	h.projectTerms.host = h
	project.Sum.Handle(h.Server, h.sumUsage)
	handleAs(h, project.Adopt, func(*project.AdoptRequest) ident.Shard { return ident.Root.Shard() }, accountant.admitProject)
	handleAs(h, project.BeginAdoption, func(r *project.AdoptRequest) ident.Shard { return r.Top.Shard() }, accountant.adopt)
	handleAs(h, project.Tag, func(r *project.TagRequest) ident.Shard { return r.Shard }, accountant.tag)
	handleAs(h, project.TagNames, func(r *project.MetNames) ident.Shard { return r.Shard }, accountant.tagNames)
	handleAs(h, project.SetQuota, func(r *project.Quota) ident.Shard { return r.Project.Top().Shard() }, accountant.setQuota)
	handleAs(h, project.DrawOnBank, func(r *project.Draw) ident.Shard { return r.Project.Top().Shard() }, accountant.answerDraw)
	handleAs(h, project.RecallAllowance, func(r *project.Recall) ident.Shard { return r.Shard }, accountant.yield)
	handleAs(h, project.Of, func(m *project.Member) ident.Shard { return m.Ino.Shard() }, accountant.projectOf)
	h.serveRelisting()
	project.Space.Handle(h.Server, h.space)
	h.Server.Confine((&members{host: h}).isIn)
}

func handleAs[Req, Resp any](h *Host, method wire.Method[Req, Resp], shardOf func(*Req) ident.Shard,
	answer func(accountant, context.Context, *Req) (*Resp, error),
) {
	handle(h, method, shardOf, func(o *owner, ctx context.Context, req *Req) (*Resp, error) { return answer(accountant{o}, ctx, req) })
}

// resumeWork starts any counting or tagging that the state calls for. The caller holds o.mu.
func (o accountant) resumeWork() {
	if o.host.quiesced.Load() {
		return
	}
	if _, counted := o.usage(); !counted {
		o.spawnUnlessRunning(&o.accounting.counting, "count the shard's usage", o.count)
	}
	if o.commits.Summary().Claims > 0 {
		o.spawnUnlessRunning(&o.accounting.settling, "pass on the files of a removed project", o.settleClaims)
	}
	o.askForRelisting()
	if !o.accounting.tagging && o.hasTagging() {
		o.accounting.tagging = true
		o.spawn(o.tagQueued)
	}
}

// usage returns the shard's part in the tree's, and whether that is all of it. The caller holds o.mu.
func (o accountant) usage() (_ project.Usage, counted bool) {
	summary := o.commits.Summary()
	return summary.Used, summary.Counted() || o.commits.Last() == 0
}

func (o accountant) count() error {
	for done := false; !done && !o.host.quiesced.Load(); {
		err := o.inTurn(func() error {
			return o.commits.Update(o.ctx, func(t *namespace.Txn) error {
				err := t.Count()
				done = t.Summary.Counted() || !level.Projects.Open(t.Level())
				return err
			})
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func (o accountant) inTurn(walk func() error) error {
	if err := o.host.walks.Acquire(o.ctx, 1); err != nil {
		return err
	}
	defer o.host.walks.Release(1)
	return walk()
}

// updateCommitted is an Update that also waits for the records beneath. Accounts are not hidden while a record is pending,
// so nothing that is read from them may be told before then.
func (o accountant) updateCommitted(ctx context.Context, build func(*namespace.Txn) error) error {
	var last ident.Pos
	err := o.commits.Update(ctx, func(t *namespace.Txn) error {
		last = o.commits.Last()
		return build(t)
	})
	return cmp.Or(o.awaitCommit(ctx, last), err)
}

func (o accountant) awaitCommit(ctx context.Context, pos ident.Pos) error {
	if o.log.Wait(ctx, pos) != nil {
		return cmp.Or(context.Cause(ctx), o.notOwnerError())
	}
	return nil
}

// totals returns the shard's usage.
func (o accountant) totals(ctx context.Context, only ident.Project) (*project.Totals, error) {
	totals := new(project.Totals)
	var last ident.Pos
	err := o.commits.View(ctx, func(commit.View) (err error) {
		used, counted := o.usage()
		if *totals, last = (project.Totals{Tree: used}), o.commits.Last(); !counted {
			totals.Uncounted = 1
		}
		if o.commits.Summary().HasAccounts {
			totals.Accounts, err = namespace.View{Map: o.commits.Store()}.Accounts(o.id, only)
		}
		for id := range o.accounting.watched { // A proposal has no account yet.
			if only == 0 && !totals.Of(id).Exists {
				totals.Add(&project.Totals{Accounts: []project.Account{{Project: id, Adopting: true}}})
			}
		}
		return err
	})
	return totals, cmp.Or(err, o.awaitCommit(ctx, last))
}

// sumUsage answers for those of the shards that are served here, and fails if there is none.
func (h *Host) sumUsage(ctx context.Context, _ creds.Identity, req *project.SumRequest, _ []byte) (_ *project.SumReply, _ [][]byte, failure error) {
	var mu sync.Mutex // It guards reply and failure.
	var reads sync.WaitGroup
	reply := new(project.SumReply)
	for _, shard := range req.Shards {
		reads.Go(func() {
			var totals *project.Totals
			o, err := h.owner(ctx, shard)
			if err == nil {
				totals, err = accountant{o}.totals(ctx, req.Only)
			}
			mu.Lock()
			defer mu.Unlock()
			if failure = err; err == nil {
				reply.Shards = append(reply.Shards, shard)
				reply.Add(totals)
			}
		})
	}
	if reads.Wait(); len(reply.Shards) > 0 {
		return reply, nil, nil
	}
	return reply, nil, failure
}
