package namespace

import "github.com/shoal-fs/shoal/internal/base/level"

// Raise lets the record use a level that the cluster is known to have. If the Txn changes anything, its record also enters
// the shard into that level, so that any later owner goes by it, whatever configuration that one has seen.
func (t *Txn) Raise(to level.Level) {
	if t.raised = max(t.raised, to); t.pos == 1 && level.Projects.Open(to) { // an empty shard has nothing to count
		t.before.CountedBelow, t.Summary.CountedBelow = allCounted, allCounted
	}
}

// Level returns the level by which the record's gates go. It never falls from one record to the next.
func (t *Txn) Level() level.Level { return max(t.Summary.Level, t.raised) }
