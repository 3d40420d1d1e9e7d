package shard

import (
	"context"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/server/shard/commit"
)

// stored returns what no salvage can undo, since the bucket has those records and their bytes.
func stored(o *owner, salvagedAt ident.Pos) fsop.Stored {
	return fsop.Stored{From: salvagedAt, Through: o.log.LastCheckpoint().TrimThrough}
}

// storeImmutable answers fsop.Store. Each record that makes an inode immutable can cause at most one flush.
func storeImmutable(o *owner, ctx context.Context, req *fsop.InodeRequest) (*fsop.Stored, error) { //nolint:revive // handle gives the order
	var attr fsop.Attr
	var salvagedAt ident.Pos
	err := o.commits.View(ctx, func(v commit.View) (err error) {
		attr, err = v.Attr(req.Ino)
		salvagedAt = v.SalvagedAt
		return err
	})
	isStored := func() bool { return stored(o, salvagedAt).Through >= attr.ImmutableAt }
	if err == nil && !isStored() {
		err = o.withFlushLock(ctx, func(f flusher, ctx context.Context) error {
			if isStored() {
				return nil
			}
			return f.flushAll(ctx)
		})
	}
	return new(stored(o, salvagedAt)), err
}
