package cache

import (
	"sync/atomic"

	"github.com/shoal-fs/shoal/internal/proto/chunk"
)

// A guide takes about 1.2 KB. A disk has one for each chunk that it could hold, as far as its cache has memoryPerGuide for each.
const memoryPerGuide = 32 << 10

// guide has all that a read of a large chunk needs beside its bytes. It saves two of three reads of the disk.
type guide struct {
	name chunk.Name
	at   place
	sums []byte // of all the chunk's blocks
}

// guides is a table in which each name has two slots. It is only a hint, since what is read is checked under its name.
type guides [][2]atomic.Pointer[guide]

func newGuides(diskBytes, memoryBytes int64) guides {
	return make(guides, 1+min(diskBytes/chunk.Size, memoryBytes/memoryPerGuide/2))
}

func (all guides) slots(name chunk.Name) *[2]atomic.Pointer[guide] {
	return &all[hashName(name)%nameHash(len(all))]
}

// find returns nil if there is none.
func (all guides) find(name chunk.Name) *guide {
	slots := all.slots(name)
	for i := range slots {
		if g := slots[i].Load(); g != nil && g.name == name {
			return g
		}
	}
	return nil
}

// add pushes out the older of the two guides in the name's slots.
func (all guides) add(g *guide) {
	slots := all.slots(g.name)
	if older := slots[0].Swap(g); older != nil && older.name != g.name {
		slots[1].Store(older)
	}
}

func (all guides) remove(g *guide) {
	slots := all.slots(g.name)
	for i := range slots {
		slots[i].CompareAndSwap(g, nil)
	}
}
