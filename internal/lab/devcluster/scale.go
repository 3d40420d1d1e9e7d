package devcluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/level"
	"github.com/shoal-fs/shoal/internal/lab/devcluster/tether"
	"github.com/shoal-fs/shoal/internal/ops/admin"
	"github.com/shoal-fs/shoal/internal/proto/config"
)

const scaleEvery = 200 * time.Millisecond

// Scale returns when the nodes numbered below count serve, balanced, and all others have drained and exited. It puts
// a new node in the place of a destroyed or drained one, but waits for a killed, paused or cut one to be brought back.
func (c *Cluster) Scale(ctx context.Context, count int) error {
	if err := c.want(ctx, count, count); err != nil {
		return err
	}
	return c.converge(ctx, count)
}

// ScaleWithSpot is Scale, but those of the added nodes whose numbers are at least firstSpot are spot nodes.
func (c *Cluster) ScaleWithSpot(ctx context.Context, count, firstSpot int) error {
	if err := c.want(ctx, count, firstSpot); err != nil {
		return err
	}
	return c.converge(ctx, count)
}

// ScaleAroundFaults is Scale, but does not wait for the nodes that are kept out of service for a fault.
func (c *Cluster) ScaleAroundFaults(ctx context.Context, count int) error {
	if err := c.want(ctx, count, count); err != nil {
		return err
	}
	return c.convergeOn(ctx, count, func(n admin.NodeStatus) bool { return isActive(n) || n.Fault != "" })
}

func (c *Cluster) want(ctx context.Context, count, firstSpot int) error {
	if err := ValidateNodes(count); err != nil {
		return err
	}
	return c.whileUp(ctx, func(s *state) error {
		s.Spot = slices.DeleteFunc(s.Spot, func(number int) bool { return number >= min(count, s.Options.Nodes) })
		for number := max(s.Options.Nodes, firstSpot); number < count; number++ {
			s.Spot = append(s.Spot, number)
		}
		s.Options.Nodes = count
		return c.save(s)
	})
}

func (s *state) isSpot(p process) bool {
	return p.kind == nodeKind && slices.Contains(s.Spot, p.number)
}

func isActive(n admin.NodeStatus) bool { return n.State == config.Active.String() }

// Enlarge starts the nodes that a cluster of count has not yet had. It waits for nothing, and touches no other node.
func (c *Cluster) Enlarge(ctx context.Context, count int) error {
	if err := ValidateNodes(count); err != nil {
		return err
	}
	cluster, err := c.dialAdmin(ctx)
	if err != nil {
		return err
	}
	defer cluster.Client.Close()
	return c.whileUp(ctx, func(s *state) error {
		added := firstOf(count, c.node)[min(s.Options.Nodes, count):]
		current, err := admin.Config(ctx, cluster.Bucket)
		if err != nil {
			return err
		}
		drained := slices.DeleteFunc(current.Barred, func(name ident.NodeName) bool {
			return !slices.ContainsFunc(added, func(p process) bool { return p.nodeName() == name })
		})
		if len(drained) > 0 {
			if err := cluster.Undrain(ctx, drained...); err != nil {
				return err
			}
		}
		s.Options.Nodes += len(added)
		if err := c.save(s); err != nil {
			return err
		}
		return each(added, func(p process) error { return p.start(ctx, s) })
	})
}

// converge keeps nothing between its rounds, so it can be interrupted, repeated and run beside faults.
func (c *Cluster) converge(ctx context.Context, count int) error {
	return c.convergeOn(ctx, count, isActive)
}

func (c *Cluster) convergeOn(ctx context.Context, count int, ready func(admin.NodeStatus) bool) error {
	cluster, err := c.dialAdmin(ctx)
	if err != nil {
		return err
	}
	defer cluster.Client.Close()
	for waiting := "the nodes are starting"; ; {
		if err := c.fillPlaces(ctx, count); err != nil {
			return err
		}
		cluster.Seeds = c.Addrs()
		status, err := cluster.Status(ctx)
		if err == nil {
			if err = cmp.Or(c.askBack(ctx, cluster, status, count), c.retireSurplus(ctx, cluster, status, count)); err == nil {
				if waiting = c.shortfall(status, count, ready); waiting == "" {
					return nil
				}
			}
		}
		if errors.Is(err, level.ErrOutdated) {
			return err
		} else if err != nil && ctx.Err() == nil {
			waiting = err.Error()
		}
		c.report("%s", waiting)
		if err := clock.Sleep(ctx, scaleEvery); err != nil {
			return fmt.Errorf("%w, while %s", err, waiting)
		}
	}
}

// fillPlaces starts the nodes that are missing, and fails if one has crashed.
func (c *Cluster) fillPlaces(ctx context.Context, count int) error {
	return c.whileUp(ctx, func(s *state) error {
		if s.Options.Nodes != count {
			return fmt.Errorf("another command has since asked for %d nodes", s.Options.Nodes)
		}
		var vacant []process
		finished := 0
		for _, p := range firstOf(count, c.node) {
			switch g, err := p.look(); {
			case err != nil:
				return err
			case g.running, g.killed && exists(p.folder()):
			case !exists(p.folder()) || g.runs == 0:
				vacant = append(vacant, p)
			case g.stage == tether.Finished:
				vacant = append(vacant, p)
				finished++
			default:
				return fmt.Errorf("%w\nOnce that is cured, run `shoal dev fault start %v --dir %s`", p.exited(), p, c.dir)
			}
		}
		if finished > 0 && c.RunningNodes() == 0 {
			return fmt.Errorf("the cluster has been stopped: start it with `shoal dev up --dir %s`", c.dir)
		}
		return each(vacant, func(p process) error { return p.start(ctx, s) })
	})
}

// askBack lets the wanted nodes join whose drains have finished.
func (c *Cluster) askBack(ctx context.Context, cluster *admin.Cluster, status *Status, count int) error {
	wanted := slices.DeleteFunc(slices.Clone(status.Drained), func(name ident.NodeName) bool {
		p, ok := c.named(string(name))
		return !ok || p.number >= count || slices.ContainsFunc(status.Nodes, func(n admin.NodeStatus) bool { return n.Name == name })
	})
	if len(wanted) == 0 {
		return nil
	}
	return cluster.Undrain(ctx, wanted...)
}

// retireSurplus takes the nodes numbered from count on one step further: drain, exit, delete.
func (c *Cluster) retireSurplus(ctx context.Context, cluster *admin.Cluster, status *Status, count int) error {
	var undrained []ident.NodeName
	for _, n := range status.Nodes {
		if p, ok := c.named(string(n.Name)); ok && p.number >= count && !n.Leaving {
			undrained = append(undrained, n.Name)
		}
	}
	if len(undrained) > 0 {
		// The drain goes on without us once it has been asked for, which is by its first report.
		asking, asked := context.WithCancel(ctx)
		defer asked()
		if err := cluster.Drain(asking, func(admin.DrainProgress) { asked() }, undrained...); asking.Err() == nil {
			return err
		}
		return nil
	}

	drained := map[process]glimpse{}
	for _, p := range c.nodes() {
		if p.number >= count && !slices.ContainsFunc(status.Nodes, func(n admin.NodeStatus) bool { return n.Name == p.nodeName() }) {
			g, err := p.look()
			if err != nil {
				return err
			}
			drained[p] = g
		}
	}
	if len(drained) == 0 {
		return nil
	}
	// A journal is deleted only on the bucket's own word, given after the node was seen dead.
	current, err := admin.Config(ctx, cluster.Bucket)
	if err != nil {
		return err
	}
	return c.whileUp(ctx, func(s *state) error {
		return each(c.nodes(), func(p process) error {
			before, ok := drained[p]
			now, err := p.look()
			switch {
			case !ok || err != nil || p.number < s.Options.Nodes || current.NodeByName(p.nodeName()) != nil:
				return err
			case now.running:
				return p.signal(unix.SIGTERM) // or it might join again
			case before.running || before.runs != now.runs:
				return nil
			}
			return os.RemoveAll(p.folder())
		})
	})
}

// names reports whether the configuration needs a volume that has had the node's name.
func names(current *config.Config, p process) bool {
	return slices.ContainsFunc(current.Nodes, func(n config.Node) bool { return cmp.Or(n.Former, n.Name) == p.nodeName() })
}

// shortfall says how the cluster differs from one of count settled nodes, or returns "".
func (c *Cluster) shortfall(status *Status, count int, ready func(admin.NodeStatus) bool) string {
	active, surplus := 0, 0
	for _, n := range status.Nodes {
		if p, ok := c.named(string(n.Name)); ok && p.number < count && ready(n) && !n.Leaving {
			active++
		}
	}
	for _, p := range c.nodes() {
		if p.number >= count {
			surplus++
		}
	}
	if active == count && surplus == 0 && status.Healthy && status.Balanced {
		return ""
	}
	parts := []string{fmt.Sprintf("%d of %d nodes are active", active, count)}
	for _, part := range []struct {
		count int
		what  string
	}{
		{surplus, "nodes leaving"}, {status.UnservedShards, "shards not served"},
		{status.MovingShards, "shards moving"}, {status.UnderReplicatedShards, "shards short of a replica"},
	} {
		if part.count > 0 {
			parts = append(parts, fmt.Sprint(part.count, " ", part.what))
		}
	}
	text := strings.Join(parts, ", ")
	if reasons := slices.Concat(status.Waiting, status.Problems); len(reasons) > 0 {
		text += ": " + reasons[0]
	}
	return text
}
