package shard

import (
	"context"
	"fmt"
	"slices"

	"github.com/shoal-fs/shoal/internal/chunk"
	"github.com/shoal-fs/shoal/internal/namespace"
	"github.com/shoal-fs/shoal/internal/tier"
	"github.com/shoal-fs/shoal/internal/wire"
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

	pack, chunks, bytes, read := o.store.NewPack(), 0, 0, 0
	for ; read < len(sparse) && bytes < packBytes/2 && chunks < maxPackChunks; read++ {
		live, err := o.liveChunks(ctx, sparse[read])
		if err != nil {
			return fmt.Errorf("compacting: %w", err)
		}
		for _, entry := range live {
			pack.Add(entry.Name, entry.Summed)
			chunks, bytes = chunks+1, bytes+len(entry.Summed.Data)
		}
	}
	if err := o.storePack(ctx, pack); err != nil {
		return err
	}
	// A pack that is still needed now has chunks that cannot be read. It stays, for fsck and for an operator.
	return o.update(ctx, func(t *namespace.Txn) error {
		for _, object := range sparse[:read] {
			if err := t.WriteOffPack(object); err != nil {
				return err
			}
		}
		return nil
	})
}

// liveChunks returns the chunks that have their base in a pack, but for those of which there is no good copy.
func (o *owner) liveChunks(ctx context.Context, pack chunk.Object) (live []tier.PackEntry, _ error) {
	contents, err := o.host.Tier.ReadPack(ctx, o.id, pack)
	if wire.Is(err, wire.Stale) {
		contents.Fault = err
	} else if err != nil {
		return nil, err
	}
	if contents.Fault != nil {
		o.logger.Error("a pack is damaged: `shoal fsck` names the files", "key", tier.Key(o.id, pack), "error", contents.Fault)
	}
	for i, entry := range slices.Concat(contents.Sound, contents.Damaged) {
		var isBase bool
		err := o.view(ctx, func(v namespace.View) error {
			recipe, err := v.Recipe(entry.Name.Ino, entry.Name.Index, 0, 0)
			isBase = err == nil && recipe.Base == entry.Location
			return err
		})
		if err == nil && isBase && i >= len(contents.Sound) {
			cached := entry.Name
			cached.Cache = o.cacheID()
			entry.Summed, err = o.host.Cache.Chunk(ctx, cached, entry.Location)
		}
		if err != nil && !unreadable(err) {
			return nil, err
		}
		if err == nil && isBase {
			entry.Summed = entry.Summed.Clone() // so that the rest of the pack can be freed
			live = append(live, entry)
		}
	}
	return live, nil
}
