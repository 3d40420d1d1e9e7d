package shard

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/proto/chunk"
	"github.com/shoal-fs/shoal/internal/proto/config"
	"github.com/shoal-fs/shoal/internal/server/namespace"
	"github.com/shoal-fs/shoal/internal/server/shard/commit"
	"github.com/shoal-fs/shoal/internal/server/tier"
)

// checkpoint writes the state to the bucket and commits that checkpoint, which lets the log be trimmed. Only then does it delete
// the objects that only the previous checkpoint needed.
func (o flusher) checkpoint(ctx context.Context) error {
	return o.commitCheckpoint(ctx, freeUnneeded)
}

// freeing says what a checkpoint does with the records and objects that its state does not need.
type freeing bool

const (
	freeUnneeded   freeing = true
	keepEverything freeing = false
)

func (o flusher) commitCheckpoint(ctx context.Context, mode freeing) error {
	if err := o.host.RecordLife(ctx, o.host.config.Load()); err != nil {
		return err
	}
	var (
		next    config.Checkpoint
		trimmed = o.log.LastCheckpoint().TrimThrough
		frozen  *tier.Frozen
		pending []*commit.Record
		emptied int // It counts the objects that no record after next.Through needs.
	)
	err := o.commits.Inspect(ctx, func() error {
		oldest, err := namespace.View{Map: o.commits.Store()}.OldestPatch()
		if err != nil {
			return err
		}
		next.Through, next.TrimThrough = o.commits.Last(), o.commits.Last()
		if oldest != 0 && RuleTrimFlushed.Kept() {
			next.TrimThrough, o.oldestPatch = max(oldest-1, trimmed), oldest
		}
		if mode == keepEverything {
			next.TrimThrough = trimmed
		}
		if o.log.HasOnlySkipped() { // Only a run has a seal, and a salvage expects one wherever the log has been trimmed.
			o.commits.RestateSummary()
			o.noteOverlay()
		}
		digest := digestOf(o.commits.Store(), oldest)
		frozen, pending, emptied = o.commits.Freeze(), o.commits.Pending(), len(o.emptied)
		frozen.Digest, frozen.Note = digest, o.markAt(next.Through).Note(o.cacheID())
		return nil
	})
	if err != nil {
		return err
	}
	// A salvage replays the log on top of whatever seal it finds, so none may describe a record that another owner replaces.
	if err := o.log.Wait(ctx, next.Through); err != nil {
		return err
	}
	manifest, obsolete, err := frozen.Write(ctx)
	if err != nil {
		return fmt.Errorf("writing a run: %w", err)
	}
	next.Manifest = manifest
	o.mu.Lock()
	o.emptied = slices.Insert(o.emptied, 0, obsolete...)
	emptied += len(obsolete)
	o.noteOverlay()
	o.commits.Wake()
	o.mu.Unlock()

	if err := o.commits.AwaitVisible(ctx, pending); err != nil {
		return err
	}
	if err := o.log.Checkpoint(ctx, next); err != nil {
		return fmt.Errorf("committing a checkpoint: %w", err)
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	if mode == freeUnneeded {
		o.tiering.retired = 0
	}
	if mode == freeUnneeded && emptied > 0 && o.tiering.keepers == 0 {
		o.tiering.unneeded = append(o.tiering.unneeded, o.emptied[:emptied]...)
		if o.emptied = slices.Delete(o.emptied, 0, emptied); len(o.tiering.unneeded) == emptied {
			o.spawn(o.deleteUnneeded)
		}
	}
	return nil
}

// keepObjects keeps every object that the state needs now from being deleted, until release is called.
func (o *owner) keepObjects() (release func()) {
	count := func(by int) {
		o.mu.Lock()
		defer o.mu.Unlock()
		o.tiering.keepers += by
	}
	count(+1)
	return func() { count(-1) }
}

// deleteUnneeded deletes unneeded objects until there are none. At most one runs for each shard, and the next owner sweeps
// up what it leaves.
func (o *owner) deleteUnneeded() {
	for more := true; more; {
		var batch []chunk.Object
		o.retryUntilDone("delete objects", func() error { // Each try takes the newest objects too, in case the store holds on to an old one.
			o.mu.Lock()
			batch = slices.Clone(o.tiering.unneeded)
			o.mu.Unlock()
			err := o.deleteUnlessFenced(batch)
			if left, some := errors.AsType[tier.UndeletedError](err); some {
				o.mu.Lock()
				defer o.mu.Unlock()
				o.tiering.unneeded, batch = slices.Replace(o.tiering.unneeded, 0, len(batch), left.Objects...), left.Objects
			}
			return err
		})
		o.mu.Lock()
		o.tiering.unneeded = slices.Delete(o.tiering.unneeded, 0, len(batch))
		more = len(o.tiering.unneeded) > 0
		o.mu.Unlock()
	}
}

// sweepOnce tries the sweep until one succeeds. It runs beside the flushes, since listing a large shard takes minutes.
func (o *owner) sweepOnce() {
	every := o.collectEvery()
	for pause := o.within(4 * every); clock.Sleep(o.ctx, pause) == nil && !o.life.hasStopped(); pause = every + o.within(every) {
		err := o.sweep(tier.WithBackgroundPriority(o.ctx))
		if o.logFailure("look for stray objects", err); err == nil {
			return
		}
	}
}

// sweep finds objects that earlier owners wrote and never committed, or never got to delete. No later owner can
// commit them, and those of later owners are never touched, so a woken old owner can do no harm.
// What it finds waits for a checkpoint that has yet to freeze the state.
func (o *owner) sweep(ctx context.Context) error {
	o.mu.Lock()
	runs, salvaged := o.commits.Store().Runs(), o.commits.Summary().Salvaged
	o.mu.Unlock()
	return o.host.Tier.List(ctx, o.id, func(object chunk.Object) error {
		if object.Epoch >= o.epoch && RuleSweepOldEpoch.Kept() || object.Epoch < salvaged && RuleSweepSparesSalvaged.Kept() ||
			slices.Contains(runs, object) {
			return nil
		}
		return o.commits.View(ctx, func(v commit.View) error {
			needed, err := v.NeedsPack(object)
			if err == nil && !needed {
				o.emptied = append(o.emptied, object)
				o.tiering.swept.Store(true)
			}
			return err
		})
	})
}
