// Package tier keeps a shard's state in the bucket: its metadata as sorted runs, and its files' chunks in packs.
// The shard decides what to flush, compact and delete.
package tier

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/semaphore"

	"github.com/shoal-fs/shoal/internal/bucket"
	"github.com/shoal-fs/shoal/internal/chunk"
	"github.com/shoal-fs/shoal/internal/ident"
	"github.com/shoal-fs/shoal/internal/wire"
)

const (
	defaultMemoryBytes = 256 << 20
	defaultRunBytes    = 4 << 20

	// mergeMemoryBytes bounds what all of a node's merges hold at once.
	mergeMemoryBytes = 192 << 20
)

// BlockID names a block of a run. Run is random, so a cache disk that served another file system matches nothing.
type BlockID struct {
	Run    uint64
	Offset uint32
}

// BlockStore is a cache of run blocks between memory and the bucket. It may lose or damage any of them, and may wait
// for a disk. Nobody changes a block after it has been passed either way.
type BlockStore interface {
	// Block returns the block, or nil.
	Block(id BlockID) []byte
	// PutBlock adds or replaces the block.
	PutBlock(id BlockID, stored []byte)
}

// Options configures a Tier.
type Options struct {
	Bucket bucket.Bucket
	Blocks BlockStore // nil for none
	Random *rand.Rand // safe for concurrent use
	Log    *slog.Logger

	MemoryBytes int64 // for the blocks, indexes and filters of all stores. Zero is 256 MiB
	RunBytes    int   // the size at which a run is cut; blocks and levels scale with it. Zero is 4 MiB
}

// Tier is one node's way to the bucket. It has no goroutines of its own.
type Tier struct {
	gateway  *gateway
	local    BlockStore
	memory   *blockCache
	loading  loadLocks
	merging  *semaphore.Weighted
	random   *rand.Rand
	runBytes int
	visits   packVisits

	coldLoads atomic.Uint64

	mu     sync.Mutex // guards the maps
	stores map[ident.Shard]*Store
	namers map[ident.Shard]*namer
}

// Stats counts a Tier's work since it was made. Requests include retries and hedges.
type Stats struct {
	Gets, Puts, Deletes, Lists uint64
	GetBytes, PutBytes         uint64
	Throttled, Failed          uint64 // requests
	Hedges, CorruptBodies      uint64
	ColdLoads                  uint64
	MemoryBytes                int64
}

// New makes a Tier.
func New(options Options) *Tier {
	return &Tier{
		gateway:  newGateway(options.Bucket, options.Random, cmp.Or(options.Log, slog.New(slog.DiscardHandler))),
		local:    cmp.Or[BlockStore](options.Blocks, noBlocks{}),
		memory:   &blockCache{capacity: cmp.Or(options.MemoryBytes, defaultMemoryBytes)},
		loading:  loadLocks{held: map[loadID]chan struct{}{}},
		merging:  semaphore.NewWeighted(mergeMemoryBytes),
		random:   options.Random,
		runBytes: cmp.Or(options.RunBytes, defaultRunBytes),
		stores:   map[ident.Shard]*Store{},
		namers:   map[ident.Shard]*namer{},
	}
}

type noBlocks struct{}

func (noBlocks) Block(BlockID) []byte     { return nil }
func (noBlocks) PutBlock(BlockID, []byte) {}

// Stats returns the counts so far.
func (t *Tier) Stats() Stats {
	g := t.gateway
	return Stats{
		Gets: g.gets.Load(), Puts: g.puts.Load(), Deletes: g.deletes.Load(), Lists: g.lists.Load(),
		GetBytes: g.getBytes.Load(), PutBytes: g.putBytes.Load(),
		Throttled: g.throttled.Load(), Failed: g.failed.Load(),
		Hedges: g.hedges.Load(), CorruptBodies: g.corruptBodies.Load(),
		ColdLoads: t.coldLoads.Load(), MemoryBytes: t.memory.size(),
	}
}

// namer numbers the packs and runs of one epoch of a shard. It outlives its store, so that a store opened again in the
// same epoch overwrites nothing.
type namer struct {
	epoch ident.Epoch
	last  atomic.Uint32
}

func (n *namer) next() chunk.Object { return chunk.Object{Epoch: n.epoch, Seq: n.last.Add(1)} }

const objectNameFormat = "%016x-%08x"

// shardPrefix leads with a hash, because an object store limits and splits its keys by their first characters.
func shardPrefix(shard ident.Shard) string {
	return fmt.Sprintf("%04x-%04d/", xxh3.Hash(binary.BigEndian.AppendUint16(nil, uint16(shard)))>>48, shard)
}

// Key returns the bucket's key for a pack or a run.
func Key(shard ident.Shard, object chunk.Object) string {
	return shardPrefix(shard) + fmt.Sprintf(objectNameFormat, object.Epoch, object.Seq)
}

// Delete removes packs and runs. It retries until ctx ends.
func (t *Tier) Delete(ctx context.Context, shard ident.Shard, objects []chunk.Object) error {
	for batch := range slices.Chunk(objects, bucket.MaxDeleteKeys) {
		keys := make([]string, len(batch))
		for i, object := range batch {
			keys[i] = Key(shard, object)
		}
		if err := t.gateway.delete(ctx, keys); err != nil {
			return err
		}
	}
	return nil
}

// List calls fn for each of a shard's packs and runs, oldest first. It passes over keys that Shoal did not make.
func (t *Tier) List(ctx context.Context, shard ident.Shard, fn func(chunk.Object) error) error {
	return t.listSized(ctx, shard, func(object chunk.Object, _ int64) error { return fn(object) })
}

func (t *Tier) listSized(ctx context.Context, shard ident.Shard, fn func(object chunk.Object, size int64) error) error {
	prefix := shardPrefix(shard)
	for after := ""; ; {
		page, more, err := t.gateway.list(ctx, prefix, after)
		if err != nil {
			return err
		}
		for _, listed := range page {
			after = listed.Key
			var object chunk.Object
			_, err := fmt.Sscanf(listed.Key, prefix+objectNameFormat, &object.Epoch, &object.Seq)
			if err != nil || Key(shard, object) != listed.Key {
				continue
			}
			if err := fn(object, listed.Size); err != nil {
				return err
			}
		}
		if !more {
			return nil
		}
	}
}

func damaged(format string, args ...any) error { return wire.Errorf(wire.Corrupt, format, args...) }

func unknownVersion(what string, found, known byte) error {
	return wire.Errorf(wire.Invalid, "%s has format version %d, and this build of Shoal reads only version %d", what, found, known)
}
