package shard

import (
	"context"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/shoal-fs/shoal/internal/chunk"
	"github.com/shoal-fs/shoal/internal/ident"
	"github.com/shoal-fs/shoal/internal/namespace"
	"github.com/shoal-fs/shoal/internal/tier"
)

const (
	packBytes = 32 << 20
	// maxPackChunks bounds the record that commits a pack.
	maxPackChunks = 8192
	// packsPerRound are written side by side, between two checkpoints.
	packsPerRound = 8
	// packMemory bounds the bytes in packs under way on one node.
	packMemory = packsPerRound * (packBytes + chunk.Size)
)

// flush moves one round of dirty chunks to the bucket, oldest first, and lets go of the patches that only they needed.
// Every record up to through is visible. The caller has the turn.
func (o *owner) flush(ctx context.Context, through ident.Pos) error {
	round, reached, err := o.pickRound(ctx, through)
	if err != nil {
		return err
	}
	group, groupCtx := errgroup.WithContext(ctx)
	for _, chunks := range round {
		group.Go(func() error { return o.flushPack(groupCtx, chunks) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	for more := true; more; {
		err := o.update(ctx, func(t *namespace.Txn) (err error) {
			more, err = t.RetirePatches(reached)
			return err
		})
		if err != nil {
			return err
		}
	}
	o.mu.Lock()
	o.oldestPatch = max(o.oldestPatch, reached+1)
	o.mu.Unlock()
	return nil
}

// pickRound deals dirty chunks into packs. It takes the lock for one batch of patches at a time.
func (o *owner) pickRound(ctx context.Context, through ident.Pos) (round [][]namespace.DirtyChunk, reached ident.Pos, _ error) {
	taken := map[namespace.Address]bool{}
	room, packRoom := int64(packsPerRound*packBytes), int64(0)
	for reached < through && room > 0 && len(taken) < packsPerRound*maxPackChunks {
		var dirty []namespace.DirtyChunk
		after := reached
		err := o.view(ctx, func(v namespace.View) (err error) {
			dirty, reached, err = v.Dirty(after, through, room, taken)
			return err
		})
		if err != nil {
			return nil, 0, err
		}
		for _, c := range dirty {
			if packRoom <= 0 || len(round[len(round)-1]) == maxPackChunks {
				round, packRoom = append(round, nil), packBytes
			}
			round[len(round)-1] = append(round[len(round)-1], c)
			taken[c.Address] = true
			room -= int64(c.Length)
			packRoom -= int64(c.Length)
		}
	}
	return round, reached, nil
}

func (o *owner) flushPack(ctx context.Context, chunks []namespace.DirtyChunk) error {
	var bytes int64
	for _, c := range chunks {
		bytes += int64(c.Length)
	}
	if err := o.host.packMemory.Acquire(ctx, bytes); err != nil {
		return err
	}
	defer o.host.packMemory.Release(bytes)

	var entries []tier.PackEntry
	for _, c := range chunks {
		recipe, err := o.wholeChunk(ctx, c.Address)
		if err != nil {
			return err
		}
		if recipe.Clean() { // or gone
			continue
		}
		summed, err := o.assembleWhole(ctx, recipe)
		if err != nil {
			return fmt.Errorf("reading %v back: %w", recipe.Name, err)
		}
		entries = append(entries, tier.PackEntry{Name: recipe.Name, Summed: summed})
	}
	if err := o.storePack(ctx, entries); err != nil {
		return err
	}
	for _, entry := range entries {
		entry.Name.Cache = o.cacheID()
		o.host.Cache.Insert(entry.Name, entry.Summed)
	}
	return nil
}

// storePack puts chunks in the bucket, and then commits the record that says so.
func (o *owner) storePack(ctx context.Context, entries []tier.PackEntry) error {
	if len(entries) == 0 {
		return nil
	}
	pack := o.store.NewPack()
	placements := make([]namespace.Placement, len(entries))
	for i, entry := range entries {
		placements[i] = namespace.Placement{Name: entry.Name, Location: pack.Add(entry.Name, entry.Summed)}
	}
	appended := false
	err := pack.Put(ctx)
	if err == nil {
		err = o.apply(ctx, &edit{
			build:    func(t *namespace.Txn) error { return t.Packed(pack.Object(), placements) },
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

// flushAll returns once all that is visible now is in the bucket, under a checkpoint. The caller has the turn.
func (o *owner) flushAll(ctx context.Context) error {
	o.mu.Lock()
	through, pending := o.last, append([]*change(nil), o.pending.changes...)
	o.mu.Unlock()
	if err := o.awaitVisible(ctx, pending); err != nil {
		return err
	}
	for o.log.LastCheckpoint().TrimThrough < through {
		if err := o.flush(ctx, through); err != nil {
			return err
		}
		if err := o.checkpoint(ctx); err != nil {
			return err
		}
	}
	return nil
}
