package admin

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/server/auditlog"
	"github.com/shoal-fs/shoal/internal/server/control"
)

// ShipEvents has the nodes store the audit log's latest events. An error says why some of those may not be in the bucket yet.
func (c *Cluster) ShipEvents(ctx context.Context) error {
	s, err := c.look(ctx)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	failures := make([]error, len(s.Nodes))
	var calls sync.WaitGroup
	for i, n := range s.Nodes {
		if s.nodes[i].Answered {
			calls.Go(func() { _, failures[i] = control.Reach(ctx, auditlog.Ship, c.Client, n.Addr, &wire.Empty{}) })
		}
	}
	if calls.Wait(); s.uncountedShards() > 0 {
		return fmt.Errorf("%d shards are not served", s.uncountedShards())
	}
	return errors.Join(failures...)
}
