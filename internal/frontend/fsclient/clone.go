package fsclient

import (
	"context"
	"errors"
	"syscall"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// cloneTries is how often the clone of a file is begun, if its shard does not keep the version for long enough.
const cloneTries = 8

// Clone makes a regular file that shares the bytes of one version of another. The name appears only once the file is whole.
// It fails with EBUSY if each version is gone before it has been cloned.
func (c *Client) Clone(ctx context.Context, user fsop.User, op fsop.Clone) (fsop.Attr, error) {
	made, _, err := c.CloneVersion(ctx, user, op)
	return made, err
}

// CloneVersion is Clone, and also returns the DataVersion of the source that it has cloned.
func (c *Client) CloneVersion(ctx context.Context, user fsop.User, op fsop.Clone) (fsop.Attr, ident.Pos, error) {
	for range cloneTries {
		result, err := c.cloneBatch(ctx, user, op, 0)
		if err != nil || result.Attr.Nlink > 0 {
			return result.Attr, result.Token, err
		}
		made, err := c.finishClone(ctx, user, op, result)
		if err != nil && result.Attr.Project != 0 {
			c.refund(result.Attr.Ino)
		}
		if !errors.Is(err, syscall.EBUSY) {
			return made, result.Token, err
		}
	}
	return fsop.Attr{}, 0, syscall.EBUSY
}

// cloneBatch makes one Clone. In the background a change needs a turn, and there may be only one. So one that must wait for the
// bucket is sent again without a turn, and a tree's files share their flushes.
func (c *Client) cloneBatch(ctx context.Context, user fsop.User, op fsop.Clone, began ident.Pos) (fsop.Result, error) {
	if c.Bulk(0).GivesWay() {
		prompt := op
		prompt.Promptly = true
		if result, err := c.change(ctx, &fsop.Change{User: user, Clone: &prompt, Began: began}, nil); !errors.Is(err, fsop.AwaitsFlush) {
			return result, err
		}
		ctx = withoutTurn(ctx)
	}
	return c.change(ctx, &fsop.Change{User: user, Clone: &op, Began: began}, nil)
}

// finishClone fills and names a clone that was begun without a name.
func (c *Client) finishClone(ctx context.Context, user fsop.User, op fsop.Clone, result fsop.Result) (_ fsop.Attr, err error) {
	defer c.Open(result.Attr.Ino).Close() // That keeps it from being purged.
	began := result.Attr.Version
	for op.Into, op.Version = result.Attr.Ino, result.Token; result.Attr.Size < result.Offset; {
		if result, err = c.cloneBatch(ctx, user, op, began); err != nil {
			return fsop.Attr{}, err
		}
	}
	return c.Link(ctx, user, fsop.Link{Dir: op.Dir, Name: op.Name, Ino: op.Into})
}
