package shard

import (
	"context"
	"errors"
	"syscall"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/proto/audit"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/server/namespace"
	"github.com/shoal-fs/shoal/internal/server/shard/commit"
)

func (h *Host) serveRepairs() {
	handle(h, audit.Repair, (*audit.RepairRequest).Shard, (*owner).repair)
	handle(h, audit.Sight, func(r *fsop.InodeRequest) ident.Shard { return r.Ino.Shard() }, (*owner).sight)
	handle(h, audit.LostAndFound, func(*wire.Empty) ident.Shard { return ident.Root.Shard() }, (*owner).makeLostAndFound)
	handle(h, audit.LastSalvage, func(r *audit.ShardRequest) ident.Shard { return r.Shard }, (*owner).lastSalvage)
}

func (o *owner) lastSalvage(ctx context.Context, _ *audit.ShardRequest) (*audit.Salvage, error) {
	last := new(audit.Salvage)
	return last, o.commits.View(ctx, func(commit.View) error {
		last.Epoch = o.commits.Summary().Salvaged
		return nil
	})
}

// sight returns what fsck needs to know of one inode.
func (o *owner) sight(ctx context.Context, req *fsop.InodeRequest) (*audit.Sighting, error) {
	seen := new(audit.Sighting)
	return seen, o.commits.View(ctx, func(v commit.View) (err error) {
		*seen, err = v.Sight(req.Ino)
		return err
	})
}

// repair makes a repair that fsck has asked for, unless what it saw has changed since.
func (o *owner) repair(ctx context.Context, req *audit.RepairRequest) (*audit.RepairReply, error) {
	if req.Mark != nil && o.host.config.Load().Unrepaired == 0 {
		return &audit.RepairReply{Outdated: true}, nil
	}
	err := o.commits.Update(ctx, func(t *namespace.Txn) error { return t.Repair(req) })
	if errors.Is(err, namespace.ErrRaced) || errors.Is(err, syscall.ESTALE) {
		return &audit.RepairReply{Outdated: true}, nil
	}
	return &audit.RepairReply{}, err
}

// makeLostAndFound adds a new folder to the root, for inodes that have lost their names.
func (o *owner) makeLostAndFound(ctx context.Context, _ *wire.Empty) (*audit.Name, error) {
	made := &audit.Name{}
	return made, o.commits.Update(ctx, func(t *namespace.Txn) (err error) {
		*made, err = t.MakeLostAndFound()
		return err
	})
}
