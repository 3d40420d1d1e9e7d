package restore

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/shoal-fs/shoal/internal/base/bucket"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/rule"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/proto/chunk"
	"github.com/shoal-fs/shoal/internal/server/namespace"
	"github.com/shoal-fs/shoal/internal/server/tier"
)

// RulePruneSparesKept is what lets backups share objects.
var RulePruneSparesKept = rule.Declare("pruning deletes no object that a kept backup lists")

// Prune deletes all but the newest backups, and the one that it is told to spare. It deletes only objects that an expired
// backup lists and no kept one does, and finishes what an earlier call has left. It returns how many have expired.
func Prune(ctx context.Context, b bucket.Bucket, keep int, spare string) (int, error) {
	v, err := openVault(ctx, b)
	if err != nil {
		return 0, err
	}
	all, err := v.readAll(ctx, keptPrefix)
	var kept []*catalog
	for i := 0; err == nil && i < len(all); i++ {
		if c := all[i]; i >= len(all)-max(keep, 1) || c.name() == spare {
			kept = append(kept, c)
		} else if err = v.write(ctx, expiredPrefix, c); err == nil {
			err = v.store.Remove(ctx, keptPrefix+c.name())
		}
	}
	if err == nil && !slices.ContainsFunc(kept, func(c *catalog) bool { return c.name() == spare }) {
		err = errors.New("the store does not list the backup that has just been made, so nothing was deleted")
	}
	if err != nil {
		return 0, err
	}
	expired, err := v.readAll(ctx, expiredPrefix)
	if err != nil || len(expired) == 0 {
		return 0, err
	}
	shards, running := errgroup.WithContext(ctx)
	shards.SetLimit(shardsAtOnce)
	for id := range ident.Shard(len(kept[0].Shards)) {
		shards.Go(func() error { return pruneShard(running, b, id, kept, expired) })
	}
	err = shards.Wait()
	for i := 0; err == nil && i < len(expired); i++ {
		err = v.store.Remove(ctx, expiredPrefix+expired[i].name())
	}
	return len(expired), err
}

func (v *vault) readAll(ctx context.Context, prefix string) ([]*catalog, error) {
	names, err := v.names(ctx, prefix)
	all := make([]*catalog, len(names))
	for i := 0; err == nil && i < len(names); i++ {
		all[i], err = v.read(ctx, prefix+names[i])
	}
	return all, err
}

func pruneShard(ctx context.Context, b bucket.Bucket, id ident.Shard, kept, expired []*catalog) error {
	objects := tier.New(tier.Options{Bucket: b, Random: ident.NewRandom(), MemoryBytes: blockCacheBytes})
	isRun := map[chunk.Object]bool{} // It has those to delete.
	for _, c := range expired {
		// An earlier call may have deleted some of its runs, but only after all its packs.
		if err := eachListed(ctx, objects, c, id, func(o chunk.Object, run bool) { isRun[o] = run }); err != nil && !wire.Is(err, wire.Corrupt) {
			return err
		}
	}
	for _, c := range slices.Backward(kept) {
		if len(isRun) == 0 || !RulePruneSparesKept.Kept() {
			break
		}
		if err := eachListed(ctx, objects, c, id, func(o chunk.Object, _ bool) { delete(isRun, o) }); err != nil {
			return fmt.Errorf("shard %d of backup %s cannot be read, so none of that shard's objects was deleted: %w", id, c.name(), err)
		}
	}
	for _, runs := range []bool{false, true} {
		doomed := slices.DeleteFunc(slices.Collect(maps.Keys(isRun)), func(o chunk.Object) bool { return isRun[o] != runs })
		if err := objects.Delete(ctx, id, doomed); err != nil {
			return err
		}
	}
	return nil
}

// eachListed visits the runs and the packs of a shard's checkpoint in a backup.
func eachListed(ctx context.Context, objects *tier.Tier, c *catalog, id ident.Shard, visit func(_ chunk.Object, isRun bool)) error {
	if int(id) >= len(c.Shards) {
		return nil
	}
	ctx = tier.AsFallible(ctx, unreadableAfter)
	store, err := objects.Open(ctx, id, 0, c.Shards[id].Manifest)
	if err != nil {
		return err
	}
	defer store.Close()
	for _, run := range store.Runs() {
		visit(run, true)
	}
	return namespace.View{Map: store.Waiting(ctx)}.EachPack(func(pack chunk.Object) { visit(pack, false) })
}
