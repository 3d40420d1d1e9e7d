package node

import (
	"context"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/proto/config"
	"github.com/shoal-fs/shoal/internal/server/control"
)

// refuseOlderNodes fails if an earlier release still runs the cluster. It must come before the journal folder is opened, since that
// release can then no longer use the folder.
func (n *Node) refuseOlderNodes(ctx context.Context, o Options, c *config.Config) error {
	if c.LivesSince != 0 {
		return nil
	}
	client := wire.NewClient(wire.ClientOptions{Network: o.Network, Credential: o.Credential, Clock: o.Clock})
	defer client.Close()
	ctx, cancel := context.WithTimeout(ctx, glanceTimeout)
	defer cancel()
	calls, ctx := errgroup.WithContext(ctx)
	for _, other := range c.Nodes {
		if other.Addr == "" || other.Addr == n.addr {
			continue
		}
		calls.Go(func() error {
			if _, _, err := control.Identify.Call(ctx, client, other.Addr, &wire.Empty{}); wire.OtherVersion(err) {
				return fmt.Errorf("node %s runs an incompatible release, so stop the cluster first: %w", other.Name, err)
			}
			return nil
		})
	}
	return calls.Wait()
}
