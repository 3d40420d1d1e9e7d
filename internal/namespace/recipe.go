package namespace

import (
	"slices"
	"sort"

	"github.com/shoal-fs/shoal/internal/chunk"
	"github.com/shoal-fs/shoal/internal/ident"
	"github.com/shoal-fs/shoal/internal/wire"
)

// Recipe says where the bytes of a range of one chunk are. What no span covers is zeros.
type Recipe struct {
	// Name is the chunk as it is now, without a cache id. Its version is zero if the file has no such chunk.
	Name   chunk.Name
	Length uint32
	// Base holds the chunk as it was at BaseVersion.
	Base        chunk.Location
	BaseVersion ident.Pos
	// Spans do not overlap, and are in order of source, newest first.
	Spans []Span
	// Undone has the stretches that would have come from the records that RecipeWithout has left out. They may overlap.
	Undone []Span
}

// Span is a stretch of a chunk that comes from one source.
type Span struct {
	Offset, Length uint32
	// Record is the log record whose payload has the bytes, or zero if the base has them.
	Record       ident.Pos
	SourceOffset uint32
}

// blocks returns the blocks that the span touches.
func (s Span) blocks() (first, end int) {
	return int(s.Offset / chunk.BlockSize), int((s.Offset + s.Length + chunk.BlockSize - 1) / chunk.BlockSize)
}

// BaseName returns the name of the base, without a cache id.
func (r *Recipe) BaseName() chunk.Name {
	return chunk.Name{Ino: r.Name.Ino, Index: r.Name.Index, Version: r.BaseVersion}
}

// Clean reports whether the base is the whole chunk.
func (r *Recipe) Clean() bool { return r.Name.Version == r.BaseVersion }

// gap is a range that no newer patch has covered.
type gap struct{ from, to uint32 }

// Recipe describes the bytes from one offset in a chunk up to another.
func (v View) Recipe(ino ident.Ino, index uint64, from, to uint32) (*Recipe, error) {
	return v.recipe(ino, index, from, to, nil)
}

// RecipeWithout describes a whole chunk as it would be if some records had not written to it.
func (v View) RecipeWithout(ino ident.Ino, index uint64, lost LostRecords) (*Recipe, error) {
	return v.recipe(ino, index, 0, chunk.Size, lost)
}

func (v View) recipe(ino ident.Ino, index uint64, from, to uint32, lost LostRecords) (*Recipe, error) {
	c, _, err := get[chunkState](v.Map, chunkKey(ino, index))
	if err != nil {
		return nil, err
	}
	r := &Recipe{Name: chunk.Name{Ino: ino, Index: index, Version: c.Version}, Length: c.Length, Base: c.Base, BaseVersion: c.BaseVersion}
	var gaps []gap
	if to = min(to, c.Length); from < to {
		gaps = append(gaps, gap{from, to})
	}
	for pos := c.Version; len(gaps) > 0 && c.needs(pos); {
		p, found, err := get[patch](v.Map, patchKey(pos, index))
		if err != nil {
			return nil, err
		}
		if !found {
			return nil, wire.Errorf(wire.Corrupt, "%v lacks its patch at position %d", r.Name, pos)
		}
		if lost[pos] && !p.Zero {
			undone := Recipe{Spans: r.Undone}
			undone.cover(slices.Clone(gaps), pos, p)
			r.Undone = undone.Spans
		} else {
			gaps = r.cover(gaps, pos, p)
		}
		pos = p.Previous
	}
	r.cover(gaps, 0, patch{Length: c.Base.Length})
	return r, nil
}

// cover fills what it can of the gaps, which are in order, from one source. It returns the rest in their place.
func (r *Recipe) cover(gaps []gap, record ident.Pos, p patch) []gap {
	start, end := p.Offset, p.Offset+p.Length
	first := sort.Search(len(gaps), func(i int) bool { return gaps[i].to > start })
	next, left := first, make([]gap, 0, 2)
	for ; next < len(gaps) && gaps[next].from < end; next++ {
		g := gaps[next]
		from, to := max(g.from, start), min(g.to, end)
		if !p.Zero {
			r.Spans = append(r.Spans, Span{Offset: from, Length: to - from, Record: record, SourceOffset: p.PayloadOffset + from - start})
		}
		if g.from < from {
			left = append(left, gap{g.from, from})
		}
		if to < g.to {
			left = append(left, gap{to, g.to})
		}
	}
	return slices.Replace(gaps, first, next, left...)
}

// AssembleRemains copies the spans that can be read into zeroed data, and returns the blocks that the others touch. read
// returns a record's payload, or nil if that is lost. For the base it also says which blocks are.
func (r *Recipe) AssembleRemains(data []byte, read func(record ident.Pos) (source []byte, lost []bool, _ error)) (lost []int, err error) {
	var source []byte
	var lostInSource []bool
	for i, span := range r.Spans {
		if i == 0 || span.Record != r.Spans[i-1].Record {
			if source, lostInSource, err = read(span.Record); err != nil {
				return nil, err
			}
		}
		found := int(span.SourceOffset+span.Length) <= len(source)
		if found {
			copy(data[span.Offset:], source[span.SourceOffset:][:span.Length])
		}
		for block, end := span.blocks(); block < end; block++ {
			if !found || lostInSource != nil && lostInSource[block] {
				lost = append(lost, block)
			}
		}
	}
	return lost, nil
}
