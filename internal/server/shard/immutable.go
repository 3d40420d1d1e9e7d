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
	return storeThrough(ctx, o, req.Ino, func(a *fsop.Attr) ident.Pos { return a.ImmutableAt })
}

// storeChanges answers fsop.StoreChanges.
func storeChanges(o *owner, ctx context.Context, req *fsop.InodeRequest) (*fsop.Stored, error) { //nolint:revive // handle gives the order
	return storeThrough(ctx, o, req.Ino, func(a *fsop.Attr) ident.Pos { return a.Version })
}

// storeThrough returns once the bucket has a record that an inode names.
func storeThrough(ctx context.Context, o *owner, ino ident.Ino, recordOf func(*fsop.Attr) ident.Pos) (*fsop.Stored, error) {
	var attr fsop.Attr
	var salvagedAt ident.Pos
	err := o.commits.View(ctx, func(v commit.View) (err error) {
		attr, err = v.Attr(ino)
		salvagedAt = v.SalvagedAt
		return err
	})
	isStored := func() bool { return stored(o, salvagedAt).Through >= recordOf(&attr) }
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
