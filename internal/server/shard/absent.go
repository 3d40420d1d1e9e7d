package shard

import (
	"maps"
	"sync"
	"time"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/proto/chunk"
)

// absentFor is how long flushes and compactions pass over a pack that the bucket did not give. It may yet come back.
const absentFor = time.Minute

// absentPacks lists those packs.
type absentPacks struct {
	mu    sync.Mutex
	until map[chunk.Object]clock.Instant
}

func (a *absentPacks) add(pack chunk.Object, now clock.Instant) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.until == nil {
		a.until = map[chunk.Object]clock.Instant{}
	}
	maps.DeleteFunc(a.until, func(_ chunk.Object, until clock.Instant) bool { return now >= until })
	a.until[pack] = now.Add(absentFor)
}

func (a *absentPacks) has(pack chunk.Object, now clock.Instant) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	until, found := a.until[pack]
	return found && now < until
}

// most bounds their number.
func (a *absentPacks) most() int {
	a.mu.Lock()
	defer a.mu.Unlock()
	return len(a.until)
}
