package shard

import (
	"cmp"
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/proto/project"
	"github.com/shoal-fs/shoal/internal/proto/project/survey"
)

const (
	// A survey serves all who ask for so long.
	surveyLasts = time.Second
	// The projects' paths are looked up again after so long.
	pathsLast = time.Minute
)

// treeTotals is the usage of all shards, which the owner of the root gathers for `df` and for the metrics. It asks the other
// nodes only while somebody asks it.
type treeTotals struct {
	host    *Host
	flights singleflight.Group
	latest  atomic.Pointer[reading]
}

type reading struct {
	*project.Totals
	began, named clock.Instant
}

// get returns recent totals. If ctx ends first, it returns the last that there were, which may be nil.
func (t *treeTotals) get(ctx context.Context) *reading {
	if last := t.latest.Load(); last == nil || t.host.Clock.Now().Sub(last.began) > surveyLasts {
		select {
		case <-t.flights.DoChan("", func() (any, error) { return nil, t.refresh() }):
		case <-ctx.Done():
		}
	}
	return t.latest.Load()
}

func (t *treeTotals) refresh() (err error) {
	h, last := t.host, t.latest.Load()
	namer := survey.Namer{Shards: h.shards()}
	next := &reading{began: h.Clock.Now(), named: h.Clock.Now()}
	if next.Totals, err = namer.Survey(h.ctx, 0); err != nil {
		return err
	}
	if last == nil || next.began.Sub(last.named) > pathsLast {
		last = next
	}
	next.Accounts, next.named = next.Existing(), last.named
	for i := range next.Accounts {
		a := &next.Accounts[i]
		if a.Path = last.Of(a.Project).Path; a.Path == "" {
			if a.Path, err = namer.Path(h.ctx, a.Project.Top()); err != nil {
				return err
			}
		}
	}
	t.latest.Store(next)
	return nil
}

func (h *Host) shards() survey.Shards { return survey.Shards{Router: h.Router, Client: h.Peers} }

// Totals returns the usage of the tree and of its projects, with their paths. It returns nil unless the node owns the root.
func (h *Host) Totals(ctx context.Context) *project.Totals {
	if o := h.serving[ident.Root.Shard()].Load(); o != nil && !o.life.hasStopped() {
		if found := h.totals.get(ctx); found != nil {
			return found.Totals
		}
	}
	return nil
}

// space tells a client what statfs shows.
func (h *Host) space(ctx context.Context, from creds.Identity, req *project.SpaceRequest, _ []byte) (*project.SpaceReply, [][]byte, error) {
	if _, err := h.owner(ctx, ident.Root.Shard()); err != nil {
		return nil, nil, err
	}
	totals := h.Totals(ctx)
	if totals == nil {
		return nil, nil, wire.Errorf(wire.Failed, "the shards' usage cannot be added up")
	}
	reply := &project.SpaceReply{Limit: project.NoLimit}
	if id := cmp.Or(from.Project, ident.Project(req.Top)); id == 0 {
		reply.Used = totals.Tree
	} else if account := totals.Of(id); account.Exists {
		reply.Used, reply.Limit = account.Used, account.Limit
	}
	return reply, nil, nil
}
