package tier

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"github.com/shoal-fs/shoal/internal/base/limit"
	"github.com/shoal-fs/shoal/internal/base/rule"
)

// RuleKeepTombstones stops a deleted key from coming back.
var RuleKeepTombstones = rule.Declare("a merge keeps a tombstone while a later level may hold its key")

const (
	levelGrowth  = 8
	blocksPerRun = 256

	leastPutsPerMerge, mostPutsPerMerge = 3, 8

	// wholeLevels is how many of the first levels are small enough to move down whole, together with the overlay.
	wholeLevels = 2

	rewritesPerTombstone = 64
)

// A run moves down early if it has leastTombstones, and one for every rewritesPerTombstone entries that it overlaps.
var leastTombstones = limit.Declare("tombstones that move a run down early", 256, 2)

// levelBytes is the size beyond which a level passes runs on to the next.
func (t *Tier) levelBytes(depth int) int {
	size := t.runBytes / levelGrowth
	for range depth {
		size *= levelGrowth
	}
	return size
}

// putsPerMerge keeps the PUTs of one merge, each of which holds its run twice, to about a third of the memory for merges.
func (t *Tier) putsPerMerge() int {
	return min(max(int(t.mergeBytes)/3/(2*t.runBytes), leastPutsPerMerge), mostPutsPerMerge)
}

// merger works out one Write. Its work follows the size of the changes, not of the store.
type merger struct {
	store    *Store
	manifest manifest // so far; it shares the levels that have not changed
	written  []run
	replaced []run // some may be among those written
	// newest holds the blocks of the last of written, whose PUT waits to see whether the Write ends with it.
	newest []block
	// reading counts the runs that are being fetched ahead.
	reading sync.WaitGroup
}

// waysToAbsorb are tried in turn while they meet damaged runs. The later ones leave those where they are, so that the
// journal can still be emptied.
var waysToAbsorb = []func(*merger, context.Context, overlays) error{(*merger).absorb, (*merger).absorbOnTop, (*merger).absorbAbove}

// absorbOnTop merges into the first level, however large that grows.
func (m *merger) absorbOnTop(ctx context.Context, changes overlays) error {
	return m.mergeInto(ctx, 0, changes.cursor(""), changes.size(storedEntryOverhead))
}

// absorbAbove moves levels down to empty the first.
func (m *merger) absorbAbove(ctx context.Context, changes overlays) error {
	levels := m.manifest.Levels[:]
	if empty := slices.IndexFunc(levels, func(l level) bool { return len(l) == 0 }); empty > 0 {
		copy(levels[1:], levels[:empty])
		levels[0] = nil
	}
	return m.absorbOnTop(ctx, changes)
}

// takeNewest returns a function that puts the newest run in the bucket with the given ending.
func (m *merger) takeNewest(ctx context.Context, ending []byte) (put func() error) {
	if m.newest == nil {
		return func() error { return nil }
	}
	s, r, blocks := m.store, m.written[len(m.written)-1], m.newest
	m.newest = nil
	return func() error {
		l := s.tier.newLoader(s.shard)
		l.keep = true
		offset := uint32(0)
		for _, b := range blocks[:len(blocks)-1] {
			l.take(&r, r.blockID(offset), b)
			offset += uint32(len(b.stored))
		}
		l.takeIndex(&r, index{blocks[len(blocks)-1]})
		return s.tier.gateway.put(ctx, Key(s.shard, r.Object), append(withParity(joinBlocks(blocks)), ending...))
	}
}

// seal ends a Write with the PUT that carries its manifest. All its other runs are in the bucket by then.
func (m *merger) seal(ctx context.Context, note []byte) error {
	if len(m.written) > 0 {
		if err := m.recatalog(ctx); err != nil {
			return err
		}
	}
	return m.takeNewest(ctx, encodeSeal(m.store.shard, m.manifest.encode(), note))()
}

func (m *merger) absorb(ctx context.Context, changes overlays) error {
	if len(changes) == 0 {
		return nil
	}
	t, levels := m.store.tier, &m.manifest.Levels
	newer, size := changes.cursor(""), changes.size(storedEntryOverhead)
	depth := 0
	for ; depth < wholeLevels; depth++ {
		here, _ := levels[depth].total()
		if size+here <= t.levelBytes(depth) {
			break
		}
		newer.add(m.consume(ctx, levels[depth]))
		levels[depth], size = nil, size+here
	}
	if err := m.mergeInto(ctx, depth, newer, size); err != nil {
		return err
	}
	for ; depth < levelCount-1; depth++ {
		if moving := m.takeSurplus(depth); len(moving) > 0 {
			size, _ = moving.total()
			newer = &mergeCursor{}
			newer.add(m.consume(ctx, moving))
			if err := m.mergeInto(ctx, depth+1, newer, size); err != nil {
				return err
			}
		}
	}
	return nil
}

// takeSurplus removes all the runs that must leave a level. They move in one merge, so that its PUTs overlap its GETs, and
// a run below two of them is rewritten once.
func (m *merger) takeSurplus(depth int) (surplus level) {
	for i := m.nextToMove(depth); i >= 0; i = m.nextToMove(depth) {
		runs := m.manifest.Levels[depth]
		surplus, m.manifest.Levels[depth] = append(surplus, runs[i]), slices.Concat(runs[:i], runs[i+1:])
	}
	slices.SortFunc(surplus, func(a, b run) int { return cmp.Compare(a.First, b.First) })
	return surplus
}

// nextToMove picks a run to merge into the next level, or returns -1: one that is thick with tombstones, or else, if the
// level is too big, the one that rewrites least for its size.
func (m *merger) nextToMove(depth int) int {
	runs, below := m.manifest.Levels[depth], m.manifest.Levels[depth+1]
	cheapest, leastCost := -1, 0.0
	for i, r := range runs {
		bytes, entries := below.within(r.First, successor(r.Last)).total()
		if int(r.Tombstones) >= entries/rewritesPerTombstone && leastTombstones.Reached(int(r.Tombstones)) {
			return i
		}
		if cost := float64(bytes) / float64(r.Size); cheapest < 0 || cost < leastCost {
			cheapest, leastCost = i, cost
		}
	}
	if size, _ := runs.total(); size <= m.store.tier.levelBytes(depth) {
		return -1
	}
	return cheapest
}

func successor(key string) string { return key + "\x00" }

// consume marks runs as replaced, and returns a cursor over them.
func (m *merger) consume(ctx context.Context, runs level) cursor {
	return (&runReader{merger: m, runs: runs}).consume(ctx, 0, len(runs))
}

// mergeInto merges about size bytes of newer entries into a level. It rewrites only the runs that they fall in, and the
// small ones that they fall beside.
func (m *merger) mergeInto(ctx context.Context, depth int, newer *mergeCursor, size int) error {
	if err := m.takeNewest(ctx, nil)(); err != nil { // this merge may read it
		return err
	}
	t, old := m.store.tier, m.manifest.Levels[depth]
	oldSize, _ := old.total()
	memory := min(int64(min(3*(size+oldSize), (wholeLevels+2+2*t.putsPerMerge()+t.runsAhead())*t.runBytes)), t.mergeBytes)
	if err := t.merging.Acquire(ctx, memory); err != nil {
		return context.Cause(ctx)
	}
	defer t.merging.Release(memory)
	defer m.reading.Wait()

	out := &levelWriter{merger: m, below: m.manifest.Levels[depth+1:]}
	out.puts.SetLimit(t.putsPerMerge())
	err := m.interleave(ctx, old, newer, out)
	if putErr := out.puts.Wait(); err == nil {
		err = putErr
	}
	m.manifest.Levels[depth] = out.runs
	return err
}

func (m *merger) interleave(ctx context.Context, old level, newer *mergeCursor, out *levelWriter) error {
	reader := &runReader{merger: m, runs: old, mostAhead: m.store.tier.runsAhead()}
	reading, stop := context.WithCancel(ctx)
	defer stop()
	for i, r := range old {
		if err := out.copy(ctx, newer, r.First); err != nil {
			return err
		}
		next, more, err := newer.peek()
		if err != nil {
			return err
		}
		inside := more && next.key <= r.Last
		beside := out.open != nil || more && (i+1 == len(old) || next.key < old[i+1].First)
		if !inside && (!beside || int(r.Size) > m.store.tier.runBytes/2) {
			out.cut(ctx)
			out.runs = append(out.runs, r)
			continue
		}
		newer.add(reader.consume(reading, i, i+1))
		if err := out.copy(ctx, newer, successor(r.Last)); err != nil {
			return err
		}
	}
	if err := out.copy(ctx, newer, ""); err != nil {
		return err
	}
	out.cut(ctx)
	return nil
}
