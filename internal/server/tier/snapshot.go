package tier

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/shoal-fs/shoal/internal/base/bucket"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/proto/chunk"
)

// Snapshot is a store's content at one moment. Its holder must keep its runs from being deleted.
type Snapshot struct {
	store   *Store
	changes overlays
	*manifest
	whole *manifest // It is set if the snapshot has only some of a store's runs.
}

// Snapshot needs the shard's lock, and takes constant time.
func (s *Store) Snapshot() *Snapshot {
	base := s.base.Load()
	return &Snapshot{s, append(overlays{{entries: *s.active.entries.Copy()}}, base.frozen...), base.manifest, nil}
}

// RunBytes returns the size of the snapshot's runs.
func (s *Snapshot) RunBytes() (total int64) {
	for r := range s.runs {
		total += int64(r.Size)
	}
	return total
}

// RunCount returns the number of the snapshot's runs.
func (s *Snapshot) RunCount() (count int) {
	for range s.runs {
		count++
	}
	return count
}

// RunDamage is a part of a run that is not as it was written.
type RunDamage struct {
	Key         string // of the object
	First, Last string // the keys that the part may hold; empty if it holds none
	Cause       error
	// Mended is set if the parity made up for it. The object has then been written afresh.
	Mended bool
	// Unsealed is set if it is the catalog, or the seal of the newest run. Only another Write gives the store one again.
	Unsealed bool
}

// LosesKeys reports whether a reader can be refused because of the damage.
func (d RunDamage) LosesKeys() bool { return !d.Mended && d.Last != "" }

// lossIn returns the first damage that loses keys, as wire.Corrupt.
func lossIn(damage []RunDamage) error {
	if i := slices.IndexFunc(damage, RunDamage.LosesKeys); i >= 0 {
		return damaged("%v", damage[i].Cause)
	}
	return nil
}

// Walk calls fn in order for each key with from <= key < to. It reads each run from the bucket, past all caches, checks
// all of it, and holds one run of each level at a time. Within damage that is not mended, keys may be missing or outdated.
func (s *Snapshot) Walk(ctx context.Context, from, to string, fn func(key string, value []byte)) ([]RunDamage, error) {
	return s.walk(ctx, from, to, s.inspect, fn)
}

// runsAtOnce bounds the runs that one WalkAll is fetching.
const runsAtOnce = 8

// WalkAll is a Walk of all keys for a caller that keeps them. It holds every run, and so need not wait for them one by one.
func (s *Snapshot) WalkAll(ctx context.Context, fn func(key string, value []byte)) ([]RunDamage, error) {
	type inspected struct {
		blocks []block
		damage []RunDamage
	}
	all := map[chunk.Object]*inspected{}
	group, fetching := errgroup.WithContext(ctx)
	group.SetLimit(runsAtOnce)
	for _, runs := range &s.Levels {
		for i := 0; i < len(runs) && fetching.Err() == nil; i++ {
			one := new(inspected)
			all[runs[i].Object] = one
			group.Go(func() (err error) {
				one.blocks, one.damage, err = s.inspect(fetching, &runs[i])
				return err
			})
		}
	}
	if err := cmp.Or(group.Wait(), context.Cause(ctx)); err != nil {
		return nil, err
	}
	return s.walk(ctx, "", "", func(_ context.Context, r *run) ([]block, []RunDamage, error) {
		return all[r.Object].blocks, all[r.Object].damage, nil
	}, fn)
}

// inspector answers as inspect does.
type inspector func(context.Context, *run) ([]block, []RunDamage, error)

func (s *Snapshot) walk(ctx context.Context, from, to string, inspect inspector, fn func(key string, value []byte)) (damage []RunDamage, _ error) {
	if s.Catalog != nil && from == "" {
		_, found, err := s.inspect(ctx, s.Catalog)
		if err != nil {
			return nil, err
		}
		for _, d := range found {
			d.Unsealed = d.Unsealed || d.LosesKeys()
			d.First, d.Last = "", "" // the store has its levels in memory, and its next Write lists them afresh
			damage = append(damage, d)
		}
	}
	entries := s.changes.cursor(from)
	for _, runs := range &s.Levels {
		entries.add(checkedCursor(ctx, inspect, runs.within(from, to), from, &damage))
	}
	err := entries.each(to, func(e entry) bool {
		if len(e.value) > 0 {
			fn(e.key, e.value)
		}
		return true
	})
	return damage, err
}

// checkedCursor reads whole runs, and adds their damage to a list.
func checkedCursor(ctx context.Context, inspect inspector, runs level, from string, damage *[]RunDamage) cursor {
	var blocks []block
	return &levelCursor{runs: runs, from: from, read: func(r *run, _ index, i int) (_ block, err error) {
		if i == indexBlock {
			var found []RunDamage
			blocks, found, err = inspect(ctx, r)
			if *damage, i = append(*damage, found...), len(blocks)-1; err != nil {
				return block{}, err
			}
		}
		return blocks[i], nil
	}}
}

// inspect returns a run's blocks, the index last. Those that are lost are empty. It stores the run again if it could mend all of it.
func (s *Snapshot) inspect(ctx context.Context, r *run) ([]block, []RunDamage, error) {
	stored, blocks, damage, err := s.readWhole(ctx, r, 0)
	mended := slices.ContainsFunc(damage, func(d RunDamage) bool { return d.Mended }) && !slices.ContainsFunc(damage, RunDamage.LosesKeys)
	if t := s.store.tier; err == nil && mended && !t.readOnly {
		err = t.gateway.put(ctx, Key(s.store.shard, r.Object), stored)
	}
	return blocks, damage, err
}

// readWhole returns a run's object and blocks, both mended as far as they can be. The size is zero if it is not known.
func (s *Snapshot) readWhole(ctx context.Context, r *run, size int64) (stored []byte, blocks []block, damage []RunDamage, _ error) {
	key := Key(s.store.shard, r.Object)
	err := s.store.tier.gateway.get(ctx, key, bucket.Range{Length: size}, func(body []byte) error {
		if stored, blocks, damage = s.parseWhole(r, body); len(damage) > 0 {
			return damage[0].Cause
		}
		return nil
	})
	if err != nil && ctx.Err() != nil { // The cause may be another object's damage, which says nothing of this one.
		return nil, nil, nil, err
	} else if wire.Is(err, wire.Stale) || errors.Is(err, bucket.ErrArchived) || wire.Is(err, wire.Corrupt) && blocks == nil {
		blocks, damage = r.allLost(err)
	} else if err != nil && !wire.Is(err, wire.Corrupt) {
		return nil, nil, nil, err
	}
	for i := range damage {
		damage[i].Key = key
	}
	return stored, blocks, damage, nil
}

// newest reports whether r is the run with which the last Write ended. No other run's seal is of any use.
func (s *Snapshot) newest(r *run) bool {
	for other := range cmp.Or(s.whole, s.manifest).runs {
		if byAge(other.Object, r.Object) > 0 {
			return false
		}
	}
	return true
}

// allLost stands in for a run that cannot be read at all.
func (r *run) allLost(cause error) ([]block, []RunDamage) {
	var x blockBuilder
	x.add("", nil)
	x.add(r.Last, nil)
	return []block{{}, x.finish(r.indexID())}, []RunDamage{{First: r.First, Last: r.Last, Cause: cause}}
}

// parseWhole checks a whole object, and mends what it can of it.
func (s *Snapshot) parseWhole(r *run, stored []byte) (mended []byte, blocks []block, damage []RunDamage) {
	if len(stored) < int(r.Size) {
		blocks, damage = r.allLost(errCutShort)
		return nil, blocks, damage
	}
	if len(stored) < r.sizeWithParity() {
		stored, damage = withParity(stored[:r.Size]), []RunDamage{{Cause: errCutShort, Mended: true}}
	}
	check := func(start, end uint32, first, last string, parse func() error) bool {
		cause := parse()
		if cause == nil {
			return true
		}
		mended := r.undoDamage(stored, start, end, parse) == nil
		damage = append(damage, RunDamage{First: first, Last: last, Cause: cause, Mended: mended})
		return mended
	}
	var x index
	if !check(r.IndexOffset, r.Size, r.First, r.Last, func() (err error) {
		x, err = r.parseIndex(stored[r.IndexOffset:r.Size])
		return err
	}) {
		blocks, damage = r.allLost(damage[len(damage)-1].Cause)
		return nil, blocks, damage
	}
	blocks = make([]block, x.blocks(), x.blocks()+1)
	for i, first := 0, r.First; i < len(blocks); i, first = i+1, successor(x.lastKey(i)) {
		start, end := x.offset(i), x.offset(i+1)
		check(start, end, first, x.lastKey(i), func() (err error) {
			blocks[i], err = parseBlock(r.blockID(start), stored[start:end])
			return err
		})
	}
	if len(damage) == 0 && slices.Max(r.syndrome(stored)) != 0 {
		copy(stored[r.Size:], parityOf(stored[:r.Size]))
		damage = append(damage, RunDamage{Cause: damaged("its parity is wrong"), Mended: true})
	}
	if err := checkSeal(s.store.shard, stored[r.sizeWithParity():]); err != nil && s.newest(r) {
		damage = append(damage, RunDamage{Cause: err, Unsealed: true})
	}
	return stored, append(blocks, x.block), damage
}
