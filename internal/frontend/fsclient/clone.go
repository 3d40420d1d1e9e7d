package fsclient

import (
	"context"
	"errors"
	"syscall"

	"github.com/shoal-fs/shoal/internal/base/level"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// Clone makes a regular file that shares the bytes of one version of another. The name appears only once the file is whole.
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
		if result, err = c.change(ctx, &fsop.Change{User: user, Clone: &op, Began: began}, nil); errors.Is(err, syscall.EBUSY) {
			op.Into, op.Version = 0, 0
			return c.Clone(ctx, user, op)
		} else if err != nil {
			return fsop.Attr{}, err
		}
	}
	return c.Link(ctx, user, fsop.Link{Dir: op.Dir, Name: op.Name, Ino: op.Into})
}
