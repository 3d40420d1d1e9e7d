package node

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/level"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/proto/config"
	"github.com/shoal-fs/shoal/internal/server/control"
	"github.com/shoal-fs/shoal/internal/server/watermark"
)

// oldNodes looks for nodes of an earlier release that still run an outdated tree, which raising would shut out.
// It spares their users an outage. No safety rests on it, since nobody can tell a paused node from a dead one.
type oldNodes struct {
	o     *Options
	self  string // this node's address
	store *config.Store
}

// refuseAnswering fails at once if one answers. It must come before a journal folder of format 1 is opened, since that
// release can then no longer use the folder.
func (old oldNodes) refuseAnswering(ctx context.Context, c *config.Config) error {
	if !c.Outdated() {
		return nil
	}
	client := wire.NewClient(wire.ClientOptions{Network: old.o.Network, Credential: old.o.Credential, Clock: old.o.Clock})
	defer client.Close()
	client.SetLevel(level.Current)
	ctx, cancel := context.WithTimeout(ctx, glanceTimeout)
	defer cancel()
	calls, ctx := errgroup.WithContext(ctx)
	for _, other := range c.Nodes {
		if other.Addr == "" || other.Addr == old.self {
			continue
		}
		calls.Go(func() error {
			if _, _, err := control.Identify.Call(ctx, client, other.Addr, &wire.Empty{}); wire.OtherVersion(err) || wire.BelowLevel(err) {
				return errStillRuns(other.Name, c)
			}
			return nil
		})
	}
	return calls.Wait()
}

// refuseAny also finds those that only the bucket hears from, which takes some seconds. It waits out a bucket that does not answer.
func (old oldNodes) refuseAny(ctx context.Context, c *config.Config) error {
	if err := old.refuseAnswering(ctx, c); err != nil || len(c.Nodes) == 0 {
		return err
	}
	old.o.Log.Info("the tree is of an earlier release and was not stopped, so its nodes are watched for signs of life before it is raised")
	for {
		err := old.refuseBeating(ctx, c)
		if !errors.Is(err, config.ErrUnreachable) {
			return err
		}
		old.o.Log.Warn("waiting for the bucket", "error", err)
	}
}

// refuseBeating rests on this: a node of this release has a pulse only once it has joined, and so has raised the tree.
func (old oldNodes) refuseBeating(ctx context.Context, c *config.Config) error {
	var names []ident.NodeName
	for _, n := range c.Nodes {
		names = append(names, n.Name)
	}
	pulses, err := watermark.ReadPulses(ctx, old.store, c.Cluster, names...)
	if err != nil {
		return err
	}
	beating, err := pulses.Beating(ctx)
	if err != nil || len(beating) == 0 {
		return err
	}
	if latest, err := old.store.Load(ctx); err != nil || !latest.Outdated() {
		return err
	}
	return errStillRuns(slices.Min(slices.Collect(maps.Keys(beating))), c)
}

func errStillRuns(name ident.NodeName, c *config.Config) error {
	return fmt.Errorf("node %s still runs an earlier release at level %v, and %w", name, c.Offered, level.ErrOutdated)
}
