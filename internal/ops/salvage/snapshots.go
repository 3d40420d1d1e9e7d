package salvage

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/rule"
	"github.com/shoal-fs/shoal/internal/proto/config"
	"github.com/shoal-fs/shoal/internal/server/namespace"
)

// RuleDropUnstoredMarks keeps a snapshot from changing.
var RuleDropUnstoredMarks = rule.Declare("a salvage gives up a shard's part of a snapshot that needs the lost journal")

// sortMarks parts the shard's marks into those that are kept and those that are given up. Private marks are in neither list.
func (s *state) sortMarks(report *Shard) error {
	view, err := s.withPast()
	if err != nil || view.LastMark == 0 {
		return err
	}
	dirty, err := s.dirtyChunks(view)
	if err != nil {
		return err
	}
	marks, err := s.view.Marks()
	if err != nil {
		return err
	}
	marks = slices.DeleteFunc(marks, func(m namespace.Mark) bool { return m.Dropped || m.IsPrivate() })
	unstored, err := s.view.Unstored(marks, dirty, s.lost)
	for _, m := range marks {
		if unstored[m.Number] && RuleDropUnstoredMarks.Kept() {
			report.unstored = append(report.unstored, m)
		} else {
			report.marks = append(report.marks, m)
		}
	}
	return err
}

// dropMarks removes all but the kept ones.
func (s *state) dropMarks(report *Shard) error {
	if summary, err := s.view.Summary(); err != nil || summary.LastMark == 0 {
		return err
	}
	return namespace.RemoveMarks(s.update, func(m *namespace.Mark) bool { return m.IsPrivate() || !report.keeps(m.Number) })
}

func (s *Shard) keeps(snapshot ident.Epoch) bool {
	_, found := slices.BinarySearchFunc(s.marks, snapshot, func(m namespace.Mark, n ident.Epoch) int { return cmp.Compare(m.Number, n) })
	return found
}

// SnapshotsGivenUp names those that the salvage leaves incomplete, or of which it leaves nothing.
func (p *Plan) SnapshotsGivenUp() (names []string) {
	if p.config == nil {
		return nil
	}
	all := map[ident.Epoch]string{}
	for _, kept := range slices.Concat(p.ledger.Snapshots.Kept, p.config.Snapshots.Kept) {
		all[kept.Number] = kept.Name
	}
	for _, s := range p.Shards {
		for _, m := range slices.Concat(s.marks, s.unstored) {
			all[m.Number] = cmp.Or(all[m.Number], m.Name)
		}
	}
	for number, name := range all {
		if !p.config.Snapshots.IsDropped(number) && slices.ContainsFunc(p.Shards, func(s Shard) bool { return s.Obstacle == nil && !s.keeps(number) }) {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}

// hasMadeUpConfiguration reports whether this salvage, or one that was interrupted, has replaced a lost configuration.
func (p *Plan) hasMadeUpConfiguration() bool {
	return !slices.ContainsFunc(p.config.Shards, func(s config.Shard) bool { return !isForgotten(s) })
}

// knowsSchedule is false after an interrupted salvage, whose configuration does not say whether its schedule is an old one.
func (p *Plan) knowsSchedule() bool {
	return !p.SettingsLost && (p.NewConfiguration || !p.hasMadeUpConfiguration())
}

// relisted describes a snapshot that the configuration lacks, from its mark and from the copies of the list.
func (p *Plan) relisted(m *namespace.Mark, all *config.Snapshots) config.Snapshot {
	found := config.Snapshot{Number: m.Number, Name: m.Name, At: int64(m.At), Unrepaired: true} // A mark does not say that it is not.
	if known := cmp.Or(p.config.Snapshots.Numbered(m.Number), p.ledger.Snapshots.Numbered(m.Number)); known != nil {
		found = *known
	} else if strings.HasPrefix(m.Name, config.ScheduledPrefix) && p.knowsSchedule() {
		for i, series := range all.Schedule {
			if series.IsDue(time.Unix(0, found.At)) {
				found.KeptFor, all.Schedule[i].Last = append(found.KeptFor, series.Every), found.At
			}
		}
	}
	if all.Named(found.Name) != nil {
		found.Name = fmt.Sprint(found.Name, ".", m.Number)
	}
	return found
}

// relistSnapshots notes which snapshots a salvaged shard lacks. It first lists those again that a lost configuration had.
func (p *Plan) relistSnapshots(all *config.Snapshots) {
	all.GiveUp(all.Attempt)
	if p.hasMadeUpConfiguration() {
		all.Kept = nil // The list is an old copy. The marks say which snapshots there are, of those that have not been deleted.
	}
	salvaged := slices.DeleteFunc(slices.Clone(p.Shards), func(s Shard) bool { return s.Obstacle != nil })
	for _, s := range salvaged {
		for _, m := range s.marks {
			if all.Numbered(m.Number) != nil || all.IsDropped(m.Number) {
				continue
			}
			all.Kept = append(all.Kept, p.relisted(&m, all))
			slices.SortFunc(all.Kept, func(a, b config.Snapshot) int { return cmp.Compare(a.Number, b.Number) })
		}
	}
	for i := range all.Kept {
		kept := &all.Kept[i]
		for _, s := range salvaged {
			kept.Incomplete = kept.Incomplete || !s.keeps(kept.Number)
		}
	}
}
