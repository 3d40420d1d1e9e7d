package cache

import (
	"sync"

	"github.com/shoal-fs/shoal/internal/proto/chunk"
)

const (
	// Guides take about one part in 800 of their chunks. They may take twice that of a disk, since some outlive their chunks,
	// and up to one part in memoryPerGuide of the cache's memory.
	diskPerGuide, memoryPerGuide = 400, 8
	leastGuideBytes              = 1 << 20
	guideOverhead                = 192
)

// guide has all that a read of a large chunk needs beside its bytes. It saves two of three reads of the disk.
type guide struct {
	name     chunk.Name
	at       place
	sums     []byte // of all the chunk's blocks
	pageSums []byte // nil if the record has none
}

// length is that of the chunk's data.
func (g *guide) length() int { return dataLength(int(g.at.length)) }

func (g *guide) cost() int64 { return int64(len(g.sums)+len(g.pageSums)) + guideOverhead }

// guides is only a hint, since what is read is checked under its name. When it is full it forgets at random.
type guides struct {
	mu     sync.RWMutex
	room   int64
	byName map[chunk.Name]*guide
}

func newGuides(diskBytes, memoryBytes int64) *guides {
	return &guides{room: max(min(diskBytes/diskPerGuide, memoryBytes/memoryPerGuide), leastGuideBytes), byName: map[chunk.Name]*guide{}}
}

// find returns nil if there is none.
func (all *guides) find(name chunk.Name) *guide {
	all.mu.RLock()
	defer all.mu.RUnlock()
	return all.byName[name]
}

func (all *guides) add(g *guide) {
	all.mu.Lock()
	defer all.mu.Unlock()
	all.forget(all.byName[g.name])
	for _, other := range all.byName {
		if all.room >= g.cost() {
			break
		}
		all.forget(other)
	}
	all.byName[g.name], all.room = g, all.room-g.cost()
}

func (all *guides) remove(g *guide) {
	all.mu.Lock()
	defer all.mu.Unlock()
	all.forget(g)
}

// forget needs mu.
func (all *guides) forget(g *guide) {
	if g != nil && all.byName[g.name] == g {
		delete(all.byName, g.name)
		all.room += g.cost()
	}
}
