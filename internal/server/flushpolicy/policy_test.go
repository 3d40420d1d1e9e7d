package flushpolicy

import (
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
)

// oneASecond is a log that has taken a record each second, up to this position.
type oneASecond ident.Pos

func (last oneASecond) Of(pos ident.Pos) time.Duration {
	return time.Duration(max(int64(last)-int64(pos), 0)) * time.Second
}

func (last oneASecond) OlderThan(age time.Duration) ident.Pos {
	return ident.Pos(max(int64(last)-int64(age/time.Second), 0))
}

const (
	last = 1000
	mib  = 1 << 20
)

// dirtyFor is a shard whose oldest write is so many seconds old.
func dirtyFor(seconds ident.Pos, bytes int64, edit func(*Shard)) Shard {
	oldest := last - seconds
	s := Shard{
		Ages: oneASecond(last), Trimmed: oldest - 1, Checkpointed: oldest - 1, Visible: last, Last: last, OldestPatch: oldest,
		Patches: min(bytes, 10), DirtyBytes: bytes, FlushAt: 16 * mib, FlushAfter: 120 * time.Second, SpareFor: 180 * time.Second,
	}
	if edit != nil {
		edit(&s)
	}
	return s
}

func at(pressure float64, heaviest int64) func(*Shard) {
	return func(s *Shard) { s.Pressure, s.Heaviest = pressure, heaviest }
}

func TestDecide(t *testing.T) {
	const sparing = last - 300
	flush := func(through, spareAfter ident.Pos) Work {
		return Work{FlushThrough: through, SpareAfter: spareAfter, Checkpoint: true}
	}
	pressing := func(bytes int64, work Work) Work { work.Pressing = bytes; return work }
	paced := func(bytes int64, work Work) Work { work.Paced = bytes; return work }
	for name, test := range map[string]struct {
		shard Shard
		want  Work
	}{
		"a little, lately, waits":                 {dirtyFor(60, mib, nil), Work{SpareAfter: sparing}},
		"a little, for long, goes":                {dirtyFor(120, mib-1, nil), flush(last, sparing)},
		"more goes without what is still growing": {dirtyFor(120, mib, nil), flush(last-5, sparing)},
		"many snapshots make it go sooner":        {dirtyFor(30, mib, func(s *Shard) { s.Snapshots = 90 }), flush(last-5, sparing)},
		"much goes once it has settled":           {dirtyFor(10, 16*mib, nil), paced(16*mib, flush(last-5, sparing))},
		"much that is still growing waits":        {dirtyFor(9, 16*mib, nil), Work{SpareAfter: sparing}},
		"many patches count as much":              {dirtyFor(10, mib, func(s *Shard) { s.Patches = 8193 }), paced(mib, flush(last-5, sparing))},
		"a checkpoint waits for no turn":          {dirtyFor(10, 16*mib, func(s *Shard) { s.OverlayTooLarge = true }), flush(last-5, sparing)},
		"a shard that is to move flushes less":    {dirtyFor(10, mib, func(s *Shard) { s.Eager = true }), paced(mib, flush(last-5, sparing))},
		"nothing hidden goes":                     {dirtyFor(120, mib, func(s *Shard) { s.Visible = s.OldestPatch - 1 }), Work{}},
		"what was spared is not overdue":          {dirtyFor(200, 20*mib, func(s *Shard) { s.Spared = Spared{last - 50, 19 * mib} }), Work{SpareAfter: sparing}},
		"a stuck shard flushes with no patch":     {dirtyFor(0, 0, func(s *Shard) { s.Patches, s.Stuck = 0, true }), flush(last, SpareNothing)},
		"pressure ends sparing":                   {dirtyFor(200, mib, func(s *Shard) { s.Spared, s.Pressure = Spared{last - 50, mib}, 0.3 }), flush(last-5, SpareNothing)},
		"some pressure takes a big flush":         {dirtyFor(1, 8*mib, at(0.5, 0)), paced(8*mib, flush(last, SpareNothing))},
		"it takes the older half of a young one":  {dirtyFor(4, 8*mib, at(0.5, 0)), paced(8*mib, flush(last-2, SpareNothing))},
		"some pressure leaves a small, new one":   {dirtyFor(9, 7*mib, at(0.5, 0)), Work{SpareAfter: SpareNothing}},
		"and a trifle however settled":            {dirtyFor(60, mib-1, at(0.6, 0)), Work{SpareAfter: SpareNothing}},
		"a filling journal takes a heavy shard":   {dirtyFor(10, 5*mib, at(0.35, 0)), paced(5*mib, flush(last-5, SpareNothing))},
		"and not yet a lighter one":               {dirtyFor(60, 3*mib, at(0.35, 0)), Work{SpareAfter: SpareNothing}},
		"high pressure takes the heaviest":        {dirtyFor(1, 2*mib, at(0.7, 4*mib)), pressing(2*mib, flush(last, SpareNothing))},
		"a light shard waits for the heavy":       {dirtyFor(1, 2*mib, at(0.7, 64*mib)), pressing(2*mib, Work{SpareAfter: SpareNothing})},
		"waiting makes a light shard heavy":       {dirtyFor(7, 2*mib, at(0.7, 64*mib)), pressing(2*mib, flush(last, SpareNothing))},
		"high pressure leaves a new trifle":       {dirtyFor(1, 100, at(0.7, 0)), pressing(100, Work{SpareAfter: SpareNothing})},
		"a full journal takes it":                 {dirtyFor(1, 100, at(0.95, 0)), pressing(100, flush(last, SpareNothing))},
		"a drain is paced":                        {dirtyFor(1, 64*mib, func(s *Shard) { s.Vacate = last }), Work{FlushThrough: last, SpareAfter: SpareNothing, Checkpoint: true, Unhurried: 64 * mib}},
		"a drain under pressure is not":           {dirtyFor(0, 100, func(s *Shard) { s.Vacate, s.Pressure = last, 0.7 }), pressing(100, flush(last, SpareNothing))},
		"a drain trims a log with no patches":     {dirtyFor(1, 0, func(s *Shard) { s.Vacate = last }), Work{Checkpoint: true}},
		"names alone wait as writes do":           {dirtyFor(60, 0, nil), Work{}},
		"and are then checkpointed":               {dirtyFor(120, 0, nil), Work{Checkpoint: true}},
		"a large overlay is checkpointed":         {dirtyFor(1, 0, func(s *Shard) { s.OverlayTooLarge = true }), Work{Checkpoint: true}},
		"a replay of few large records too":       {dirtyFor(1, 0, func(s *Shard) { s.Last, s.RecordBytes = s.Checkpointed+300, mib/4 }), Work{Checkpoint: true}},
		"a long replay is checkpointed":           {dirtyFor(1, 0, func(s *Shard) { s.Last = s.Checkpointed + 20001 }), Work{Checkpoint: true}},
		"garbage waits for its turn":              {dirtyFor(1, 0, func(s *Shard) { s.Wasteful, s.Emptied = true, true }), Work{}},
		"garbage goes in its turn":                {dirtyFor(1, 0, func(s *Shard) { s.Collect, s.Wasteful, s.Emptied = true, true, true }), Work{Compact: true, Checkpoint: true}},
		"compaction gives way to high pressure":   {dirtyFor(1, 0, func(s *Shard) { s.Collect, s.Wasteful, s.Pressure = true, true, 0.7 }), Work{}},
	} {
		if got := Decide(&test.shard); got != test.want {
			t.Errorf("%s: got %+v, want %+v", name, got, test.want)
		}
	}
}
