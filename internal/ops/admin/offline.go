// Package admin is what an operator can do to a cluster, as plain functions. Each is safe to repeat.
package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/shoal-fs/shoal/internal/base/bucket"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/level"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/proto/config"
	"github.com/shoal-fs/shoal/internal/server/planner"
	"github.com/shoal-fs/shoal/internal/server/watermark"
)

// DefaultShards is how many shards a file system has unless its format says otherwise.
const DefaultShards = config.DefaultShards

// ErrNotStopped means that the journals hold changes that the bucket may lack.
var ErrNotStopped = errors.New("the file system was not stopped cleanly, so the bucket alone holds an older state " +
	"than was acknowledged: start the nodes with their journal folders")

func storeIn(b bucket.Bucket) *config.Store { return config.NewPatientStore(b, ident.NewRandom()) }

// Probe tests the store of an existing tree, which may have been copied there since its format. A command calls it once, before it
// changes the configuration. It takes a dozen round trips, and so is no part of each change.
func Probe(ctx context.Context, b bucket.Bucket) error {
	store := storeIn(b)
	if _, err := store.Load(ctx); err != nil {
		return err
	}
	return store.ProbeForWrites(ctx)
}

// Format makes an empty file system, with DefaultShards if shards is zero. Save the cluster's authority first.
// It fails with config.ErrFormatted if the bucket holds any other file system than the one asked for.
func Format(ctx context.Context, b bucket.Bucket, cluster ident.Cluster, shards int) error {
	return FormatAt(ctx, b, cluster, shards, level.Current)
}

// FormatAt is Format at a level, as in config.Store.FormatAt.
func FormatAt(ctx context.Context, b bucket.Bucket, cluster ident.Cluster, shards int, at level.Level) error {
	if shards == 0 {
		shards = DefaultShards
	}
	store := storeIn(b)
	first, err := store.FormatAt(ctx, cluster, shards, at)
	if err == nil {
		watermark.FoundSpare(ctx, b, first.Config)
	}
	if !errors.Is(err, config.ErrFormatted) {
		return err
	}
	existing, err := store.Load(ctx)
	if err == nil && (existing.Cluster != cluster || len(existing.Shards) != shards) {
		err = fmt.Errorf("%w (cluster %v, with %d shards)", config.ErrFormatted, existing.Cluster, len(existing.Shards))
	}
	return err
}

// Config reads the configuration from the bucket.
func Config(ctx context.Context, b bucket.Bucket) (*config.Config, error) {
	stored, err := storeIn(b).Load(ctx)
	return stored.Config, err
}

// Lost declares the named node's volume gone for good, and returns the volumes that it gave up: none, if the node has
// already left. If the name has passed from older volumes to a newer one, it gives up only the older ones.
func Lost(ctx context.Context, b bucket.Bucket, name ident.NodeName) (volumes []ident.Volume, err error) {
	_, err = storeIn(b).Update(ctx, func(draft *config.Config) (bool, error) {
		// An attempt that seemed to fail may have landed. Its repeat must not go on to the name's newer volume.
		if len(volumes) > 0 && slices.Contains(draft.Lost, volumes[0]) {
			return false, nil
		}
		volumes, err = planner.DeclareLost(draft, name)
		return len(volumes) > 0, err
	})
	return volumes, err
}

// LostOnce is Lost for a name that an operator may repeat at any later time. It never takes the bare name to mean a node
// that has replaced another volume, and returns that node instead.
func LostOnce(ctx context.Context, b bucket.Bucket, name ident.NodeName) (volumes []ident.Volume, spared *config.Node, err error) {
	current, err := Config(ctx, b)
	if err != nil {
		return nil, nil, err
	}
	meant := planner.Meant(current, name)
	if len(meant) == 0 {
		_, err = planner.DeclareLost(current.Draft(), name)
		return nil, nil, err
	}
	for _, n := range meant {
		if n.Replacement && n.Name == name && n.Former == "" {
			return nil, &n, nil
		}
		lost, err := Lost(ctx, b, n.VolumeName())
		if volumes = append(volumes, lost...); err != nil {
			return volumes, nil, err
		}
	}
	return volumes, nil, nil
}

// RefuseIfRunning fails if LostOnce would give up the volume of a node that runs. Its disk is then not gone, and the name
// is probably mistyped. It takes some seconds to be sure.
func RefuseIfRunning(ctx context.Context, b bucket.Bucket, network wire.Network, name ident.NodeName) error {
	current, err := Config(ctx, b)
	if err != nil {
		return err
	}
	for _, n := range planner.Meant(current, name) {
		if n.Replacement && n.Name == name && n.Former == "" {
			continue
		}
		own := cmp.Or(n.Former, n.Name)
		pulses, err := watermark.ReadPulses(ctx, storeIn(b), current.Cluster, own)
		if err != nil {
			return err
		}
		if n.Name == name && wire.Listens(ctx, network, n.Addr) {
			return fmt.Errorf("node %s still listens at %s, so its disk is not gone: check the name, or drain the node. "+
				"If another program has that address, write %s", name, n.Addr, n.VolumeName())
		}
		if beating, err := pulses.Beating(ctx); err != nil {
			return err
		} else if beating[own] == n.Volume.String() {
			return fmt.Errorf("node %s still writes to the bucket, so it runs and its disk is not gone: check the name, or drain the node", own)
		} else if isHiddenByLost(current, beating[own]) {
			return fmt.Errorf("a process whose volume %s is lost still writes to the bucket as %s, and hides whether this one runs: end that process",
				beating[own], own)
		}
	}
	return nil
}

// Runs reports whether a node listens or writes to the bucket, which takes some seconds to rule out. The configuration
// cannot tell, once too few nodes are left to change it.
func Runs(ctx context.Context, b bucket.Bucket, network wire.Network, n *config.Node) (bool, error) {
	if wire.Listens(ctx, network, n.Addr) {
		return true, nil
	}
	current, err := Config(ctx, b)
	if err != nil {
		return false, err
	}
	pulses, err := watermark.ReadPulses(ctx, storeIn(b), current.Cluster, n.Name)
	if err != nil {
		return false, err
	}
	beating, err := pulses.Beating(ctx)
	return beating[n.Name] == n.Volume.String() || isHiddenByLost(current, beating[n.Name]), err
}

// isHiddenByLost reports whether a pulse was last written for a lost volume. A node of an earlier release that has slept through
// an upgrade never learns of that, and overwrites the pulse of whichever node has its name now.
func isHiddenByLost(c *config.Config, volume string) bool {
	return slices.ContainsFunc(c.Lost, func(lost ident.Volume) bool { return lost.String() == volume })
}

// ResumeFromBucket is Cluster.Resume for nodes that are to start without their journals. It fails with ErrNotStopped unless the
// bucket alone holds the file system.
func ResumeFromBucket(ctx context.Context, b bucket.Bucket) error {
	request := resumption()
	_, err := storeIn(b).Update(ctx, func(draft *config.Config) (bool, error) {
		if slices.ContainsFunc(draft.Shards, func(s config.Shard) bool { return len(s.Segments) > 0 }) {
			return false, ErrNotStopped
		}
		if err := request.CheckBucket(ctx, storeIn(b), draft); err != nil {
			return false, err
		}
		return request.Apply(draft)
	})
	return err
}
