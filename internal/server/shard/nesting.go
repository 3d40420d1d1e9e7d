package shard

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/proto/project"
	"github.com/shoal-fs/shoal/internal/proto/project/survey"
	"github.com/shoal-fs/shoal/internal/server/namespace"
)

// Projects never nest. A folder is proposed before it becomes a project, and from then on no folder can move into it. Only
// then does its owner look for other projects and proposals above and below it. Of two that race, one sees the other.

// longestProposal bounds how long moves wait for a check that needs a shard which is not served.
const longestProposal = 3 * time.Second

// admitProject runs on the root's shard, and begins one adoption at a time, so that two which race do not both fail.
func (o accountant) admitProject(ctx context.Context, req *project.AdoptRequest) (*wire.Empty, error) {
	wire.WillWait(ctx)
	if err := o.host.admitting.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer o.host.admitting.Release(1)
	return ask(ctx, o.host, project.BeginAdoption, req.Top.Shard(), req)
}

func (o accountant) adopt(ctx context.Context, req *project.AdoptRequest) (*wire.Empty, error) {
	wire.WillWait(ctx)
	if err := o.checkApart(ctx, req.Top); err != nil { // This one waits for shards and for the bucket while no move has to.
		return nil, err
	}
	id := ident.Project(req.Top)
	o.mu.Lock()
	taken := o.accounting.watched[id]
	o.accounting.watched[id] = true
	o.mu.Unlock()
	if taken {
		return nil, wire.Errorf(wire.Busy, "an adoption of the folder is under way")
	}
	defer func() { // A watch then ends the proposal, unless it has become an adoption. So does the next owner's.
		o.mu.Lock()
		defer o.mu.Unlock()
		delete(o.accounting.watched, id)
		o.resumeWork()
	}()
	if err := o.updateCommitted(ctx, func(t *namespace.Txn) error { return t.Propose(req.Top) }); err != nil {
		return nil, err
	}
	brief, cancel := context.WithTimeoutCause(ctx, longestProposal, wire.Errorf(wire.Busy, "a shard is not served"))
	defer cancel()
	err := snapshotter(o).settle(brief)
	if err == nil {
		err = o.checkApart(brief, req.Top)
	}
	if err != nil {
		return nil, cmp.Or(context.Cause(brief), err)
	}
	return &wire.Empty{}, o.commits.Update(ctx, func(t *namespace.Txn) error { return t.Adopt(req.Top) })
}

// checkApart fails with EEXIST if another project, or a proposed one, lies above or below a folder.
func (o accountant) checkApart(ctx context.Context, top ident.Ino) error {
	totals, err := o.host.shards().Survey(ctx, 0)
	if err != nil {
		return err
	}
	aboveTop, err := o.ancestors(ctx, top)
	if err != nil {
		return err
	}
	checks, ctx := errgroup.WithContext(ctx)
	checks.SetLimit(survey.CallsAtOnce)
	for _, other := range totals.Accounts {
		if !other.Exists && !other.Adopting {
			continue
		}
		checks.Go(func() error {
			aboveOther, err := o.ancestors(ctx, other.Project.Top())
			if slices.Contains(aboveOther, top) || slices.Contains(aboveTop, other.Project.Top()) {
				return syscall.EEXIST
			}
			return err
		})
	}
	return checks.Wait()
}

// ancestors returns the folders above one. It confirms them from the root down, since a folder may leave a proposed one
// during the climb. Whatever is seen in a folder that is outside stays outside.
func (o accountant) ancestors(ctx context.Context, dir ident.Ino) ([]ident.Ino, error) {
	for {
		path := []ident.Ino{dir}
		for {
			parent, err := o.parentOf(ctx, path[len(path)-1])
			if err != nil {
				return nil, err
			} else if slices.Contains(path, parent) {
				break
			}
			path = append(path, parent)
		}
		stayed := true
		for i := len(path) - 2; i >= 0 && stayed; i-- {
			parent, err := o.parentOf(ctx, path[i])
			if stayed = parent == path[i+1]; err != nil {
				return nil, err
			}
		}
		if stayed {
			return path[1:], nil
		}
	}
}

// parentOf takes a folder that is gone for one in the root.
func (o accountant) parentOf(ctx context.Context, dir ident.Ino) (ident.Ino, error) {
	fact, err := ask(ctx, o.host, tellMethod, dir.Shard(), &namespace.Question{Ino: dir})
	if errors.Is(err, syscall.ESTALE) {
		return ident.Root, nil
	} else if err != nil {
		return 0, err
	}
	return cmp.Or(fact.Attr.Parent, ident.Root), nil
}
