package tier

import "time"

const (
	// SweepEvery is how often a node calls Sweep.
	SweepEvery = time.Minute
	// unusedFor outlasts a handoff and a rolling restart, after which a shard often comes back.
	unusedFor = 10 * time.Minute
)

// Sweep frees the memory of blocks that no open store has needed for a while: those of shards that have left, and of runs
// that another owner has merged away. The local cache keeps its copies, so a shard that returns later needs no bucket.
func (t *Tier) Sweep() {
	inUse := map[uint64]bool{}
	t.mu.Lock()
	for _, s := range t.stores {
		for r := range s.base.Load().runs {
			inUse[r.ID] = true
		}
	}
	t.mu.Unlock()
	t.memory.sweep(inUse, int(unusedFor/SweepEvery))
}
