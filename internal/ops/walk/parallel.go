package walk

import (
	"sync"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/semaphore"
)

// Turns bounds the goroutines of a walk.
type Turns struct{ free *semaphore.Weighted }

// NewTurns allows some goroutines beside the caller's.
func NewTurns(most int64) Turns { return Turns{semaphore.NewWeighted(most)} }

// Descend runs a task for a subfolder, or for a part of a folder. It never waits for a turn, so the walk goes deep before it goes wide.
func (t Turns) Descend(tasks *sync.WaitGroup, task func()) {
	if !t.free.TryAcquire(1) {
		task()
		return
	}
	tasks.Go(func() {
		defer t.free.Release(1)
		task()
	})
}

// Share is one machine's part of a walk. Index is below Of, and the zero value is the whole.
type Share struct{ Index, Of int }

// Has reports whether a folder and its files are of this share. It goes by the path, which is the same on every machine.
func (s Share) Has(folder string) bool {
	return s.Of <= 1 || xxh3.HashString(folder)%uint64(s.Of) == uint64(s.Index)
}
