package tier

import (
	"cmp"

	"github.com/shoal-fs/shoal/internal/proto/chunk"
)

// RunInfo describes a run by its first and last keys.
type RunInfo struct {
	Object      chunk.Object
	First, Last string
}

// Only returns a part of the snapshot's runs, without the catalog, for Walk. A key there is current if every run that covers it is picked.
func (s *Snapshot) Only(pick func(RunInfo) bool) *Snapshot {
	part := &Snapshot{store: s.store, changes: s.changes, manifest: &manifest{}, whole: cmp.Or(s.whole, s.manifest)}
	for depth, runs := range s.Levels {
		for _, r := range runs {
			if pick(RunInfo{r.Object, r.First, r.Last}) {
				part.Levels[depth] = append(part.Levels[depth], r)
			}
		}
	}
	return part
}
