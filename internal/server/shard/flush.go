package shard

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/chunk"
	"github.com/shoal-fs/shoal/internal/server/flushpolicy"
	"github.com/shoal-fs/shoal/internal/server/namespace"
	"github.com/shoal-fs/shoal/internal/server/shard/commit"
)

const (
	// packsPerRound are written side by side, between two checkpoints.
	packsPerRound = 8
	// packMemory bounds the bytes in packs under way on one node. A shard leaves the others room for one, since the store
	// may throttle its prefix alone.
	packMemory = (packsPerRound + 1) * (packBytes + chunk.Size)

	tryFlushingFor = 3 * time.Second
)

// round is the work of one flush.
type round struct {
	packs   [][]namespace.DirtyChunk
	spared  map[namespace.Address]bool
	reached ident.Pos // Every dirty chunk with a patch up to here is in packs or in spared.
}

// flush moves one round of dirty chunks to the bucket, oldest first, and lets go of the patches that only they needed.
// It leaves out unlinked files that were clean at spareAfter. Every record up to through is visible.
func (o flusher) flush(ctx context.Context, through, spareAfter ident.Pos) error {
	err := o.flushRound(ctx, through, spareAfter)
	if unreadable(err) {
		o.tiering.stuck.Store(true)
	} else if err == nil && o.tiering.stuck.Swap(false) {
		o.mu.Lock()
		defer o.mu.Unlock()
		o.commits.Wake()
	}
	return err
}

// flushRound writes the packs of one round, and then retires their patches.
func (o flusher) flushRound(ctx context.Context, through, spareAfter ident.Pos) error {
	if o.tiering.stranded.Load() {
		return errStranded
	}
	defer o.checkpointBeside(ctx)()
	r, err := o.pickRound(ctx, through, spareAfter)
	if err != nil {
		return err
	}
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(max(1, int(o.host.PackBytes/(packBytes+chunk.Size))-1))
	for _, chunks := range r.packs {
		group.Go(func() error { return o.flushChunks(groupCtx, chunks, r.reached) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	var left flushpolicy.Spared
	for left.Through < r.reached {
		var batch flushpolicy.Spared
		var retired int64
		err := o.record(ctx, func(t *namespace.Txn) (err error) {
			dirty := t.Summary.DirtyBytes
			batch.Through, batch.Bytes, err = t.RetirePatches(left.Through, r.reached, r.spared)
			retired = dirty - t.Summary.DirtyBytes
			return err
		}, func() { o.tiering.retired += retired })
		if err != nil {
			return err
		}
		left = flushpolicy.Spared{Through: batch.Through, Bytes: left.Bytes + batch.Bytes}
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.tiering.spared = left; len(r.spared) == 0 {
		o.tiering.spared, o.oldestPatch = flushpolicy.Spared{}, max(o.oldestPatch, r.reached+1)
	}
	return nil
}

// pickRound deals dirty chunks into packs. It takes the shard's lock for one batch of patches at a time.
func (o flusher) pickRound(ctx context.Context, through, spareAfter ident.Pos) (r round, _ error) {
	r.spared = map[namespace.Address]bool{}
	taken := map[namespace.Address]bool{}
	room, mostChunks, packed := packsPerRound*fullPack.Value(), packsPerRound*maxPackChunks.Value(), int64(0)
	for r.reached < through && room > 0 && len(taken)-len(r.spared) < mostChunks {
		var dirty []namespace.DirtyChunk
		after, maySpare := r.reached, len(r.spared) < mostChunks
		err := o.commits.View(ctx, func(v commit.View) (err error) {
			dirty, r.reached, err = v.Dirty(after, through, room, taken)
			for i := 0; err == nil && i < len(dirty); i++ {
				dirty[i].Length, err = packedWeight(v.View, dirty[i])
			}
			for i := 0; err == nil && maySpare && o.commits.Summary().Orphans > 0 && i < len(dirty); i++ {
				var unlinked bool
				if c := dirty[i]; c.Since > spareAfter {
					if unlinked, err = v.Unlinked(c.Ino); unlinked && err == nil {
						r.spared[c.Address] = true
					}
				}
			}
			return err
		})
		if err != nil {
			return round{}, err
		}
		for _, c := range dirty {
			if taken[c.Address] = true; r.spared[c.Address] {
				continue
			}
			if len(r.packs) == 0 || fullPack.Reached(packed) || maxPackChunks.Reached(len(r.packs[len(r.packs)-1])) {
				r.packs, packed = append(r.packs, nil), 0
			}
			r.packs[len(r.packs)-1] = append(r.packs[len(r.packs)-1], c)
			room -= int64(c.Length)
			packed += int64(c.Length)
		}
	}
	return r, nil
}

// packedWeight returns how much of a pack a chunk is dealt: what it will store, or the share of the pack's record that it
// will take if that is more. A small write to a large chunk stores little.
func packedWeight(v namespace.View, c namespace.DirtyChunk) (uint32, error) {
	if !c.MayBeLayered() {
		return c.Length, nil
	}
	recipe, _, err := v.RecipeToFlush(c)
	if err != nil {
		return 0, err
	}
	recipe = recipe.ToPack()
	return max(recipe.Length, uint32(min(int64(c.Length), recipe.RecordBytes()*2*packBytes/maxPackRecord.Value()))), nil
}

// tryFlushing starts to read the metadata that every flush needs, to learn whether the shard can flush at all. An owner
// serves before it has read that metadata, and a burst could fill the journals before its first flush. A bucket that does
// not answer says nothing about this shard.
func (o *owner) tryFlushing() {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.tiering.trying.Store(true)
	o.spawn(func() {
		ctx, cancel := context.WithTimeout(o.ctx, tryFlushingFor)
		defer cancel()
		err := o.commits.View(ctx, func(v commit.View) error {
			_, _, err := v.Dirty(0, o.commits.Last(), 0, nil)
			return err
		})
		o.mu.Lock()
		defer o.mu.Unlock()
		if unreadable(err) {
			o.tiering.stuck.Store(true)
		}
		o.tiering.trying.Store(false)
		o.commits.Wake()
	})
}

// flushAcknowledged is flushAll for an operator. It first waits for the shard's intents to be resolved, because a
// transaction may have been acknowledged while this shard has only its intent, and the coordinator does not keep its
// decision for a salvage to find.
func (o *owner) flushAcknowledged(ctx context.Context) error {
	if RuleFlushResolves.Kept() {
		if err := o.awaitIntents(ctx); err != nil {
			return err
		}
	}
	return o.withFlushLock(ctx, flusher.flushAll)
}

// flushAll returns once all that is visible now is in the bucket, under a checkpoint.
func (o flusher) flushAll(ctx context.Context) error {
	o.mu.Lock()
	through, pending := o.commits.Last(), o.commits.Pending()
	o.mu.Unlock()
	if err := o.commits.AwaitVisible(ctx, pending); err != nil {
		return err
	}
	for o.log.LastCheckpoint().TrimThrough < through || o.hasPatchThrough(through) {
		if err := o.flush(ctx, through, flushpolicy.SpareNothing); err != nil {
			return err
		}
		if err := o.checkpoint(ctx); err != nil {
			return err
		}
	}
	return nil
}

// hasPatchThrough reports whether a patch at or before pos may be unflushed. That can be true of a trimmed position only
// after a salvage by release 0.1.
func (o flusher) hasPatchThrough(pos ident.Pos) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.commits.Summary().Patches > 0 && o.oldestPatch <= pos
}
