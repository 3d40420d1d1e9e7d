package shard

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/shoal-fs/shoal/internal/chunk"
	"github.com/shoal-fs/shoal/internal/flushpolicy"
	"github.com/shoal-fs/shoal/internal/ident"
	"github.com/shoal-fs/shoal/internal/limit"
	"github.com/shoal-fs/shoal/internal/namespace"
	"github.com/shoal-fs/shoal/internal/tier"
)

const (
	packBytes = flushpolicy.PackBytes
	// maxPackBytes bounds a pack whose chunks have grown while it waited. Offsets in a pack have 32 bits.
	maxPackBytes = 2 * packBytes
	// chunksAtOnce are assembled side by side for one pack. Each may wait for its base to come from the bucket.
	chunksAtOnce = 32
)

// maxPackChunks bounds the record that commits a pack.
var maxPackChunks = limit.Declare("chunks in a pack", 8192, 2)

// fullPack is where a flush begins another pack.
var fullPack = limit.Declare[int64]("bytes in a pack", packBytes, 16<<10)

// flushChunks writes the chunks that were dealt into one pack. It takes several if they have grown much since.
func (o *owner) flushChunks(ctx context.Context, chunks []namespace.DirtyChunk) (err error) {
	for len(chunks) > 0 && err == nil {
		chunks, err = o.flushPack(ctx, chunks)
	}
	return err
}

// flushPack returns the chunks for which it had no room.
func (o *owner) flushPack(ctx context.Context, chunks []namespace.DirtyChunk) (rest []namespace.DirtyChunk, _ error) {
	var memory int64
	for _, c := range chunks {
		memory += int64(c.Length)
	}
	if err := o.host.packMemory.Acquire(ctx, memory); err != nil {
		return nil, err
	}
	defer func() { o.host.packMemory.Release(memory) }()

	pack, size := o.store.NewPack(), int64(0)
	var recipes []packRecipe
	for ; len(chunks) > 0; chunks = chunks[1:] {
		recipe, err := o.recipeToPack(ctx, chunks[0].Address)
		if err != nil {
			return nil, err
		}
		if recipe.Flushed() { // or gone
			continue
		}
		recipe.Recipe = recipe.ToPack()
		if size += int64(recipe.Length); size > memory && len(recipes) > 0 {
			if size > maxPackBytes || !o.host.packMemory.TryAcquire(size-memory) {
				break
			}
			memory = size
		}
		recipes = append(recipes, recipe)
	}
	slices.SortStableFunc(recipes, func(a, b packRecipe) int { return cmp.Compare(a.folder, b.folder) })
	made := make([]*namespace.Recipe, len(recipes))
	for i, recipe := range recipes {
		pack.Reserve(recipe.Name, recipe.Length)
		made[i] = recipe.Recipe
	}
	if err := o.fillPack(ctx, pack, recipes); err != nil {
		return nil, err
	}
	return chunks, o.storePack(ctx, pack, made...)
}

// packRecipe is a chunk or a layer on its way into a pack.
type packRecipe struct {
	*namespace.Recipe
	unlinked bool      // so it will hardly be read again
	folder   ident.Ino // of a small file, which is kept with the others from there
}

func (o *owner) recipeToPack(ctx context.Context, at namespace.Address) (r packRecipe, _ error) {
	err := o.view(ctx, func(v namespace.View) (err error) {
		if r.Recipe, err = v.Recipe(at.Ino, at.Index, 0, chunk.Size); err == nil {
			r.unlinked, err = v.Unlinked(at.Ino)
		}
		if err == nil {
			r.folder, err = v.Folder(at.Ino)
		}
		return err
	})
	return r, err
}

// fillPack assembles the chunks that the pack has reserved room for, and offers them to the cache.
func (o *owner) fillPack(ctx context.Context, pack *tier.Pack, recipes []packRecipe) error {
	entries := pack.Entries()
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(chunksAtOnce)
	for i, recipe := range recipes {
		group.Go(func() error {
			if err := o.assembleInto(groupCtx, recipe.Recipe, entries[i].Summed); err != nil {
				return fmt.Errorf("reading %v back: %w", recipe.Name, err)
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	// The chunks travel while the pack does. Otherwise a reader who came just after the commit would go to the bucket.
	// A layer does not, since its name stands for these bytes only once they are committed.
	for i, entry := range entries {
		if entry.Name.Cache = o.cacheID(); !recipes[i].Scarred && !recipes[i].unlinked && !entry.Name.IsLayer() {
			o.host.Cache.Insert(entry.Name, entry.Summed)
		}
	}
	return nil
}

// storePack puts a pack in the bucket, and then commits the record that says so.
func (o *owner) storePack(ctx context.Context, pack *tier.Pack, made ...*namespace.Recipe) error {
	var placements []namespace.Placement
	for _, entry := range pack.Entries() {
		placements = append(placements, namespace.Placement{Name: entry.Name, Location: entry.Location})
	}
	if len(placements) == 0 {
		return nil
	}
	appended := false
	err := pack.Put(ctx)
	if err == nil {
		err = o.apply(ctx, &edit{
			build:    func(t *namespace.Txn) error { return t.Packed(pack.Object(), placements, made...) },
			appended: func() { appended = true },
		})
	}
	if !appended {
		o.mu.Lock()
		o.emptied = append(o.emptied, pack.Object())
		o.mu.Unlock()
	}
	return err
}
