package salvage

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/shoal-fs/shoal/internal/base/rule"
	"github.com/shoal-fs/shoal/internal/proto/config"
	"github.com/shoal-fs/shoal/internal/server/namespace"
)

// RuleDropUnstoredMarks keeps a snapshot from changing.
var RuleDropUnstoredMarks = rule.Declare("a salvage gives up a shard's part of a snapshot that may need the lost journal")

// dropUnstoredMarks gives up the shard's part of each snapshot that may need the lost journal, and returns the other marks.
func (s *state) dropUnstoredMarks() ([]namespace.Mark, error) {
	if summary, err := s.view.Summary(); err != nil || summary.LastMark == 0 {
		return nil, err
	}
	after, err := s.view.Unstored()
	if err == nil {
		err = namespace.RemoveMarks(s.update, func(m *namespace.Mark) bool { return m.Pos > after && RuleDropUnstoredMarks.Kept() || m.IsPrivate() })
	}
	if err != nil {
		return nil, err
	}
	return s.view.Marks()
}

// relistSnapshots notes which snapshots a salvaged shard lacks. It first lists those again that a lost configuration had.
func (p *Plan) relistSnapshots(all *config.Snapshots) {
	all.GiveUp(all.Attempt)
	salvaged := slices.DeleteFunc(slices.Clone(p.Shards), func(s Shard) bool { return s.Obstacle != nil })
	for _, s := range salvaged {
		for _, m := range s.marks {
			if all.Numbered(m.Number) != nil || all.IsDropped(m.Number) {
				continue
			}
			if all.Named(m.Name) != nil {
				m.Name = fmt.Sprint(m.Name, ".", m.Number)
			}
			all.Kept = append(all.Kept, config.Snapshot{Number: m.Number, Name: m.Name, At: int64(m.At)})
			slices.SortFunc(all.Kept, func(a, b config.Snapshot) int { return cmp.Compare(a.Number, b.Number) })
		}
	}
	for i := range all.Kept {
		kept := &all.Kept[i]
		for _, s := range salvaged {
			_, found := slices.BinarySearchFunc(s.marks, kept, func(m namespace.Mark, k *config.Snapshot) int { return cmp.Compare(m.Number, k.Number) })
			kept.Incomplete = kept.Incomplete || !found
		}
	}
}
