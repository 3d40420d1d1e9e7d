package diskcache

import (
	"math/rand/v2"
	"sync"
	"time"

	"github.com/shoal-fs/shoal/internal/proto/chunk"
)

// candidates is how many files are drawn for each eviction, of which the least recently used goes. Evicting in strict
// order would give no hit at all to tasks that each read a little more than fits.
const candidates = 2

// index accounts for the files. Only eviction needs it, since a read opens its file by name.
type index struct {
	mu     sync.Mutex
	files  []indexed
	places map[chunk.Name]int
	space  int64
	random *rand.Rand
}

type indexed struct {
	name  chunk.Name
	space int64
	used  int64 // in nanoseconds of Unix time
}

func (x *index) size() (space int64, files int) {
	x.mu.Lock()
	defer x.mu.Unlock()
	return x.space, len(x.files)
}

func (x *index) clear() {
	x.mu.Lock()
	defer x.mu.Unlock()
	x.files, x.places, x.space = nil, map[chunk.Name]int{}, 0
	x.random = rand.New(rand.NewPCG(0, 0)) // Any sequence will do, and a fixed one can be replayed.
}

func (x *index) set(name chunk.Name, space, used int64) {
	x.mu.Lock()
	defer x.mu.Unlock()
	i, known := x.places[name]
	if !known {
		i = len(x.files)
		x.files, x.places[name] = append(x.files, indexed{}), i
	}
	x.space += space - x.files[i].space
	x.files[i] = indexed{name, space, used}
}

func (x *index) touch(name chunk.Name) (known bool) {
	x.mu.Lock()
	defer x.mu.Unlock()
	i, known := x.places[name]
	if known {
		x.files[i].used = time.Now().UnixNano()
	}
	return known
}

// evict takes a file out of the index, for the caller to remove.
func (x *index) evict() (victim indexed, found bool) {
	x.mu.Lock()
	defer x.mu.Unlock()
	if len(x.files) == 0 {
		return victim, false
	}
	i, last := x.random.IntN(len(x.files)), len(x.files)-1
	for range candidates - 1 {
		if other := x.random.IntN(len(x.files)); x.files[other].used < x.files[i].used {
			i = other
		}
	}
	victim, x.files[i] = x.files[i], x.files[last]
	x.places[x.files[i].name] = i
	delete(x.places, victim.name)
	x.files, x.space = x.files[:last], x.space-victim.space
	return victim, true
}
