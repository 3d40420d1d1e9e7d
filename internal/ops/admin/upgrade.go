package admin

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/shoal-fs/shoal/internal/base/level"
	"github.com/shoal-fs/shoal/internal/proto/config"
	"github.com/shoal-fs/shoal/internal/server/planner"
)

// Finalize raises the cluster to this release's level, for good, and returns once every shard has entered it. If no node
// runs, the shards do so when they are next served. It names the nodes that are in its way. progress may be nil.
func (c *Cluster) Finalize(ctx context.Context, progress func(Progress)) error {
	return c.finalize(ctx, &planner.Finalizing{}, progress)
}

// FinalizeAt has the planner finalize at a time, unless an old node joins before then. The zero time calls that off.
func (c *Cluster) FinalizeAt(ctx context.Context, at time.Time, progress func(Progress)) error {
	request := &planner.Finalizing{Later: true}
	if !at.IsZero() {
		request.At = at.Unix()
	}
	return c.finalize(ctx, request, progress)
}

func (c *Cluster) finalize(ctx context.Context, request *planner.Finalizing, progress func(Progress)) error {
	now, show := reporter(progress)
	isLatest := false
	return c.watch(ctx, show, func(s *sight) (bool, error) {
		switch {
		case request.Later && (s.Level >= level.Current || s.FinalizeAt == request.At):
			return true, nil
		case s.Level < level.Current:
			// An old node would finalize to its own level, so the refusal is made here. It needs the latest epoch, which a
			// request for nothing brings: `node lost` may just have written the bucket past the nodes.
			if _, refusal := request.Apply(s.Draft()); refusal != nil && !isLatest {
				isLatest = true
				return false, c.ask(ctx, &planner.Request{})
			} else if refusal != nil {
				return true, refusal
			}
			return false, c.ask(ctx, &planner.Request{Finalize: request})
		case !s.EnteringLevel() || s.blind != nil || s.Run == config.Stopped:
			return true, nil
		}
		now.Step = fmt.Sprintf("%d of %d shards have entered level %v", s.shardsEntered(), len(s.Shards), s.Level)
		show(s.obstacle())
		return false, nil
	})
}

func (s *sight) shardsEntered() (count int) {
	for i := range s.nodes {
		count += len(slices.DeleteFunc(slices.Clone(s.nodes[i].Reply.Report.Shards), func(status planner.ShardStatus) bool {
			return !status.Serving || status.Entered < s.Level
		}))
	}
	return count
}
