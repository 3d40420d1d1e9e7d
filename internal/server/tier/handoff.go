package tier

import (
	"bytes"
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shoal-fs/shoal/internal/base/bucket"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/proto/chunk"
)

const (
	warmingLoads = 8
	peerTimeout  = 2 * time.Second
)

// Export returns the whole store for its next owner: the manifest with its levels, then the overlay as a block.
// No Write may be running.
func (s *Store) Export() []byte {
	base := s.base.Load()
	return s.export(base.manifest, append(overlays{s.active}, base.frozen...))
}

// Export is the store's Export as of the snapshot, and needs no lock.
func (s *Snapshot) Export() []byte { return s.store.export(s.manifest, s.changes) }

func (s *Store) export(m *manifest, changes overlays) []byte {
	b := blockBuilder{entries: make([]byte, 0, changes.size(1))}
	changes.flatten(b.add)
	return append(m.encodeWhole(), b.finish(exportID(s.shard)).stored...)
}

// ExportBytes estimates the size of an Export.
func (s *Store) ExportBytes() int { return s.OverlayBytes() + s.base.Load().Msgsize() }

func exportID(shard ident.Shard) BlockID { return BlockID{Run: uint64(shard)} }

// Import opens what Export returned, for its owner in epoch.
func (t *Tier) Import(shard ident.Shard, epoch ident.Epoch, exported []byte) (*Store, error) {
	var changes block
	m, rest, err := decodeManifest(exported)
	if err == nil {
		changes, err = parseBlock(exportID(shard), rest)
	}
	if err != nil {
		return nil, fmt.Errorf("import shard %d: %w", shard, err)
	}
	active := &overlay{}
	for i := range changes.len() {
		key, value := changes.entry(i)
		active.entries.Load(strings.Clone(key), bytes.Clone(value))
		active.bytes += len(key) + len(value)
	}
	return t.newStore(shard, epoch, &m, active), nil
}

// Warm loads what a shard's next owner will need first: its newest runs whole, and the indexes of the rest, up to a
// quarter of the memory. It asks fetch, unless that is nil or has failed, and otherwise the bucket. It passes over runs
// that have been deleted since the manifest was written.
func (t *Tier) Warm(ctx context.Context, shard ident.Shard, manifest []byte, fetch RunFetcher) error {
	catalog := t.newLoader(shard)
	catalog.peer = fetch.untilFailure()
	m, err := catalog.manifest(ctx, manifest)
	if err != nil {
		return fmt.Errorf("warm shard %d: %w", shard, neededRun(err))
	}
	return catalog.warm(ctx, &m)
}

// Warm is that of the Tier for a store that has been imported, and so needs no catalog.
func (s *Store) Warm(ctx context.Context, fetch RunFetcher) error {
	l := s.tier.newLoader(s.shard)
	l.peer = fetch.untilFailure()
	return l.warm(ctx, s.base.Load().manifest)
}

// RunFetcher asks another node's ReadRun.
type RunFetcher func(context.Context, chunk.Object, bucket.Range) ([]byte, error)

// untilFailure returns a loader's peer.
func (fetch RunFetcher) untilFailure() func(context.Context, *run, bucket.Range) []byte {
	var failed atomic.Bool
	return func(ctx context.Context, r *run, part bucket.Range) []byte {
		if fetch == nil || failed.Load() {
			return nil
		}
		ctx, cancel := context.WithTimeout(ctx, peerTimeout)
		defer cancel()
		body, err := fetch(ctx, r.Object, part)
		if err != nil && !wire.Is(err, wire.Stale) {
			failed.Store(true)
		}
		return body
	}
}

func (l loader) warm(ctx context.Context, m *manifest) error {
	loads, ctx := errgroup.WithContext(ctx)
	loads.SetLimit(warmingLoads)
	room, roomForWhole := int(l.memory.capacity/4), l.levelBytes(0)+l.levelBytes(1)
	for r := range m.runs {
		l := l
		l.keep = true
		size := int(r.Size - r.IndexOffset)
		if roomForWhole -= int(r.Size); roomForWhole >= 0 {
			l.whole, size = int(r.Size), int(r.Size)
		}
		if room -= size; room < 0 {
			break
		}
		loads.Go(func() (err error) {
			if size == int(r.Size) {
				_, err = l.all(ctx, r)
			}
			if err == nil {
				_, err = l.allParts(ctx, r)
			}
			if wire.Is(err, wire.Stale) {
				return nil
			}
			return err
		})
	}
	return loads.Wait()
}

// ReadRun answers another node's Warm. It fails with wire.Stale unless a store that is open here reads from the run.
func (t *Tier) ReadRun(ctx context.Context, shard ident.Shard, object chunk.Object, part bucket.Range) ([]byte, error) {
	t.mu.Lock()
	s := t.stores[shard]
	t.mu.Unlock()
	var r *run
	if s != nil {
		r = s.base.Load().find(object)
	}
	if r == nil {
		return nil, wire.Errorf(wire.Stale, "run %s is not in use on this node", Key(shard, object))
	}
	if part == (bucket.Range{}) {
		part.Length = int64(r.Size)
	}
	if part.Offset < 0 || part.Length <= 0 || part.Length > int64(r.Size)-part.Offset {
		return nil, wire.Errorf(wire.Invalid, "run %s has no %d bytes at %d", Key(shard, object), part.Length, part.Offset)
	}
	ctx, l := WithBackgroundPriority(ctx), t.newLoader(shard)
	parts, err := l.allParts(ctx, r)
	if err != nil {
		return nil, err
	}
	whole := r.join(parts)
	if inIndex := part.Offset - int64(r.IndexOffset); inIndex >= 0 {
		return whole.stored[inIndex:][:part.Length], nil
	}
	x := index{whole}
	blocks, err := l.blocks(ctx, r, x, 0, x.blocks())
	if err != nil {
		return nil, err
	}
	return joinBlocks(append(blocks, whole))[part.Offset:][:part.Length], nil
}
