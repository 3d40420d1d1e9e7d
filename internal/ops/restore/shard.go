package restore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/proto/audit"
	"github.com/shoal-fs/shoal/internal/proto/chunk"
	"github.com/shoal-fs/shoal/internal/proto/config"
	"github.com/shoal-fs/shoal/internal/server/namespace"
	"github.com/shoal-fs/shoal/internal/server/tier"
	"github.com/shoal-fs/shoal/internal/server/watermark"
)

const (
	blockCacheBytes = 16 << 20
	// unreadableAfter is how long the source may fail every read of one object, while it answers others.
	unreadableAfter = time.Minute
)

// shard is the restore of one shard. It has ways of its own to both buckets, since stores throttle each prefix apart.
type shard struct {
	plan       *Plan
	id         ident.Shard
	checkpoint config.Checkpoint
	from, to   *tier.Tier
	copied     int64 // its part of Progress.Copied, under the plan's mu
	// fresh, if set, is given the state that the source's snapshot has.
	fresh *tier.Store
}

// inventory is what a shard's checkpoint needs of the source.
type inventory struct {
	snapshot *tier.Snapshot
	runs     []chunk.Object
	// packs has those that the source holds, each with the chunks that files need.
	packs map[chunk.Object][]namespace.Placement
	// sizes has those of the source's objects, and held those of the target's.
	sizes, held map[chunk.Object]int64
	// listed has all the packs of a backup's checkpoint, needed or not, each with the least size that it can have.
	listed map[chunk.Object]int64
}

func (p *Plan) newShard(id ident.Shard) *shard {
	from := tier.Options{Bucket: p.o.Source.bucket, ReadOnly: true, Impatient: true, Random: p.o.Random, Log: p.o.Log, MemoryBytes: blockCacheBytes}
	to := tier.Options{Bucket: p.o.Target, Impatient: true, Random: p.o.Random, Log: p.o.Log, MemoryBytes: blockCacheBytes}
	return &shard{plan: p, id: id, checkpoint: p.o.Source.shards[id], from: tier.New(from), to: tier.New(to)}
}

// withInventory reads all of the shard's metadata, and notes the flaws that this shows. It calls use unless the shard is
// empty or its metadata is not whole.
func (s *shard) withInventory(ctx context.Context, use func(*inventory) error) (err error) {
	if len(s.checkpoint.Manifest) == 0 {
		return nil
	}
	needs := new(inventory)
	listing := ctx
	ctx = tier.AsFallible(ctx, unreadableAfter)
	store, err := s.from.Open(ctx, s.id, 0, s.checkpoint.Manifest)
	if wire.Is(err, wire.Corrupt) {
		s.plan.addFlaw(Flaw{Key: config.ShardPrefix(s.id), What: fmt.Sprint("lacks a sound list of its runs: ", err), Metadata: true})
		return nil
	} else if err != nil {
		return err
	}
	if needs.snapshot = store.Snapshot(); s.plan.o.Source.Backup == "" { // a tree from a backup gets fresh runs
		needs.runs = store.Runs()
	}
	release, err := s.plan.roomFor(ctx, needs.snapshot)
	if err != nil {
		return err
	}
	defer release()

	if err = s.readState(ctx, needs); errors.Is(err, errKeysLost) {
		return nil // outdated keys may show, and name packs that are rightly gone
	} else if err != nil {
		return err
	}
	if needs.sizes, err = s.from.Sizes(listing, s.id, slices.AppendSeq(store.Runs(), maps.Keys(needs.packs))...); err != nil {
		return err
	}
	for pack := range needs.packs {
		if needs.sizes[pack] == 0 {
			s.plan.addFlaw(Flaw{Key: tier.Key(s.id, pack), What: "is missing"})
			delete(needs.packs, pack)
		}
	}
	return use(needs)
}

// roomFor waits until some runs may be held in memory.
func (p *Plan) roomFor(ctx context.Context, runs *tier.Snapshot) (release func(), _ error) {
	weight := min(runs.RunBytes(), metadataAtOnce)
	return func() { p.metadata.Release(weight) }, p.metadata.Acquire(ctx, weight)
}

var errKeysLost = errors.New("some metadata cannot be read")

// readState finds what the new tree needs of each pack. If it fails with errKeysLost, it has noted the flaws.
func (s *shard) readState(ctx context.Context, needs *inventory) (err error) {
	auditor, rows := namespace.NewAuditor(s.id, new(audit.ShardReport), nil), sortedRows{}
	var damage []tier.RunDamage
	snapshot := s.plan.o.Source.snapshot
	if snapshot == 0 {
		damage, err = needs.snapshot.Walk(ctx, "", "", auditor.Take)
	} else {
		damage, err = needs.snapshot.WalkAll(ctx, rows.add)
	}
	for _, d := range damage {
		if d.LosesKeys() {
			s.plan.addFlaw(Flaw{Key: d.Key, What: describe(d.Cause), Metadata: true})
			err = cmp.Or(err, errKeysLost)
		}
	}
	if needs.packs = auditor.Bases; err != nil || snapshot == 0 {
		return err
	}
	if needs.listed, err = packsIn(rows); err != nil {
		return err
	}
	var set func(key string, value []byte)
	if s.fresh != nil {
		set = s.fresh.Set
	}
	needs.packs, err = namespace.Extract(rows.walk, snapshot, set)
	return err
}

func packsIn(state namespace.Map) (map[chunk.Object]int64, error) {
	packs := map[chunk.Object]int64{}
	return packs, namespace.View{Map: state}.EachPack(func(pack chunk.Object, data int64) { packs[pack] = tier.LeastPackSize(data) })
}

func describe(damage error) string {
	if wire.Is(damage, wire.Stale) {
		return "is missing"
	}
	return fmt.Sprint("cannot be read: ", damage)
}

func (i *inventory) objects() []chunk.Object {
	return slices.AppendSeq(slices.Clone(i.runs), maps.Keys(i.packs))
}

func (i *inventory) entries(pack chunk.Object) (needed []tier.PackEntry) {
	for _, c := range i.packs[pack] {
		needed = append(needed, tier.PackEntry{Name: c.Name, Location: c.Location})
	}
	return needed
}

// examine counts what there is to copy.
func (s *shard) examine(ctx context.Context) error {
	defer s.plan.advance(func(p *Progress) { p.Examined++ })
	return s.withInventory(ctx, func(needs *inventory) error {
		s.count(needs)
		return nil
	})
}

// count adds an inventory to the progress, and returns what it has added.
func (s *shard) count(needs *inventory) (added Progress) {
	for _, object := range needs.objects() {
		added.Objects, added.Bytes = added.Objects+1, added.Bytes+needs.sizes[object]
	}
	s.plan.advance(func(p *Progress) { p.Objects, p.Bytes = p.Objects+added.Objects, p.Bytes+added.Bytes })
	return added
}

// restore returns the shard's checkpoint in the new tree, which counts only if no flaw stands against it.
func (s *shard) restore(ctx context.Context, epoch ident.Epoch, life ident.CacheID) (restored config.Checkpoint, err error) {
	if restored = s.checkpoint; s.plan.o.Source.Backup != "" {
		if s.fresh, err = s.to.Open(ctx, s.id, epoch, nil); err != nil {
			return restored, err
		}
	}
	err = s.withInventory(ctx, func(needs *inventory) error {
		runsWhole, err := s.copyObjects(ctx, needs, sendIfLacking)
		if runsWhole && err == nil {
			restored, err = s.seal(ctx, epoch, life)
		}
		return err
	})
	return restored, err
}

// sender sees to it that the target has one object, or notes a flaw. held is the size of the target's copy, or zero.
type sender func(ctx context.Context, s *shard, needs *inventory, object chunk.Object, held int64) (sent bool, _ error)

// copyObjects calls send for each object that the shard needs.
func (s *shard) copyObjects(ctx context.Context, needs *inventory, send sender) (runsWhole bool, err error) {
	if needs.held == nil {
		if needs.held, err = s.to.Sizes(ctx, s.id); err != nil {
			return false, err
		}
	}
	var runLost atomic.Bool
	group, ctx := errgroup.WithContext(tier.AsFallible(ctx, unreadableAfter))
	for _, object := range needs.objects() {
		size := needs.sizes[object]
		weight := min(max(size, leastObjectBytes), bytesAtOnce)
		if err = s.plan.copying.Acquire(ctx, weight); err != nil {
			break
		}
		group.Go(func() error {
			defer s.plan.copying.Release(weight)
			sent, err := send(ctx, s, needs, object, needs.held[object])
			if errors.Is(err, errKeysLost) {
				runLost.Store(true)
				return nil
			}
			if err == nil {
				s.plan.advance(func(p *Progress) {
					if p.Copied, s.copied = p.Copied+size, s.copied+size; sent {
						p.Sent += size
					}
				})
			}
			return err
		})
	}
	err = cmp.Or(group.Wait(), err)
	return !runLost.Load(), err
}

// sendIfLacking is the sender of a restore. It passes over what the target has in full size, since an object is checked before it
// is stored, and a PUT is atomic.
func sendIfLacking(ctx context.Context, s *shard, needs *inventory, object chunk.Object, held int64) (sent bool, _ error) {
	if held > 0 && held == needs.sizes[object] {
		return false, nil
	} else if _, isPack := needs.packs[object]; !isPack {
		return true, s.copyRun(ctx, needs, object)
	}
	pack, err := s.fetchPack(ctx, needs, object)
	if err != nil {
		return false, err
	}
	if pack.Damage != nil {
		if s.plan.addFlaw(Flaw{Key: tier.Key(s.id, object), What: describe(pack.Damage)}); !s.plan.o.AcceptLoss {
			return false, nil
		}
	}
	return true, pack.Put(ctx, s.to)
}

// copyRun has noted the flaw if it fails with errKeysLost.
func (s *shard) copyRun(ctx context.Context, needs *inventory, run chunk.Object) error {
	err := needs.snapshot.CopyRun(ctx, run, s.to)
	if wire.Is(err, wire.Corrupt) {
		s.plan.addFlaw(Flaw{Key: tier.Key(s.id, run), What: describe(err), Metadata: true})
		return errKeysLost
	}
	return err
}

// fetchPack fails if a pack that was listed cannot be fetched, since that proves no loss.
func (s *shard) fetchPack(ctx context.Context, needs *inventory, pack chunk.Object) (*tier.PackCopy, error) {
	fetched, err := s.from.FetchPack(ctx, s.id, pack, needs.sizes[pack], needs.entries(pack))
	if err != nil {
		return nil, fmt.Errorf("the source lists %s, but does not give it: %w", tier.Key(s.id, pack), err)
	}
	return fetched, nil
}

// seal adds a run to the copied ones. It drops the locks, whose holders can never reach the new tree, and lets a salvage
// find the checkpoint. The new owners purge removed files and forget old answers in the ordinary way.
func (s *shard) seal(ctx context.Context, epoch ident.Epoch, life ident.CacheID) (sealed config.Checkpoint, err error) {
	store := s.fresh
	if store == nil {
		if store, err = s.to.Open(ctx, s.id, epoch, s.checkpoint.Manifest); err != nil {
			return sealed, err
		}
	}
	view := namespace.View{Map: store.Waiting(ctx)}
	summary, err := view.Summary()
	if err != nil {
		return sealed, err
	}
	last, now := s.checkpoint.Through+s.plan.skip, time.Now()
	t := namespace.Begin(view, summary, s.id, last, now)
	if err := t.DropLocks(); err != nil {
		return sealed, err
	}
	t.Restate()
	t.Header()
	for key, value := range t.Writes {
		store.Set(key, value)
	}
	frozen := store.Freeze()
	frozen.Note = watermark.At(last, now).Note(life)
	manifest, _, err := frozen.Write(ctx)
	return config.Checkpoint{Through: last, TrimThrough: last, Manifest: manifest}, err
}
