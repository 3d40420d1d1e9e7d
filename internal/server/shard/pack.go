package shard

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/limit"
	"github.com/shoal-fs/shoal/internal/server/flushpolicy"
	"github.com/shoal-fs/shoal/internal/server/namespace"
	"github.com/shoal-fs/shoal/internal/server/shard/commit"
	"github.com/shoal-fs/shoal/internal/server/tier"
)

const (
	packBytes = flushpolicy.PackBytes
	// maxPackBytes bounds a pack whose chunks have grown while it waited. Offsets in a pack have 32 bits.
	maxPackBytes = 2 * packBytes
	// chunksAtOnce are assembled side by side for one pack. Each may wait for its base to come from the bucket.
	chunksAtOnce = 32
)

// These bound the record that commits a pack.
var (
	maxPackChunks = limit.Declare("chunks in a pack", 8192, 2)
	maxPackRecord = limit.Declare[int64]("bytes of a pack's record", 4<<20, 1<<10)
)

// fullPack is where a flush begins another pack.
var fullPack = limit.Declare[int64]("bytes in a pack", packBytes, 16<<10)

// flushChunks writes the chunks that were dealt into one pack. It takes several if they have grown much since,
// or if snapshots keep several versions that need the patches through a position.
func (o flusher) flushChunks(ctx context.Context, chunks []namespace.DirtyChunk, through ident.Pos) (err error) {
	for len(chunks) > 0 && err == nil {
		chunks, err = o.flushPack(ctx, chunks, through)
	}
	return err
}

// flushPack writes one pack of the chunks and commits it. It returns the chunks for which the pack had no room, and
// those that have a later version to flush. If it has to give its memory up, it returns them all.
func (o flusher) flushPack(ctx context.Context, chunks []namespace.DirtyChunk, through ident.Pos) (rest []namespace.DirtyChunk, _ error) {
	dealt := chunks
	var memory int64
	for _, c := range chunks {
		memory += int64(c.Length)
	}
	if memory >= leastSlotted {
		release, err := o.host.pace.slots.take(ctx, o.flushesAllowed)
		if err != nil {
			return nil, err
		}
		defer release()
	}
	o.host.pace.queue.charge(ctx, memory)
	memory = min(memory, o.host.PackBytes)
	if err := o.host.packMemory.acquire(ctx, memory); err != nil {
		return nil, err
	}
	defer func() { o.host.packMemory.Release(memory) }()
	if o.changesWait() {
		defer o.host.Tier.GoFirst()()
	}

	var size, record int64
	var recipes []packRecipe
	for ; len(chunks) > 0 && !maxPackRecord.Reached(record); chunks = chunks[1:] {
		recipe, err := o.recipeToPack(ctx, chunks[0])
		if err != nil {
			return nil, err
		}
		if recipe.whole.Flushed() { // A chunk that is gone counts as flushed too.
			continue
		}
		recipe.Recipe = recipe.whole.ToPack()
		if size += int64(recipe.Length); size > memory && len(recipes) > 0 {
			if size > maxPackBytes || !o.host.packMemory.TryAcquire(size-memory) {
				break
			}
			memory = size
		}
		recipes, record = append(recipes, recipe), record+recipe.RecordBytes()
		if recipe.past && recipe.Name.Version < through {
			rest = append(rest, chunks[0])
		}
	}
	slices.SortStableFunc(recipes, func(a, b packRecipe) int { return cmp.Compare(a.folder, b.folder) })
	var pack *tier.Pack
	for pack == nil {
		var err error
		if pack, err = o.fillPack(ctx, recipes); err != nil {
			return nil, err
		}
	}
	o.offerToCache(pack, recipes, false)
	made := make([]*namespace.Recipe, len(recipes))
	for i, recipe := range recipes {
		made[i], recipe.Scarred = recipe.Recipe, len(recipe.unread) > 0
	}
	err := o.storePack(ctx, pack, made...)
	if errors.Is(err, errMemoryWanted) {
		return dealt, nil
	} else if err == nil {
		o.host.pace.bytesStored.Add(memory)
		o.offerToCache(pack, recipes, true)
	}
	return append(rest, chunks...), err
}

// packRecipe is a chunk or a layer on its way into a pack.
type packRecipe struct {
	*namespace.Recipe
	whole    *namespace.Recipe
	unread   []ident.Pos // They are the sources of whole that the recipe does without.
	past     bool        // Only snapshots have this version.
	unlinked bool        // An unlinked file will hardly be read again.
	folder   ident.Ino   // A small file is packed with the others of its folder.
}

// recipeToPack reads what a flush must know of the next version of a chunk to flush.
func (o flusher) recipeToPack(ctx context.Context, at namespace.DirtyChunk) (r packRecipe, _ error) {
	err := o.commits.View(ctx, func(v commit.View) (err error) {
		if r.whole, r.past, err = v.RecipeToFlush(at); err == nil {
			r.unlinked, err = v.Unlinked(at.Ino)
		}
		if err == nil {
			r.folder, err = v.Folder(at.Ino)
		}
		return err
	})
	return r, err
}

// fillPack assembles the recipes in a new pack. If a source cannot be read, it changes the recipe to do without, and returns nil.
func (o flusher) fillPack(ctx context.Context, recipes []packRecipe) (*tier.Pack, error) {
	pack := o.commits.Store().NewPack()
	for _, recipe := range recipes {
		pack.Reserve(recipe.Name, recipe.Length)
	}
	var changed atomic.Bool
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(chunksAtOnce)
	for i, entry := range pack.Entries() {
		group.Go(func() error {
			r := &recipes[i]
			unread, err := o.assembleInto(groupCtx, r.Recipe, entry.Summed)
			if err == nil && len(unread) > 0 {
				changed.Store(true)
				r.unread = append(r.unread, unread...)
				r.Recipe, err = r.whole.Around(r.unread)
			}
			if err != nil {
				return fmt.Errorf("reading %v back: %w", entry.Name, err)
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil || changed.Load() {
		return nil, err
	}
	return pack, nil
}

// offerToCache sends the chunks to the caches while the pack is on its way to the bucket. Otherwise a reader who came just
// after the commit would go to the bucket. A layer's name stands for these bytes only once they are committed, so the layers
// are sent then.
func (o flusher) offerToCache(pack *tier.Pack, recipes []packRecipe, committed bool) {
	offer := o.host.Cache.Insert
	if o.host.Journal.Congested() { // The copies would take as much of a link as the PUT.
		offer = o.host.Cache.Hold
	}
	for i, entry := range pack.Entries() {
		if entry.Name.Cache = o.cacheID(); !recipes[i].unlinked && !recipes[i].past && entry.Name.IsLayer() == committed {
			offer(entry.Name, entry.Summed)
		}
	}
}

// drainNeedsLink reports whether a drain with a deadline is flushing here, or has calls running late. The copies for the
// caches then wait, so they use only what the flushes leave of the link.
func (h *Host) drainNeedsLink() bool {
	if h.pace.slots.running.Load() == 0 && !h.Journal.Congested() {
		return false
	}
	_, due := h.pace.timeLeft()
	return due
}

// storePack puts a pack in the bucket, and then commits the record that says so.
func (o flusher) storePack(ctx context.Context, pack *tier.Pack, made ...*namespace.Recipe) error {
	var placements []namespace.Placement
	for _, entry := range pack.Entries() {
		placements = append(placements, namespace.Placement{Name: entry.Name, Location: entry.Location})
	}
	if len(placements) == 0 {
		return nil
	}
	appended := false
	// A compaction has no recipes, and gives way by other means.
	putting, stop := o.host.packMemory.untilWanted(ctx, func() bool { return len(made) > 0 && o.host.Tier.ThrottledPut() > 0 })
	err := pack.Put(putting)
	stop()
	if err == nil {
		err = o.record(ctx, func(t *namespace.Txn) error { return t.Packed(pack.Object(), placements, made...) }, func() { appended = true })
	}
	if !appended {
		o.mu.Lock()
		o.emptied = append(o.emptied, pack.Object())
		o.mu.Unlock()
	}
	return err
}
