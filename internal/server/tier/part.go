package tier

import (
	"cmp"
	"slices"
)

// only returns some of the snapshot's runs, without the catalog.
func (s *Snapshot) only(pick func(depth int, r run) bool) *Snapshot {
	part := &Snapshot{store: s.store, changes: s.changes, manifest: &manifest{}, whole: cmp.Or(s.whole, s.manifest)}
	for depth, runs := range s.Levels {
		part.Levels[depth] = slices.DeleteFunc(slices.Clone(runs), func(r run) bool { return !pick(depth, r) })
	}
	return part
}

// Covering returns the runs whose first and last keys are picked, for Walk. A key there is current if every run that covers it is picked.
func (s *Snapshot) Covering(pick func(first, last string) bool) *Snapshot {
	return s.only(func(_ int, r run) bool { return pick(r.First, r.Last) })
}
