package cache

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"sync"

	"github.com/shoal-fs/shoal/internal/proto/chunk"
)

// points measure the demand for a chunk. A small read earns as many as one pass over the chunk in large reads, since
// either would wait once for the bucket.
type points uint32

const (
	passPoints points = 4
	// A chunk is hot once it has been read again.
	hotDemand = 2 * passPoints
	// From urgentDemand on, a chunk does not wait for its earlier holder to have time for it.
	urgentDemand = 8 * passPoints

	demandShards = 64
	// A cache counts the demand for one chunk in each bytesPerCount of its size, as far as its memory has memoryPerCount for each.
	bytesPerCount, memoryPerCount = 1 << 20, 1 << 10
	leastCounts                   = 1 << 15
)

func pointsOf(blocks int) points {
	if blocks <= borrowedBlocks {
		return passPoints
	}
	return (points(blocks)*passPoints + blocksPerChunk - 1) / blocksPerChunk
}

// demand counts points for a bounded number of chunks. As in the summary of Misra and Gries, it makes room by taking the
// same from every count, so the hottest stay however many others pass.
type demand struct {
	most   int // in a shard
	shards [demandShards]struct {
		mu     sync.Mutex
		counts map[chunk.Name]points
	}
}

// hotChunk is a chunk with its demand.
type hotChunk struct {
	name   chunk.Name
	demand points
}

func newDemand(l *Local) *demand {
	return &demand{most: int(max(min(l.capacity()/bytesPerCount, l.memory.capacity/memoryPerCount), leastCounts) / demandShards)}
}

// add returns the chunk's new count.
func (d *demand) add(name chunk.Name, more points) points {
	shard := &d.shards[placeHash(name)%demandShards]
	shard.mu.Lock()
	defer shard.mu.Unlock()
	if shard.counts == nil {
		shard.counts = map[chunk.Name]points{}
	}
	sum := min(shard.counts[name], math.MaxUint32-more) + more
	if shard.counts[name] = sum; len(shard.counts) <= d.most {
		return sum
	}
	toll := slices.Sorted(maps.Values(shard.counts))[d.most/4]
	for name, count := range shard.counts {
		if count <= toll {
			delete(shard.counts, name)
		} else {
			shard.counts[name] = count - toll
		}
	}
	return sum
}

func (d *demand) of(name chunk.Name) points {
	shard := &d.shards[placeHash(name)%demandShards]
	shard.mu.Lock()
	defer shard.mu.Unlock()
	return shard.counts[name]
}

// ranked returns the chunks that have at least so many points, the hottest first. With forget, the counts start again.
func (d *demand) ranked(least points, forget bool) (chunks []hotChunk) {
	for i := range d.shards {
		shard := &d.shards[i]
		shard.mu.Lock()
		for name, count := range shard.counts {
			if count >= least {
				chunks = append(chunks, hotChunk{name, count})
			}
		}
		if forget {
			shard.counts = nil
		}
		shard.mu.Unlock()
	}
	slices.SortFunc(chunks, func(a, b hotChunk) int {
		return cmp.Or(cmp.Compare(b.demand, a.demand),
			cmp.Compare(a.name.Ino, b.name.Ino), cmp.Compare(a.name.Index, b.name.Index), cmp.Compare(a.name.Version, b.name.Version))
	})
	return chunks
}
