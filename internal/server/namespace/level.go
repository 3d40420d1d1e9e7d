package namespace

import (
	"sync/atomic"

	"github.com/shoal-fs/shoal/internal/base/level"
)

// Raise lets the record use a level that the cluster is known to have. If the Txn changes anything, its record also enters
// the shard into that level, so that any later owner goes by it, whatever configuration that one has seen.
func (t *Txn) Raise(to level.Level) {
	if ceiling := testCeiling.Load(); ceiling != 0 {
		to = level.Level(ceiling)
	}
	if t.raised = max(t.raised, to); t.pos == 1 && level.Projects.Open(to) { // an empty shard has nothing to count
		t.before.CountedBelow, t.Summary.CountedBelow = allCounted, allCounted
	}
}

var testCeiling atomic.Uint32

// PlantAt is for tests of old data. Until the result is called, the shards of a new tree stay at an outdated level, and so store
// no usage, stakes, marks or folders that the release of that level did not.
func PlantAt(outdated level.Level) (end func()) {
	testCeiling.Store(uint32(outdated))
	return func() { testCeiling.Store(0) }
}

// Level returns the level by which the record's gates go. It never falls from one record to the next.
func (t *Txn) Level() level.Level { return max(t.Summary.Level, t.raised) }
