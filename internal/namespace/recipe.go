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
}

// Span is a stretch of a chunk that comes from one source.
type Span struct {
	Offset, Length uint32
	// Record is the log record whose payload has the bytes, or zero if the base has them.
	Record       ident.Pos
	SourceOffset uint32
}

// Clean reports whether the base is the whole chunk.
func (r *Recipe) Clean() bool { return r.Name.Version == r.BaseVersion }

// gap is a range that no newer patch has covered.
type gap struct{ from, to uint32 }

// Recipe describes the bytes from one offset in a chunk up to another.
func (v View) Recipe(ino ident.Ino, index uint64, from, to uint32) (*Recipe, error) {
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
		gaps = r.cover(gaps, pos, p)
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
