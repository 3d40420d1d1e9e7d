package tier

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"github.com/shoal-fs/shoal/internal/base/rule"
)

// RuleDifferencesSeeRemovals matters if a merge has dropped a row or a tombstone that it should have kept.
var RuleDifferencesSeeRemovals = rule.Declare("two states differ in a key that only the earlier one's own runs have")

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

// Without returns the runs that another snapshot does not have in the same level.
func (s *Snapshot) Without(other *Snapshot) *Snapshot {
	return s.only(func(depth int, r run) bool { return !other.has(depth, r) })
}

func (m *manifest) has(depth int, r run) bool {
	same := m.Levels[depth].covering(r.First)
	return same != nil && *same == r
}

// Differences calls fn in order for each key whose value differs in an earlier snapshot, and perhaps for others. It reads and checks
// the runs that only one of them has, and assumes nothing of the merges between them. Neither may have changes in memory.
func (s *Snapshot) Differences(ctx context.Context, earlier *Snapshot, fn func(key string)) error {
	var damage []RunDamage
	var both mergeCursor
	for side, own := range []*Snapshot{s.Without(earlier), earlier.Without(s)} {
		for depth, runs := range own.Levels {
			both.add(placedCursor{own.checkedCursor(ctx, runs, "", &damage), side, depth})
		}
	}
	for {
		next, more, err := both.peek()
		if loss := lossIn(damage); loss != nil {
			return loss
		} else if !more {
			return err
		}
		var top [2]*head // of each side
		for i, h := range slices.Backward(both.heads) {
			if h.key == next.key {
				top[h.rest.(placedCursor).side] = &both.heads[i]
			}
		}
		if (top[0] != nil || RuleDifferencesSeeRemovals.Kept()) && !s.isCarriedOver(earlier, top[0], top[1]) {
			fn(next.key)
		}
		both.pass(next.key)
	}
}

type placedCursor struct {
	cursor
	side, depth int
}

// isCarriedOver reports whether both have the same entry, and it has passed no shared run that may have its key.
func (s *Snapshot) isCarriedOver(earlier *Snapshot, now, then *head) bool {
	if now == nil || then == nil || !bytes.Equal(now.value, then.value) {
		return false
	}
	a, b := now.rest.(placedCursor).depth, then.rest.(placedCursor).depth
	for depth := min(a, b) + 1; depth < max(a, b); depth++ {
		if r := s.Levels[depth].covering(now.key); r != nil && earlier.has(depth, *r) {
			return false
		}
	}
	return true
}
