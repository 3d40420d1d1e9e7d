package namespace

import (
	"cmp"
	"slices"
	"sort"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/proto/chunk"
)

// Recipe says where the bytes of a range of one chunk are. What no span covers is zeros.
type Recipe struct {
	// Name is the chunk as it is now, without a cache id. Its version is zero if the file has no such chunk.
	Name   chunk.Name
	Length uint32
	// Base holds the chunk as it was at BaseVersion.
	Base        chunk.Location
	BaseVersion ident.Pos
	Layers      []Layer // over the base, newest first
	Scarred     bool    // some of it could not be read when it was last packed
	// Spans do not overlap, and are in order of source, newest first.
	Spans []Span
	// Undone has the stretches that would have come from the records that RecipeWithout has left out. They may overlap.
	Undone []Span

	versions int       // It counts the past ones that a flush of this one will change.
	origin   ident.Ino // is as in chunkState
	zeroed   []Span    // by patches and layers
	// layeredEnd is the end of the last stretch that is as the newest layer left it, be that bytes or zeros.
	layeredEnd uint32
	// formerEnd is how far the file reached into the chunk before the oldest write in Undone, be that with bytes or a hole.
	formerEnd uint32
	nameless  bool // the file is unlinked
	// These are set in the recipe for a new layer, which replaces those after the version over. A bare one replaces the base too.
	layer *Layer
	over  ident.Pos
	bare  bool
}

// Span is a stretch of a chunk that comes from one source.
type Span struct {
	Offset, Length uint32
	// Record is the log record whose payload has the bytes, or the version of the layer that has them, or zero for the base.
	Record       ident.Pos
	SourceOffset uint32
	Lost         bool // the layer has no bytes for it, and it reads as an error
}

// blocks returns the blocks that the span touches.
func (s Span) blocks() (first, end int) {
	return int(s.Offset / chunk.BlockSize), int((s.Offset + s.Length + chunk.BlockSize - 1) / chunk.BlockSize)
}

// Packed returns the name, without a cache id, and the place of the source of spans with that Record. It is not found if
// that is a payload in the log.
func (r *Recipe) Packed(record ident.Pos) (_ Placement, found bool) {
	name := r.Name.Chunk()
	if name.Version = r.BaseVersion; record == 0 {
		name.Ino = cmp.Or(r.origin, name.Ino)
		return Placement{name, r.Base}, true
	}
	for _, l := range r.Layers {
		if name.Version = l.Version; l.Version == record {
			name.Ino = cmp.Or(l.origin, name.Ino)
			return Placement{name.Layer(), l.Location}, true
		}
	}
	return Placement{}, false
}

// Uses reports whether the chunk has its base or a layer at a location.
func (r *Recipe) Uses(at chunk.Location) bool {
	return r.Base == at || slices.ContainsFunc(r.Layers, func(l Layer) bool { return l.Location == at })
}

// Clean reports whether the base is the whole chunk, under the chunk's own name. A clone's has its origin's checksums.
func (r *Recipe) Clean() bool {
	return r.Name.Version == r.BaseVersion && (r.origin == 0 || r.origin == r.Name.Ino)
}

// Flushed reports whether the chunk needs nothing from the log.
func (r *Recipe) Flushed() bool { return r.Name.Version == r.flushedVersion() }

// OnlyInLog reports whether the chunk needs nothing from a pack.
func (r *Recipe) OnlyInLog() bool { return r.Base == chunk.Location{} && len(r.Layers) == 0 }

func (r *Recipe) flushedVersion() ident.Pos {
	if len(r.Layers) > 0 {
		return r.Layers[0].Version
	}
	return r.BaseVersion
}

// gap is a range that no newer patch has covered.
type gap struct{ from, to uint32 }

// Recipe describes the bytes from one offset in a chunk up to another.
func (v View) Recipe(ino ident.Ino, index uint64, from, to uint32) (*Recipe, error) {
	return v.recipe(ino, index, from, to, nil)
}

// RecipeWithout describes a whole chunk as it would be if some records had not written to it. nameless says that
// no shard has a name for the file, which its link count cannot tell.
func (v View) RecipeWithout(ino ident.Ino, index uint64, lost LostRecords, nameless bool) (*Recipe, error) {
	r, err := v.recipe(ino, index, 0, chunk.Size, lost)
	if err != nil || len(r.Undone) == 0 {
		return r, err
	}
	r.nameless = nameless
	return r, nil
}

func (v View) recipe(ino ident.Ino, index uint64, from, to uint32, lost LostRecords) (*Recipe, error) {
	c, _, err := get[chunkState](v.Map, chunkKey(ino, index))
	if err != nil {
		return nil, err
	}
	return v.recipeOf(ino, index, &c, from, to, lost)
}

// RecipeAt describes a whole chunk at a version, be that the live one or one that a snapshot keeps. If it is neither, the
// recipe has another version.
func (v View) RecipeAt(name chunk.Name) (*Recipe, error) {
	c, _, err := get[chunkState](v.Map, chunkKey(name.Ino, name.Index))
	if err == nil && c.Version != name.Version {
		err = v.eachPastChunk(Address{name.Ino, name.Index}, name.Version, func(_ string, past chunkState) bool {
			c = past
			return false
		})
	}
	if err != nil {
		return nil, err
	}
	return v.recipeOf(name.Ino, name.Index, &c, 0, chunk.Size, nil)
}

func (v View) recipeOf(ino ident.Ino, index uint64, c *chunkState, from, to uint32, lost LostRecords) (_ *Recipe, err error) {
	r := &Recipe{Name: chunk.Name{Ino: ino, Index: index, Version: c.Version}, Length: c.Length, Base: c.Base, BaseVersion: c.BaseVersion, Scarred: c.Scarred}
	if r.origin = c.Origin; r.origin != 0 {
		base, err := v.piece(c.baseName(index))
		if err != nil {
			return nil, err
		}
		r.Base = base.Location
	}
	if r.Layers, err = v.layers(ino, index, c); err != nil {
		return nil, err
	}
	var gaps gapParts
	if to = min(to, c.Length); from < to {
		gaps = gapParts{{{from, to}}}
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
			undone.cover(slices.Concat(gaps...), pos, p)
			if len(r.Undone) == 0 {
				r.formerEnd = c.Length
			}
			if len(undone.Spans) > len(r.Undone) {
				r.formerEnd = min(r.formerEnd, cmp.Or(p.Within, p.Offset+1)-1)
			}
			r.Undone = undone.Spans
		} else {
			gaps = r.coverParts(gaps, pos, p)
		}
		pos = p.Previous
	}
	for _, part := range gaps {
		for i := 0; i < len(part) && len(r.Layers) > 0 && part[i].from < r.Layers[0].Length; i++ {
			r.layeredEnd = min(part[i].to, r.Layers[0].Length)
		}
	}
	for i := 0; i < len(r.Layers) && len(gaps) > 0; i++ {
		gaps = r.coverFrom(gaps, &r.Layers[i])
	}
	r.coverParts(gaps, 0, patch{Length: c.Base.Length})
	return r, nil
}

// cover fills what it can of the gaps, which are in order, from one source. It returns the rest in their place.
func (r *Recipe) cover(gaps []gap, record ident.Pos, p patch) []gap {
	start, end := p.Offset, p.Offset+p.Length
	if start == end {
		return gaps
	}
	first := sort.Search(len(gaps), func(i int) bool { return gaps[i].to > start })
	next, left := first, make([]gap, 0, 2)
	for ; next < len(gaps) && gaps[next].from < end; next++ {
		g := gaps[next]
		from, to := max(g.from, start), min(g.to, end)
		if p.Zero {
			r.zeroed = append(r.zeroed, Span{Offset: from, Length: to - from, Record: record})
		} else {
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

// ReadRemains returns a record's payload, or nil if that cannot be read. For a source in a pack it also says which blocks cannot.
type ReadRemains func(record ident.Pos) (source []byte, lost []bool, _ error)

// AssembleOrList copies the spans that can be read into zeroed data, and returns the Records of the others.
func (r *Recipe) AssembleOrList(data []byte, read ReadRemains) (unread []ident.Pos, err error) {
	var source []byte
	var lostInSource []bool
	for i, span := range r.Spans {
		if i == 0 || span.Record != r.Spans[i-1].Record {
			if source, lostInSource, err = read(span.Record); err != nil {
				return nil, err
			}
		}
		first, end := Span{Offset: span.SourceOffset, Length: span.Length}.blocks()
		if span.Lost || int(span.SourceOffset+span.Length) > len(source) || lostInSource != nil && slices.Contains(lostInSource[first:end], true) {
			unread = append(unread, span.Record)
		} else {
			copy(data[span.Offset:], source[span.SourceOffset:][:span.Length])
		}
	}
	return slices.Compact(unread), nil
}
