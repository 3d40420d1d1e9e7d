package restore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/shoal-fs/shoal/internal/base/level"
	"github.com/shoal-fs/shoal/internal/base/rule"
	"github.com/shoal-fs/shoal/internal/proto/chunk"
	"github.com/shoal-fs/shoal/internal/server/namespace"
	"github.com/shoal-fs/shoal/internal/server/tier"
)

// A backup need not extract all of a shard. The last one has shown that its snapshot needs only packs that its checkpoint lists.
// Such a pack is settled if the new checkpoint lists it too, and both buckets have it. An inode is passed over only if its rows
// are as they were, the last snapshot saw them, and no unsettled pack's index names it. Then all that it needs is settled, and the
// whole extraction would have nothing to send or to refuse for it. All others are extracted, so no count of a pack's uses is believed.
// Each of the source's runs is still fetched and checked, as for the whole extraction.
// This way can only succeed: after any doubt the shard is read whole, and that gives the verdict. See journal/quick-backups.md.

// RuleAskUnsettledPacks finds the unchanged files whose packs have been lost, or freed by mistake.
var RuleAskUnsettledPacks = rule.Declare("a backup looks again at the inodes in each pack of the last one that is not settled")

// RuleCheckEveryRun finds damage to metadata that has not changed.
var RuleCheckEveryRun = rule.Declare("every backup checks the source's copy of every run")

// muchMetadata is the size from which new runs are bulky, and are not worth comparing if they are most of a shard.
const muchMetadata = 1 << 20

// comparison finds what a shard's checkpoint needs, given that of the last backup.
type comparison struct {
	backup
	shard     *shard
	then, now checkpoint // in the vault, and in the source
	needs     inventory
}

// checkpoint is an open one, with the packs that it lists.
type checkpoint struct {
	*tier.Store
	packs map[chunk.Object]int64 // as inventory.listed
}

func (c *checkpoint) open(ctx context.Context, objects *tier.Tier, s *shard, manifest []byte) (err error) {
	if c.Store, err = objects.Open(ctx, s.id, 0, manifest); err == nil {
		c.packs, err = packsIn(c.Waiting(ctx))
	}
	return err
}

// inventoryOfChanges has every settled pack, needed or not, and not all the chunks in those.
func (b backup) inventoryOfChanges(ctx context.Context, s *shard) (*inventory, error) {
	if b.last == nil || !level.CheckedBackups.Open(b.last.Level) || int(s.id) >= len(b.last.Shards) {
		return nil, errors.New("there is no backup to build on")
	}
	c := &comparison{backup: b, shard: s}
	if err := c.open(ctx); err != nil {
		return nil, err
	} else if err := c.extract(tier.AsFallible(ctx, unreadableAfter)); err != nil {
		return nil, err
	}
	for pack := range c.now.packs {
		if _, has := c.needs.packs[pack]; !has && c.isSettled(pack) {
			c.needs.packs[pack] = nil
		}
	}
	for pack := range c.needs.packs {
		if c.now.packs[pack] == 0 {
			return nil, fmt.Errorf("%s is not listed", tier.Key(s.id, pack))
		}
	}
	if slices.ContainsFunc(c.needs.objects(), func(o chunk.Object) bool { return c.needs.sizes[o] == 0 }) {
		return nil, errors.New("the source lacks an object")
	}
	return &c.needs, nil
}

// open reads both checkpoints' packs, and lists both buckets.
func (c *comparison) open(ctx context.Context) error {
	s := c.shard
	group, listing := errgroup.WithContext(ctx)
	reading := tier.AsFallible(listing, unreadableAfter)
	group.Go(func() (err error) {
		c.needs.held, err = s.to.Sizes(listing, s.id)
		return err
	})
	group.Go(func() error { return c.then.open(reading, c.vaultReader(), s, c.last.Shards[s.id].Manifest) })
	group.Go(func() (err error) {
		if err = c.now.open(reading, s.from, s, s.checkpoint.Manifest); err == nil {
			c.needs.snapshot, c.needs.runs, c.needs.listed = c.now.Snapshot(), c.now.Runs(), c.now.packs
			c.needs.sizes, err = s.from.Sizes(listing, s.id, slices.AppendSeq(c.now.Runs(), maps.Keys(c.now.packs))...)
		}
		return err
	})
	return group.Wait()
}

// vaultReader mends nothing, and logs nothing, since the vault's faults are no reason to fail.
func (b backup) vaultReader() *tier.Tier {
	return tier.New(tier.Options{Bucket: readOnly{b.o.Target}, ReadOnly: true, Impatient: true, Random: b.o.Random, MemoryBytes: blockCacheBytes})
}

func (c *comparison) isSettled(pack chunk.Object) bool {
	return c.now.packs[pack] > 0 && c.seemsWhole(c.shard, &c.needs, pack)
}

func (c *comparison) extract(ctx context.Context) error {
	then, now := c.then.Snapshot(), c.needs.snapshot
	added := now.Without(then).RunBytes()
	if added > muchMetadata && added > now.RunBytes()/2 {
		return errors.New("most of the metadata is new")
	}
	snapshot := c.o.Source.snapshot
	inodes, err := namespace.SelectUnseen(c.shard.id, namespace.View{Map: c.then.Waiting(ctx)}, c.last.Snapshot, namespace.View{Map: c.now.Waiting(ctx)}, snapshot)
	if err != nil {
		return err
	}
	group, selecting := errgroup.WithContext(ctx)
	if RuleCheckEveryRun.Kept() {
		group.Go(func() error { return c.checkRuns(selecting, inodes.AddIfUnseen) })
	}
	if RuleAskUnsettledPacks.Kept() {
		group.Go(func() error { return c.selectUnsettled(selecting, inodes) })
	}
	group.Go(func() error { return now.Differences(selecting, then, inodes.AddOwner) })
	if err = group.Wait(); err == nil {
		c.needs.packs, err = c.extractSelected(ctx, c.now.Store, snapshot, inodes, added > muchMetadata)
	}
	return err
}

// checkRuns reads all the source's runs, many at once, and keeps none. Its calls of fn overlap.
func (c *comparison) checkRuns(ctx context.Context, fn func(key string, value []byte)) (err error) {
	group, ctx := errgroup.WithContext(ctx)
	for _, run := range c.needs.runs {
		size := c.needs.sizes[run]
		weight := min(max(size, leastRunBytes), checkedAtOnce)
		if err = c.checking.Acquire(ctx, weight); err != nil {
			break
		}
		group.Go(func() error {
			defer c.checking.Release(weight)
			return c.needs.snapshot.ReadRun(ctx, run, size, fn)
		})
	}
	return cmp.Or(group.Wait(), err)
}

func (c *comparison) selectUnsettled(ctx context.Context, inodes *namespace.Selection) error {
	inSource, inVault := map[chunk.Object]int64{}, map[chunk.Object]int64{}
	for pack := range c.then.packs {
		switch {
		case c.isSettled(pack):
		case c.now.packs[pack] > 0 && c.needs.sizes[pack] > 0, c.needs.held[pack] == 0 && c.needs.sizes[pack] > 0:
			inSource[pack] = c.needs.sizes[pack]
		case c.needs.held[pack] > 0: // The source may delete a freed pack at any moment.
			inVault[pack] = c.needs.held[pack]
		default:
			return fmt.Errorf("neither bucket has %s, so nothing shows who used it", tier.Key(c.shard.id, pack))
		}
	}
	if err := selectUsers(ctx, inodes, c.shard.from, c.shard.id, inSource); err != nil {
		return err
	}
	return selectUsers(ctx, inodes, c.vaultReader(), c.shard.id, inVault)
}
