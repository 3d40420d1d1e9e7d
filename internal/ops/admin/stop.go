package admin

import (
	"context"
	"fmt"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/config"
	"github.com/shoal-fs/shoal/internal/server/planner"
)

// Stop stops the whole cluster cleanly, and returns once the bucket alone holds the file system. The nodes then
// exit, and none joins until Resume. If ctx ends the stop goes on, until Resume. progress may be nil.
func (c *Cluster) Stop(ctx context.Context, progress func(Progress)) error {
	now, show := reporter(progress)
	asked := false
	return c.watch(ctx, show, func(s *sight) (bool, error) {
		if !asked { // even if it seems to be stopped, since only the bucket can confirm that
			err := c.ask(ctx, &planner.Request{Stop: true})
			asked = err == nil
			return false, err
		}
		if !s.Held {
			return true, fmt.Errorf("the stop was given up: the cluster is %v", s.Run)
		}
		now.Step, now.DirtyBytes = s.Run.String(), s.dirtyBytes()
		if s.Run == config.Stopped {
			show("")
			return true, nil
		}
		show(s.obstacle())
		return false, nil
	})
}

// Expect must succeed before a program starts the nodes' machines. It lets parked names join again.
func (c *Cluster) Expect(ctx context.Context, names ...ident.NodeName) error {
	return c.ask(ctx, &planner.Request{Expect: names})
}

// Resume gives up a stop that has not finished. After one that has, it lets nodes join again.
func (c *Cluster) Resume(ctx context.Context) error { return c.ask(ctx, resumption()) }

func resumption() *planner.Request {
	return &planner.Request{Resume: true, Life: ident.Mint[ident.CacheID](ident.NewRandom())}
}
