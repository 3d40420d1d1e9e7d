package fsclient

import (
	"context"

	"github.com/shoal-fs/shoal/internal/base/ident"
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

// Refusal is as in route.Router.
func (c *Client) Refusal(ctx context.Context) error { return c.router.Refusal(ctx) }
