package tier

import (
	"context"
	"fmt"
	"strings"
	"sync/atomic"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/chunk"
)

// Store is a shard's ordered map: an overlay in memory on runs in the bucket. Get, Scan, Put, Delete, OverlayBytes,
// Freeze and Export need the shard's lock, and never block. Keys and values are never empty, and never change.
type Store struct {
	tier   *Tier
	shard  ident.Shard
	names  *namer
	active *overlay // guarded by the shard's lock

	// base is what lies under active. Write replaces it without the shard's lock, by one with the same content.
	base atomic.Pointer[base]
	// strays are the runs that failed Writes may have left in the bucket. Only Write uses them.
	strays []chunk.Object
}

type base struct {
	frozen overlays
	*manifest
}

// Open returns the store that a manifest describes, for its owner in epoch. An empty manifest is an empty store.
// It waits only for a catalog.
func (t *Tier) Open(ctx context.Context, shard ident.Shard, epoch ident.Epoch, manifest []byte) (*Store, error) {
	m, err := t.newLoader(shard).manifest(ctx, manifest)
	if err != nil {
		return nil, fmt.Errorf("open shard %d: %w", shard, neededRun(err))
	}
	return t.newStore(shard, epoch, &m, &overlay{}), nil
}

func (t *Tier) newStore(shard ident.Shard, epoch ident.Epoch, m *manifest, active *overlay) *Store {
	t.mu.Lock()
	defer t.mu.Unlock()
	if names := t.namers[shard]; names == nil || names.epoch != epoch {
		t.namers[shard] = &namer{epoch: epoch}
	}
	s := &Store{tier: t, shard: shard, names: t.namers[shard], active: active}
	s.base.Store(&base{manifest: m})
	t.stores[shard] = s
	return s
}

// Close makes the Tier forget the store. Its blocks stay in memory until Sweep drops them, for a next owner on this node.
func (s *Store) Close() {
	s.tier.mu.Lock()
	defer s.tier.mu.Unlock()
	if s.tier.stores[s.shard] == s {
		delete(s.tier.stores, s.shard)
	}
}

// Get returns a key's value, or nil. Its only error is a *Cold.
func (s *Store) Get(key string) ([]byte, error) {
	value, found := s.active.entries.Get(key)
	if !found {
		var err error
		if value, err = s.getBase(key); err != nil {
			return nil, s.coldKey(strings.Clone(key))
		}
	}
	if len(value) == 0 {
		return nil, nil
	}
	return value, nil
}

func (s *Store) getBase(key string) ([]byte, error) {
	base := s.base.Load()
	for _, frozen := range base.frozen {
		if value, found := frozen.entries.Get(key); found {
			return value, nil
		}
	}
	hash := hashKey(key)
	for _, runs := range &base.Levels {
		r := runs.covering(key)
		if r == nil {
			continue
		}
		may, err := r.mayHold(hash, func(part indexPart) (block, error) { return s.tier.memory.get(r.partID(part)) })
		if err != nil {
			return nil, err
		} else if !may {
			continue
		}
		b, err := s.tier.memory.read(r, index{}, indexBlock)
		if err != nil {
			return nil, err
		}
		x := index{b}
		if b, err = s.tier.memory.read(r, x, x.blockFor(key)); err != nil {
			return nil, err
		}
		if i := b.seek(key); i < b.len() {
			if at, value := b.entry(i); at == key {
				return value, nil
			}
		}
	}
	return nil, nil
}

// Scan calls fn in order for each key with from <= key < to, until fn returns false. An empty to is no limit.
// fn must not change the store. The only error is a *Cold, which may come part-way.
func (s *Store) Scan(from, to string, fn func(key string, value []byte) bool) error {
	base := s.base.Load()
	entries := append(overlays{s.active}, base.frozen...).cursor(from)
	for _, runs := range &base.Levels {
		if runs = runs.within(from, to); len(runs) > 0 {
			entries.add(&levelCursor{runs: runs, from: from, read: s.tier.memory.read})
		}
	}
	reached := from
	err := entries.each(to, func(e entry) bool {
		reached = e.key
		return len(e.value) == 0 || fn(e.key, e.value)
	})
	if err != nil {
		return s.coldScan(from, reached, to)
	}
	return nil
}

// Put sets a key's value, and keeps the slice.
func (s *Store) Put(key string, value []byte) {
	if key == "" || len(value) == 0 {
		panic(fmt.Sprintf("tier: Put of key %q with a value of %d bytes: neither may be empty", key, len(value)))
	}
	s.active.set(key, value)
}

// Delete removes a key. It leaves a tombstone only if an older value may need hiding.
func (s *Store) Delete(key string) {
	if older, err := s.getBase(key); err == nil && len(older) == 0 {
		s.active.remove(key)
	} else {
		s.active.set(strings.Clone(key), nil) // a key from Scan would keep its block alive
	}
}

// OverlayBytes estimates the memory of the changes that are in no run yet, frozen ones included.
func (s *Store) OverlayBytes() int {
	return s.active.size(heapEntryOverhead) + s.base.Load().frozen.size(heapEntryOverhead)
}

// Runs returns the objects that the store reads from now. It needs no lock.
func (s *Store) Runs() (objects []chunk.Object) {
	for r := range s.base.Load().runs {
		objects = append(objects, r.Object)
	}
	return objects
}
