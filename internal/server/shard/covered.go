package shard

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/server/namespace"
	"github.com/shoal-fs/shoal/internal/server/shard/commit"
)

// mostCovered bounds the memory of a coveredChunks.
const mostCovered = 1 << 16

// coveredChunks collects the chunks that lose past versions as marks are removed, and then writes afresh those that store too
// much. The summary keeps only the range of their files, which is searched if that work was cut short.
type coveredChunks struct {
	owner  *owner
	set    map[namespace.Address]bool
	failed bool
}

// resume collects what earlier work may have left between two files.
func (c *coveredChunks) resume(first, last ident.Ino) {
	for from := (namespace.Address{Ino: first}); from.Ino != 0 && !c.failed; {
		var found []namespace.Address
		var next namespace.Address
		c.note(c.owner.commits.View(c.owner.ctx, func(v commit.View) (err error) {
			found, next, err = v.Layered(from, last)
			return err
		}))
		for _, at := range found {
			c.set[at] = true
		}
		if from = next; len(c.set) >= mostCovered {
			c.rewrite()
		}
	}
}

// finish rewrites the rest, and forgets the range unless something has failed.
func (c *coveredChunks) finish() {
	if c.rewrite(); !c.failed {
		c.note(c.owner.commits.Update(c.owner.ctx, func(t *namespace.Txn) error {
			t.Summary.CoveredFirst, t.Summary.CoveredLast = 0, 0
			return nil
		}))
	}
}

func (c *coveredChunks) note(err error) {
	c.failed = c.failed || err != nil
	c.owner.logFailure("rewrite the chunks of deleted snapshots", err)
}

// update makes one record of namespace.RemoveMarks.
func (c *coveredChunks) update(build func(*namespace.Txn) error) error {
	if len(c.set) >= mostCovered {
		c.rewrite()
	}
	return snapshotter{c.owner}.updateUnhurried(func(t *namespace.Txn) error {
		err := build(t)
		for at := range t.DroppedVersions {
			c.set[at] = true
			t.NoteCovered(at)
		}
		return err
	})
}

// rewrite takes the flush lock for one pack at a time.
func (c *coveredChunks) rewrite() {
	chunks := slices.SortedFunc(maps.Keys(c.set), func(a, b namespace.Address) int {
		return cmp.Or(cmp.Compare(a.Ino, b.Ino), cmp.Compare(a.Index, b.Index))
	})
	clear(c.set)
	var err error
	for len(chunks) > 0 && err == nil {
		var first *namespace.Recipe
		if first, err = c.recipe(c.owner.ctx, chunks[0]); first == nil {
			chunks = chunks[1:]
			continue
		}
		err = c.owner.withFlushLock(c.owner.ctx, func(f flusher, ctx context.Context) (err error) {
			chunks, err = c.rewritePack(ctx, f, chunks)
			return err
		})
	}
	c.note(err)
}

func (c *coveredChunks) recipe(ctx context.Context, at namespace.Address) (recipe *namespace.Recipe, _ error) {
	err := c.owner.commits.View(ctx, func(v commit.View) (err error) {
		recipe, err = v.RecipeIfCovered(at)
		return err
	})
	return recipe, err
}

// rewritePack returns the chunks that it has not come to. It gives up a pack of which some source cannot be read.
func (c *coveredChunks) rewritePack(ctx context.Context, f flusher, chunks []namespace.Address) (rest []namespace.Address, _ error) {
	if f.tiering.stranded.Load() {
		return nil, nil
	}
	var recipes []packRecipe
	var size int64
	for looked := 0; len(chunks) > 0 && size < compactedLiveBytes && looked < 4*chunksAtOnce; chunks, looked = chunks[1:], looked+1 {
		if recipe, err := c.recipe(ctx, chunks[0]); err != nil {
			return nil, err
		} else if recipe != nil {
			recipes, size = append(recipes, packRecipe{Recipe: recipe, whole: recipe}), size+int64(recipe.Length)
		}
	}
	size = min(size, f.host.PackBytes)
	if err := f.host.packMemory.Acquire(ctx, size); err != nil {
		return nil, err
	}
	defer f.host.packMemory.Release(size)
	pack, err := f.fillPack(ctx, recipes)
	if pack == nil {
		return chunks, err
	}
	var made []*namespace.Recipe
	for _, r := range recipes {
		made = append(made, r.Recipe)
	}
	return chunks, f.storePack(ctx, pack, made...)
}
