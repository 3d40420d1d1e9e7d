package fsclient

import (
	"context"
	"syscall"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// Nodes returns the addresses of the cluster's steady nodes, as they are last known.
func (c *Client) Nodes() (addrs []string) {
	for _, node := range c.router.Table().Nodes {
		if !node.Spot {
			addrs = append(addrs, node.Addr)
		}
	}
	return addrs
}

// MayExist reports whether a number is of a kind that this file system gives its inodes.
func (c *Client) MayExist(ctx context.Context, ino ident.Ino) (bool, error) {
	err := c.errno(ctx, c.router.Ready(ctx))
	return ino >= ident.Root && int(ino.Shard()) < c.router.Table().Shards(), err
}

// ConfirmRoot asks the cluster about the credential's root, whatever leases there are. It fails with EACCES if the credential is
// refused, and with ENOENT or ESTALE if the root has been removed.
func (c *Client) ConfirmRoot(ctx context.Context) error {
	root, _, err := c.fetchInode(ctx, fsop.InodeRequest{Ino: c.facts.Root, Walks: true})
	if err == nil && root.Nlink == 0 {
		return syscall.ENOENT
	}
	return err
}

// Refusal is as in route.Router.
func (c *Client) Refusal(ctx context.Context) error { return c.router.Refusal(ctx) }
