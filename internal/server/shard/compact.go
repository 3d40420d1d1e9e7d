package shard

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/proto/chunk"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/server/flushpolicy"
	"github.com/shoal-fs/shoal/internal/server/namespace"
	"github.com/shoal-fs/shoal/internal/server/shard/commit"
	"github.com/shoal-fs/shoal/internal/server/tier"
)

// One round of compaction reads up to maxCompactedPacks, and stops adding them at either of these sizes.
const (
	maxCompactedPacks  = 16
	compactedLiveBytes = packBytes / 2
	compactedReadBytes = 2 * packBytes
)

// While a shard's data is being deleted, a pack is left alone for youthFlushes times FlushAfter. What is left of it usually goes next.
const youthFlushes = 5

// agingPause is how long compaction rests when every sparse pack is too young.
const agingPause = time.Hour

// errCompacting marks the errors that keep no flush from ending.
var errCompacting = errors.New("compacting")

// errCrowded puts a compaction off. If it queued for memory, the node's flushes would queue behind it.
var errCrowded = errors.New("the node has too many packs under way")

// errPressed ends a compaction that holds the flush lock while writers will soon wait for a flush.
var errPressed = errors.New("the journal is filling")

// lookForWritersEvery is how often a compaction checks whether the journal is filling.
const lookForWritersEvery = 100 * time.Millisecond

// compactUnlessPressed runs compact, which may take long over cold metadata, and cuts it short at the pressure under which
// none would begin. Once the journal is full it is too late, since the checkpoint after a compaction cannot be cut short.
func (o flusher) compactUnlessPressed(ctx context.Context) error {
	defer o.checkpointBeside(ctx)()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go func() {
		for clock.Sleep(ctx, lookForWritersEvery) == nil {
			if o.log.Pressure() > flushpolicy.HighPressure {
				cancel(errPressed)
				o.tiering.wake()
			}
		}
	}()
	if err := o.compact(ctx); err != nil {
		return fmt.Errorf("%w: %w", errCompacting, cmp.Or(context.Cause(ctx), err))
	}
	return nil
}

// compact rewrites what is live in the emptiest packs as one new pack.
func (o flusher) compact(ctx context.Context) error {
	var sparse []namespace.SparsePack
	writtenBy := fsop.Time(math.MaxInt64)
	now, absent := o.host.Clock.Now(), &o.tiering.absent
	age, pause := o.host.Tier.PackMinimumAge(), agingPause // A younger pack would be paid for twice.
	if age == 0 && now < o.tiering.dyingUntil {
		age, pause = youthFlushes*o.host.FlushAfter, o.collectEvery()/2
	}
	if age > 0 {
		writtenBy = fsop.Time(o.host.Clock.Wall().Add(-age).UnixNano())
	}
	err := o.commits.View(ctx, func(v commit.View) (err error) {
		sparse, err = v.SparsePacks(maxCompactedPacks+absent.most(), writtenBy, o.host.Clock.Wall())
		return err
	})
	if err != nil {
		return err
	}
	if len(sparse) == 0 && age > 0 {
		o.tiering.compactAfter = now.Add(pause)
		return nil
	}
	sparse = slices.DeleteFunc(sparse, func(p namespace.SparsePack) bool { return absent.has(p.Object, now) })
	if sparse = sparse[:min(len(sparse), maxCompactedPacks)]; len(sparse) == 0 {
		o.tiering.compactAfter = now.Add(longestCollectEvery)
		return nil
	}
	var count int
	var stored, live int64
	for ; count < len(sparse) && live < compactedLiveBytes && stored < min(compactedReadBytes, o.host.PackBytes/4); count++ {
		stored, live = stored+sparse[count].Stored, live+sparse[count].Live
	}
	memory := min(stored+live, o.host.PackBytes)
	if !o.host.packMemory.TryAcquire(memory) {
		return errCrowded
	}
	defer o.host.packMemory.Release(memory)

	kept, unread := make([][]liveChunk, count), make([]bool, count)
	group, groupCtx := errgroup.WithContext(ctx)
	for i := range kept {
		group.Go(func() (err error) {
			kept[i], err = o.liveChunks(groupCtx, sparse[i].Object)
			if unread[i] = wire.Is(err, wire.Stale) || wire.Is(err, wire.BucketDenied); unread[i] {
				o.logger.Error("a pack cannot be read: `shoal fsck` names the files", "key", tier.Key(o.id, sparse[i].Object), "error", err)
				absent.add(sparse[i].Object, o.host.Clock.Now())
				return nil
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	var moving []liveChunk
	var moved int
	for record := int64(0); moved < count && !maxPackChunks.Reached(len(moving)) && !maxPackRecord.Reached(record); moved++ {
		for _, c := range kept[moved] {
			moving, record = append(moving, c), record+c.recordBytes
		}
	}
	for len(moving) > 0 {
		pack := o.commits.Store().NewPack()
		for record := int64(0); len(moving) > 0 && !maxPackRecord.Reached(record); moving = moving[1:] {
			pack.Add(moving[0].Name, moving[0].Summed)
			record += moving[0].recordBytes
		}
		if err := o.storePack(ctx, pack); err != nil {
			return err
		}
	}
	// A pack that was read, and is still needed now, has damaged chunks. It stays, for fsck and for an operator.
	return o.record(ctx, func(t *namespace.Txn) error {
		for i, old := range sparse[:moved] {
			if unread[i] {
				continue
			}
			if err := t.WriteOffPack(old.Object); err != nil {
				return err
			}
		}
		return nil
	}, nil)
}

// liveChunk is a base or a layer that is to be moved, with what that adds to a record.
type liveChunk struct {
	tier.PackEntry
	recordBytes int64
}

// liveChunks returns the bases and layers in a pack that are in use, but for those of which there is no good copy. If it
// could not read the metadata of some, it returns the others with a wire.Stale.
func (o flusher) liveChunks(ctx context.Context, pack chunk.Object) (live []liveChunk, unknown error) {
	contents, err := o.host.Tier.ReadPack(ctx, o.id, pack)
	if err != nil {
		return nil, err
	}
	if contents.Fault != nil {
		o.logger.Error("a pack is damaged: `shoal fsck` names the files", "key", tier.Key(o.id, pack), "error", contents.Fault)
	}
	for i, entry := range slices.Concat(contents.Sound, contents.Damaged) {
		var used bool
		var recordBytes int64
		err := o.commits.View(ctx, func(v commit.View) (err error) {
			used, recordBytes, err = v.InUse(namespace.Placement{Name: entry.Name, Location: entry.Location}, o.commits.Summary().HasPieces)
			return err
		})
		if unreadable(err) {
			unknown = wire.Errorf(wire.Stale, "the metadata of %v cannot be read: %v", entry.Name, err)
		}
		if err == nil && used && i >= len(contents.Sound) {
			entry.Summed, err = o.forFlush().packed(ctx, namespace.Placement{Name: entry.Name, Location: entry.Location})
		}
		if err != nil && !unreadable(err) {
			return nil, err
		}
		if err == nil && used {
			live = append(live, liveChunk{entry, recordBytes})
		}
	}
	return live, unknown
}
