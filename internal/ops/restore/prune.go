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
	"github.com/shoal-fs/shoal/internal/base/level"
	"github.com/shoal-fs/shoal/internal/base/rule"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/proto/chunk"
	"github.com/shoal-fs/shoal/internal/server/namespace"
	"github.com/shoal-fs/shoal/internal/server/tier"
)

// RulePruneSparesKept is what lets backups share objects.
var RulePruneSparesKept = rule.Declare("pruning deletes no object that a kept backup lists")

// RulePruneChecksOldLists is for the backups that have not shown their lists of packs to be whole.
var RulePruneChecksOldLists = rule.Declare("pruning deletes no pack that a kept backup of an earlier level needs")

// Prune deletes all but the newest backups, and the one that it is told to spare, which has just been made. It deletes only objects
// that an expired backup lists and no kept one does, and finishes what an earlier call has left. It returns how many have expired.
func Prune(ctx context.Context, b bucket.Bucket, keep int, spare string) (int, error) {
	v, err := openVault(ctx, b)
	if err != nil {
		return 0, err
	}
	t, err := v.readTurn(ctx)
	if err != nil {
		return 0, err
	}
	kept, ended, expired, err := v.choose(ctx, t, max(keep, 1), spare)
	if err != nil {
		return 0, fmt.Errorf("no older backup was deleted: %w", err)
	}
	for _, c := range ended {
		if err := v.expire(ctx, c); err != nil {
			return 0, err
		}
		if err := v.store.Remove(ctx, keptPrefix+c.name()); err != nil {
			return 0, err
		}
	}
	if len(ended) > 0 {
		_ = t.update(ctx, func(s *turnState) { // If it fails, the names only stay retired.
			for _, c := range ended {
				s.free(c.name())
			}
		})
	}
	expired = append(expired, ended...)
	plan := Options{Source: &Source{}, Random: ident.NewRandom()}.newPlan()
	shards, running := errgroup.WithContext(ctx)
	shards.SetLimit(shardsAtOnce)
	for id := range ident.Shard(len(kept[0].Shards)) {
		shards.Go(func() error { return plan.pruneShard(running, b, id, kept, expired) })
	}
	err = shards.Wait()
	for i := 0; err == nil && i < len(expired); i++ {
		err = v.store.Remove(ctx, expired[i].key)
	}
	return len(ended), err
}

// choose parts the catalogs under keptPrefix into kept and ended ones, and retires the names of those. That succeeds only if no
// backup has begun since the spared one, so none of the three lists has a later checkpoint than it has.
func (v *vault) choose(ctx context.Context, t *turn, keep int, spare string) (kept, ended, expired []*catalog, err error) {
	if t.state.Finished != spare && RuleBackupsTakeTurns.Kept() {
		err = ErrOvertaken
	}
	if err == nil {
		expired, err = v.readAll(ctx, expiredPrefix)
	}
	var all []*catalog
	if err == nil {
		all, err = v.readAll(ctx, keptPrefix)
	}
	if err != nil {
		return nil, nil, nil, err
	}
	var names []string
	for _, c := range slices.Backward(all) {
		switch {
		case slices.Contains(t.state.Retired, c.name()):
			ended = append(ended, c)
		case len(kept) < keep || c.name() == spare:
			kept = append(kept, c)
		default:
			ended, names = append(ended, c), append(names, c.name())
		}
	}
	if !slices.ContainsFunc(kept, func(c *catalog) bool { return c.name() == spare }) {
		return nil, nil, nil, errors.New("the store does not list the backup that has just been made")
	}
	return kept, ended, expired, t.update(ctx, func(s *turnState) { remember(&s.Retired, names...) })
}

func (v *vault) readAll(ctx context.Context, prefix string) ([]*catalog, error) {
	names, err := v.names(ctx, prefix)
	all := make([]*catalog, len(names))
	for i := 0; err == nil && i < len(names); i++ {
		all[i], err = v.read(ctx, prefix+names[i])
	}
	return all, err
}

func (p *Plan) pruneShard(ctx context.Context, b bucket.Bucket, id ident.Shard, kept, expired []*catalog) error {
	objects := tier.New(tier.Options{Bucket: b, Impatient: true, Random: ident.NewRandom(), MemoryBytes: blockCacheBytes})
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
	unchecked := slices.DeleteFunc(slices.Clone(kept), func(c *catalog) bool { return level.CheckedBackups.Open(c.Level) || int(id) >= len(c.Shards) })
	if len(unchecked) > 0 && RulePruneChecksOldLists.Kept() {
		if err := p.spareNeeded(ctx, objects, id, unchecked, isRun); err != nil {
			return fmt.Errorf("shard %d of a kept backup cannot be read, so none of that shard's objects was deleted: %w", id, err)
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

// spareNeeded takes out of doomed the packs that some backups need, though they do not list them.
func (p *Plan) spareNeeded(ctx context.Context, objects *tier.Tier, id ident.Shard, backups []*catalog, doomed map[chunk.Object]bool) error {
	if !slices.Contains(slices.Collect(maps.Values(doomed)), false) { // They are all runs.
		return nil
	}
	sizes, err := objects.Sizes(ctx, id)
	if err != nil {
		return err
	}
	maps.DeleteFunc(sizes, func(o chunk.Object, _ int64) bool {
		isRun, has := doomed[o]
		return isRun || !has
	})
	ctx, inodes := tier.AsFallible(ctx, unreadableAfter), namespace.NewSelection()
	if err := selectUsers(ctx, inodes, objects, id, sizes); err != nil { // A pack is damaged or archived.
		inodes.AddAll()
	}
	for _, c := range backups {
		store, err := objects.Open(ctx, id, 0, c.Shards[id].Manifest)
		if err != nil {
			return err
		}
		needs, err := p.extractSelected(ctx, store, c.Snapshot, inodes)
		if store.Close(); err != nil {
			return err
		}
		for pack := range needs {
			delete(doomed, pack)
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
	return namespace.View{Map: store.Waiting(ctx)}.EachPack(func(pack chunk.Object, _ int64) { visit(pack, false) })
}
