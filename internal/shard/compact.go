package shard

import (
	"context"
	"fmt"

	"github.com/shoal-fs/shoal/internal/chunk"
	"github.com/shoal-fs/shoal/internal/namespace"
	"github.com/shoal-fs/shoal/internal/tier"
)

// maxCompactedPacks bounds the packs that one round of compaction reads.
const maxCompactedPacks = 16

// compact rewrites what is live in the emptiest packs as one new pack. The caller has the turn.
func (o *owner) compact(ctx context.Context) error {
	var sparse []chunk.Object
	err := o.view(ctx, func(v namespace.View) (err error) {
		sparse, err = v.SparsePacks(maxCompactedPacks)
		return err
	})
	if err != nil {
		return err
	}
	const memory = 3 * packBytes // the pack being read, and the one being made
	if err := o.host.packMemory.Acquire(ctx, memory); err != nil {
		return err
	}
	defer o.host.packMemory.Release(memory)

	var live []tier.PackEntry
	bytes := 0
	for i := 0; i < len(sparse) && bytes < packBytes/2 && len(live) < maxPackChunks; i++ {
		entries, err := o.host.Tier.ReadPack(ctx, o.id, sparse[i])
		if err != nil {
			return fmt.Errorf("compacting: %w", err)
		}
		for _, entry := range entries {
			var isBase bool
			err := o.view(ctx, func(v namespace.View) error {
				recipe, err := v.Recipe(entry.Name.Ino, entry.Name.Index, 0, 0)
				isBase = err == nil && recipe.Base == entry.Location
				return err
			})
			if err != nil {
				return err
			}
			if isBase {
				entry.Summed = entry.Summed.Clone() // so that the rest of the pack can be freed
				live, bytes = append(live, entry), bytes+len(entry.Summed.Data)
			}
		}
	}
	return o.storePack(ctx, live)
}
