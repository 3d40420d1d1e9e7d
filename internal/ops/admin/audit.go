package admin

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/server/auditlog"
	"github.com/shoal-fs/shoal/internal/server/control"
)

// chaseFor bounds the chase of shards that keep moving, as they do in a resize.
const chaseFor, chaseEvery = 10 * time.Second, 100 * time.Millisecond

// ShipEvents has the nodes store the audit log's latest events. An error says why some of those may not be in the bucket yet.
func (c *Cluster) ShipEvents(ctx context.Context) error {
	s, err := c.look(ctx)
	if err != nil {
		return err
	}
	shipped := s
	err = c.shipOnce(ctx, shipped)
	// A shard takes its events along, perhaps to a node that has answered already.
	for giveUp := time.Now().Add(chaseFor); err == nil; {
		switch s, err = c.look(ctx); {
		case err != nil || !s.movedSince(shipped):
			return err
		case time.Now().After(giveUp):
			err = errors.New("shards are moving between nodes")
		case s.movedSince(s) || s.uncountedShards() > 0: // The move is still under way.
			err = clock.Sleep(ctx, chaseEvery)
		default:
			shipped, err = s, c.shipOnce(ctx, s)
		}
	}
	return err
}

// movedSince reports whether some shard has a newer segment than the one that served it in an earlier sight.
func (s *sight) movedSince(earlier *sight) bool {
	for i := range earlier.nodes {
		if !earlier.nodes[i].Answered {
			continue
		}
		for _, status := range earlier.nodes[i].Reply.Report.Shards {
			if newest := s.Shards[status.Shard].Newest(); status.Serving && newest != nil && newest.Epoch > status.Epoch {
				return true
			}
		}
	}
	return false
}

func (c *Cluster) shipOnce(ctx context.Context, s *sight) error {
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
