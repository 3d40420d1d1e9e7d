package fsclient

import (
	"context"
	"syscall"

	"github.com/shoal-fs/shoal/internal/base/level"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// Clone makes a regular file that shares the bytes of one version of another. The name appears only once the file is whole.
// It fails with EBUSY if the source is live and keeps changing.
func (c *Client) Clone(ctx context.Context, user fsop.User, op fsop.Clone) (fsop.Attr, error) {
	if !level.Snapshots.Open(c.Level()) {
		return fsop.Attr{}, syscall.EOPNOTSUPP
	}
	result, err := c.change(ctx, &fsop.Change{User: user, Clone: &op}, nil)
	if err != nil || result.Attr.Nlink > 0 {
		return result.Attr, err
	}
	defer c.Open(result.Attr.Ino).Close() // That keeps it from being purged.
	began := result.Attr.Version
	for op.Into, op.Version = result.Attr.Ino, result.Token; result.Attr.Size < result.Offset; {
		if result, err = c.change(ctx, &fsop.Change{User: user, Clone: &op, Began: began}, nil); err != nil {
			return fsop.Attr{}, err
		}
	}
	return c.Link(ctx, user, fsop.Link{Dir: op.Dir, Name: op.Name, Ino: op.Into})
}
