package shard

import (
	"context"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/proto/audit"
	"github.com/shoal-fs/shoal/internal/server/namespace"
	"github.com/shoal-fs/shoal/internal/server/shard/commit"
	"github.com/shoal-fs/shoal/internal/server/tier"
)

// serveDiffs answers the calls by which an operator compares two snapshots.
func (h *Host) serveDiffs() {
	handleDiff(h, audit.DiffInodes, namespace.Diff.Inodes)
	handleDiff(h, audit.DiffNames, namespace.Diff.Names)
	handleDiff(h, audit.PastNames, namespace.Diff.FindNames)
}

func handleDiff(h *Host, method wire.Method[audit.DiffRequest, audit.DiffReply], page func(namespace.Diff, *audit.DiffRequest) (*audit.DiffReply, error)) {
	handle(h, method, func(r *audit.DiffRequest) ident.Shard { return r.Shard },
		func(o *owner, ctx context.Context, req *audit.DiffRequest) (reply *audit.DiffReply, _ error) {
			err := o.commits.View(ctx, func(v commit.View) (err error) {
				var diff namespace.Diff
				if diff.Old, err = (snapshotter{o}).rowsOf(v, req.Old); err != nil {
					return err
				}
				if diff.New, err = (snapshotter{o}).rowsOf(v, req.New); err == nil {
					reply, err = page(diff, req)
				}
				return err
			})
			return reply, err
		})
}

// holdings finds the bytes that only snapshots need.
func (o auditee) holdings(ctx context.Context) (reply *audit.HoldingsReply, _ error) {
	var holdsAny bool // Most shards need only this look at cached metadata, where a walk reads whole runs from the bucket.
	err := o.commits.View(ctx, func(v commit.View) (err error) {
		holdsAny, err = v.HasPastChunks()
		return err
	})
	if err != nil || !holdsAny {
		return &audit.HoldingsReply{}, err
	}
	err = o.withSnapshot(ctx, func(ctx context.Context, state *tier.Snapshot) (err error) {
		reply, err = namespace.Holdings(func(from, to string, fn func(string, []byte)) error {
			_, err := state.Walk(ctx, from, to, fn)
			return err
		}, o.memoryFor(state))
		return err
	})
	return reply, err
}
