package restore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sort"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/shoal-fs/shoal/internal/base/rule"
	"github.com/shoal-fs/shoal/internal/proto/chunk"
	"github.com/shoal-fs/shoal/internal/server/namespace"
	"github.com/shoal-fs/shoal/internal/server/tier"
)

// A backup need not read all of a shard's metadata. The last one has checked its snapshot, and has left the vault with all that
// this needs. If the vault has lost none of that, only a namespace.Delta remains to be checked. This way can only succeed:
// after any doubt the shard is read whole, and that gives the verdict. See journal/quick-backups.md.

// RuleVaultIsAsLeft keeps a backup from counting on a pack that has been deleted or archived since the last one.
var RuleVaultIsAsLeft = rule.Declare("a backup builds on the last only if the vault lacks just the packs that it lacked then")

// leastSpared is the size of metadata from which a shard is read whole if most of it is new, since that is then quicker.
const leastSpared = 4 << 20

// digestOfLacking is never zero. The packs are in the order of their rows.
func digestOfLacking(packs []chunk.Object, lacking func(chunk.Object) bool) uint64 {
	digest := xxh3.New()
	for _, pack := range packs {
		if lacking(pack) {
			fmt.Fprintln(digest, pack.Epoch, pack.Seq)
		}
	}
	return digest.Sum64() | 1
}

// lackingAfter returns the shard's part of catalog.Lacking, once the needs have been sent.
func (i *inventory) lackingAfter() uint64 {
	needed := 0
	digest := digestOfLacking(i.listed, func(pack chunk.Object) bool {
		_, isNeeded := i.packs[pack]
		if isNeeded {
			needed++
		}
		return !isNeeded && i.held[pack] == 0
	})
	if needed < len(i.packs) { // The next backup would not notice the loss of one that has no row.
		return 0
	}
	return digest
}

func packsIn(state namespace.Map) (packs []chunk.Object, err error) {
	err = namespace.View{Map: state}.EachPack(func(pack chunk.Object) { packs = append(packs, pack) })
	return packs, err
}

// comparison finds what a shard's checkpoint needs beyond the last backup's.
type comparison struct {
	backup
	shard     *shard
	then, now *tier.Store // in the vault, and in the source
	needs     inventory
}

func (c *comparison) lacks(pack chunk.Object) bool { return c.needs.held[pack] == 0 }

// inventoryOfChanges lists, of the packs that the vault has, more than are needed, and no chunks in those.
func (b backup) inventoryOfChanges(ctx context.Context, s *shard) (_ *inventory, err error) {
	if b.last == nil || int(s.id) >= len(b.last.Lacking) || b.last.Lacking[s.id] == 0 {
		return nil, errors.New("there is no backup to build on")
	}
	c := &comparison{backup: b, shard: s}
	if c.needs.held, err = s.to.Sizes(ctx, s.id); err != nil {
		return nil, err
	}
	reading := tier.AsFallible(ctx, unreadableAfter)
	vault := tier.New(tier.Options{Bucket: readOnly{b.o.Target}, ReadOnly: true, Impatient: true, Random: b.o.Random, MemoryBytes: blockCacheBytes})
	if c.then, err = vault.Open(reading, s.id, 0, b.last.Shards[s.id].Manifest); err != nil {
		return nil, err
	} else if slices.ContainsFunc(c.then.Runs(), c.lacks) {
		return nil, errors.New("the vault lacks a run of the last backup")
	}
	if c.now, err = s.from.Open(reading, s.id, 0, s.checkpoint.Manifest); err != nil {
		return nil, err
	}
	c.needs.snapshot, c.needs.runs = c.now.Snapshot(), c.now.Runs()
	if err := c.checkVault(reading); err != nil {
		return nil, err
	} else if err := c.extractChanges(reading); err != nil {
		return nil, err
	} else if err := c.addHeld(ctx); err != nil {
		return nil, err
	}
	return &c.needs, nil
}

func (c *comparison) checkVault(ctx context.Context) error {
	packs, err := packsIn(c.then.Waiting(ctx))
	if err == nil && digestOfLacking(packs, c.lacks) != c.last.Lacking[c.shard.id] && RuleVaultIsAsLeft.Kept() {
		err = errors.New("the vault has other packs than the last backup has left")
	}
	return err
}

// notIn picks the runs that a store does not have.
func notIn(store *tier.Store) func(tier.RunInfo) bool {
	has := map[chunk.Object]bool{}
	for _, run := range store.Runs() {
		has[run] = true
	}
	return func(r tier.RunInfo) bool { return !has[r.Object] }
}

func walkSoundly(ctx context.Context, part *tier.Snapshot, fn func(key string, value []byte)) error {
	damage, err := part.Walk(ctx, "", "", fn)
	if err == nil && slices.ContainsFunc(damage, tier.RunDamage.LosesKeys) {
		err = errKeysLost
	}
	return err
}

// findDelta reads the runs that only one of the checkpoints has.
func (c *comparison) findDelta(ctx context.Context) (*namespace.Delta, error) {
	added, replaced := c.needs.snapshot.Only(notIn(c.then)), c.then.Snapshot().Only(notIn(c.now))
	if size := added.RunBytes(); size > leastSpared && size > c.needs.snapshot.RunBytes()/2 {
		return nil, errors.New("most of the metadata is new")
	}
	delta, err := namespace.NewDelta(c.shard.id, namespace.View{Map: c.then.Waiting(ctx)}, c.last.Snapshot, namespace.View{Map: c.now.Waiting(ctx)}, c.o.Source.snapshot)
	if err != nil {
		return nil, err
	}
	release, err := c.roomFor(ctx, replaced)
	if err != nil {
		return nil, err
	}
	defer release()
	var old sortedRows // A merge carries most of them over as they are.
	if err := walkSoundly(ctx, replaced, func(key string, value []byte) { old = append(old, row{key, value}) }); err != nil {
		return nil, err
	}
	var unsound error
	err = walkSoundly(ctx, added, func(key string, value []byte) {
		for len(old) > 0 && old[0].key < key {
			old = old[1:]
		}
		if len(old) == 0 || old[0].key != key || string(old[0].value) != string(value) {
			unsound = cmp.Or(unsound, delta.Note(key, value))
		}
	})
	return delta, cmp.Or(err, unsound)
}

// overlapping picks the runs that may have a key in some ranges, which are in order.
func overlapping(ranges []namespace.KeyRange) func(tier.RunInfo) bool {
	return func(r tier.RunInfo) bool {
		i := sort.Search(len(ranges), func(i int) bool { return ranges[i].To > r.First })
		return i < len(ranges) && ranges[i].From <= r.Last
	}
}

// read adds the rows in some ranges, which are in order. It reads each run that may have one, so none of them is outdated.
func (c *comparison) read(ctx context.Context, rows *sortedRows, ranges []namespace.KeyRange) error {
	err := walkSoundly(ctx, c.needs.snapshot.Only(overlapping(ranges)), func(key string, value []byte) {
		for len(ranges) > 0 && ranges[0].To <= key {
			ranges = ranges[1:]
		}
		if len(ranges) > 0 && ranges[0].From <= key {
			*rows = append(*rows, row{key, value})
		}
	})
	slices.SortFunc(*rows, func(a, b row) int { return strings.Compare(a.key, b.key) })
	return err
}

// extractChanges runs the extraction of a restore on the inodes that may have changed.
func (c *comparison) extractChanges(ctx context.Context) error {
	delta, err := c.findDelta(ctx)
	if err != nil {
		return err
	}
	changed := delta.Rows()
	release, err := c.roomFor(ctx, c.needs.snapshot.Only(overlapping(changed)))
	if err != nil {
		return err
	}
	defer release()
	var rows sortedRows
	for _, r := range namespace.Bookkeeping(c.o.Source.snapshot) { // They take a few blocks of large runs.
		if err := c.now.Waiting(ctx).Scan(r.From, r.To, func(key string, value []byte) bool {
			rows = append(rows, row{key, value})
			return true
		}); err != nil {
			return err
		}
	}
	if err := c.read(ctx, &rows, changed); err != nil {
		return err
	}
	pieces, err := delta.Pieces(rows.walk)
	if err == nil {
		err = c.read(ctx, &rows, pieces)
	}
	if err == nil {
		c.needs.listed, err = packsIn(rows)
	}
	if err == nil {
		c.needs.packs, err = namespace.Extract(rows.walk, c.o.Source.snapshot, func(string, []byte) {})
	}
	if err != nil {
		return err
	}
	return delta.AddMoved(c.needs.packs, rows.walk, c.lacks)
}

// addHeld checks the source's listing, and adds the packs that the inodes without a change may need.
func (c *comparison) addHeld(ctx context.Context) (err error) {
	needs, s := &c.needs, c.shard
	for _, pack := range needs.listed {
		if _, has := needs.packs[pack]; !has && !c.lacks(pack) {
			needs.packs[pack] = nil
		}
	}
	if needs.sizes, err = s.from.Sizes(ctx, s.id, needs.objects()...); err != nil {
		return err
	}
	for _, object := range needs.objects() {
		if key, size := tier.Key(s.id, object), needs.sizes[object]; size == 0 || c.turn.faulty[key] || !c.lacks(object) && needs.held[object] != size {
			return fmt.Errorf("%s is missing, or the vault's copy is in doubt", key)
		}
	}
	return nil
}
