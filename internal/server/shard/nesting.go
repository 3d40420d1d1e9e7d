package shard

import (
	"context"
	"slices"
	"syscall"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/proto/project"
	"github.com/shoal-fs/shoal/internal/proto/project/survey"
)

// admitProject runs on the root's shard, and begins one adoption at a time, so that each check sees all earlier projects.
func (o accountant) admitProject(ctx context.Context, req *project.AdoptRequest) (*wire.Empty, error) {
	wire.WillWait(ctx)
	if err := o.host.admitting.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer o.host.admitting.Release(1)
	// The turn outlasts a caller that gives up, since its request could otherwise land after the next check.
	err := o.checkApart(o.ctx, req.Top)
	if err == nil {
		_, err = ask(o.ctx, o.host, project.BeginAdoption, req.Top.Shard(), req)
	}
	if o.ctx.Err() != nil {
		return nil, o.notOwnerError()
	}
	return &wire.Empty{}, err
}

// checkApart fails with EEXIST if another project lies above or below a folder.
func (o accountant) checkApart(ctx context.Context, top ident.Ino) error {
	namer := survey.Namer{Shards: o.host.shards()}
	totals, err := namer.Survey(ctx, 0)
	if err != nil {
		return err
	}
	aboveTop, err := namer.Ancestors(ctx, top)
	if err != nil {
		return err
	}
	for _, other := range totals.Existing() {
		aboveOther, err := namer.Ancestors(ctx, other.Project.Top())
		if err != nil {
			return err
		} else if slices.Contains(aboveOther, top) || slices.Contains(aboveTop, other.Project.Top()) {
			return syscall.EEXIST
		}
	}
	return nil
}
