package shard

import (
	"context"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/server/shard/commit"
)

// storedThrough returns a position up to which the bucket has every record of the shard and its bytes, so that no salvage undoes one.
func storedThrough(o *owner) ident.Pos { return o.log.LastCheckpoint().TrimThrough }

// storeImmutable answers fsop.Store. Each record that makes an inode immutable can cause at most one flush.
func storeImmutable(o *owner, ctx context.Context, req *fsop.InodeRequest) (*fsop.Grant, error) { //nolint:revive // handle gives the order
	var attr fsop.Attr
	err := o.commits.View(ctx, func(v commit.View) (err error) {
		attr, err = v.Attr(req.Ino)
		return err
	})
	stored := func() bool { return storedThrough(o) >= attr.ImmutableAt }
	if err == nil && !stored() {
		err = o.withFlushLock(ctx, func(f flusher, ctx context.Context) error {
			if stored() {
				return nil
			}
			return f.flushAll(ctx)
		})
	}
	return &fsop.Grant{Stored: storedThrough(o)}, err
}
