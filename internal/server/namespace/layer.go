package namespace

import (
	"cmp"
	"slices"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/limit"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/proto/chunk"
)

// A flush that has only a small part of a chunk to store makes a layer of that part, and leaves the base alone.
const (
	// layerShare is the most, as one part in so many of its chunk, that the patches of a new layer may cover.
	layerShare = 4
	// An extent counts as at least one part in mostExtents of its chunk, which bounds their number.
	mostExtents = 1024
	// Over a source that cannot be read, layers are merged up to mostMergedExtents, and pile up to mostLayersOverDamage.
	mostMergedExtents, mostLayersOverDamage = 1 << 14, 1024
	// maxRecordLayers bounds those that one record drops.
	maxRecordLayers = 1 << 14
)

var (
	leastLayered = limit.Declare[uint32]("bytes of a chunk that may have layers", 128<<10, 16)
	// mostLayers bounds the GETs of a cold read.
	mostLayers = limit.Declare("layers of a chunk", 32, 2)
)

// layers returns a chunk's, the newest first.
func (v View) layers(ino ident.Ino, index uint64, c *chunkState) ([]Layer, error) {
	all, err := v.ownLayers(ino, index, c)
	if err != nil {
		return nil, err
	}
	for _, shared := range slices.Backward(c.Shared) {
		l, err := v.sharedLayer(index, shared)
		if err != nil {
			return nil, err
		}
		all = append(all, l)
	}
	return all, nil
}

// ownLayers returns those that are no pieces, the newest first.
func (v View) ownLayers(ino ident.Ino, index uint64, c *chunkState) (own []Layer, err error) {
	count := int(c.Layers) - len(c.Shared)
	if count == 0 {
		return nil, nil
	}
	err = each(v.Map, layerKey(ino, index, c.firstOwnLayer()), layerKey(ino, index, c.Layered+1), func(_ string, l Layer) bool {
		own = append(own, l)
		return true
	})
	if err == nil && len(own) != count {
		err = wire.Errorf(wire.Corrupt, "chunk %d of inode %d has %d of its %d layers", index, ino, len(own), count)
	}
	slices.Reverse(own)
	return own, err
}

// firstOwnLayer returns the least version that one of the chunk's own layers can have. Older rows belong to pieces.
func (c *chunkState) firstOwnLayer() ident.Pos { return max(c.Born, c.SharedThrough+1) }

// coverFrom is cover for all of a layer.
func (r *Recipe) coverFrom(gaps gapParts, l *Layer) gapParts {
	var stored uint32
	for _, e := range l.Extents {
		first := len(r.Spans)
		gaps = r.coverParts(gaps, l.Version, patch{Offset: e.Offset, Length: e.Length, PayloadOffset: stored, Zero: e.Zero})
		for i := first; e.Lost && i < len(r.Spans); i++ {
			r.Spans[i].Lost = true
		}
		stored += e.stored()
	}
	return r.coverParts(gaps, l.Version, patch{Offset: l.Length, Length: chunk.Size - l.Length, Zero: true})
}

// ToPack returns what a flush stores of a whole chunk: the chunk itself, or else a recipe for the bytes of a new layer.
// A chunk is written afresh once it would store over twice what it shows, which at most doubles both uploads and storage.
func (r *Recipe) ToPack() *Recipe {
	if r.Scarred || !leastLayered.Exceeded(r.Length) {
		return r
	}
	added := r.extentsAfter(r.flushedVersion(), nil)
	total, stored := r.weigh(added), int64(r.Base.Length)
	for _, l := range r.Layers {
		total, stored = total+r.weigh(l.Extents), stored+int64(l.Location.Length)
	}
	var shown int64
	for _, span := range r.Spans {
		if shown += int64(span.Length); span.Record > r.flushedVersion() {
			stored += int64(span.Length)
		}
	}
	if stored > 2*shown+chunk.BlockSize {
		return r.afresh()
	}
	if length := int64(r.Length); r.weigh(added) > length/layerShare || total >= length {
		return r
	}
	return r.layerOver(r.mergeDownTo(0), nil)
}

// afresh returns the chunk itself, or if that is mostly zeros, one layer that has nothing below it.
func (r *Recipe) afresh() *Recipe {
	extents := joinExtents(r.Spans, nil)
	if r.weigh(extents) > int64(r.Length)/2 {
		return r
	}
	next := r.asLayer(extents, r.Spans)
	next.bare = true
	return next
}

// Around is ToPack for a chunk of which the sources with these Records cannot be read. It returns a layer that needs none
// of them. Those in packs stay below it, to be read again once they are back. The bytes of those in the log are given up.
func (r *Recipe) Around(unread []ident.Pos) (*Recipe, error) {
	var keep ident.Pos
	var lost []ident.Pos
	for _, record := range unread {
		if _, packed := r.Packed(record); packed {
			keep = max(keep, record)
		} else {
			lost = append(lost, record)
		}
	}
	if len(r.Layers) >= mostLayersOverDamage {
		return nil, wire.Errorf(wire.Corrupt, "%v has %d layers that cannot be merged", r.Name, len(r.Layers))
	}
	return r.layerOver(r.mergeDownTo(keep), lost), nil
}

func (r *Recipe) weigh(extents []Extent) (weight int64) {
	for _, e := range extents {
		weight += int64(max(e.stored(), r.Length/mostExtents))
	}
	return weight
}

// mergeDownTo returns the version that a new layer goes over, which is no older than keep. With too many layers, the new
// one takes in the newest, up to one that is much larger.
func (r *Recipe) mergeDownTo(keep ident.Pos) ident.Pos {
	below := r.Layers
	if mostLayers.Reached(len(below)) {
		added := r.extentsAfter(r.flushedVersion(), nil)
		weight, extents := r.weigh(added), len(added)
		for i, l := range r.Layers {
			if extents += len(l.Extents); l.Version <= keep || extents > mostMergedExtents || i >= 2 && r.weigh(l.Extents) > weight/2 {
				break
			}
			weight, below = weight+r.weigh(l.Extents), below[1:]
		}
	}
	if len(below) > 0 {
		return below[0].Version
	}
	return r.BaseVersion
}

// layerOver returns the recipe for a layer of all that is newer than a version, in which some records are lost.
func (r *Recipe) layerOver(version ident.Pos, lost []ident.Pos) *Recipe {
	next := r.asLayer(r.extentsAfter(version, lost), spansAfter(r.Spans, version, lost))
	next.over = version
	return next
}

// asLayer lays spans out as the bytes of the extents that they make up.
func (r *Recipe) asLayer(extents []Extent, spans []Span) *Recipe {
	next := *r
	next.Name, next.Spans, next.layer = r.Name.Layer(), nil, &Layer{Version: r.Name.Version, Length: r.Length, Extents: extents}
	starts, stored := make([]uint32, len(extents)), uint32(0)
	for i, e := range extents {
		starts[i], stored = stored, stored+e.stored()
	}
	for _, span := range spans {
		if !span.Lost {
			i, _ := slices.BinarySearchFunc(extents, span.Offset, func(e Extent, at uint32) int { return cmp.Compare(e.Offset+e.Length-1, at) })
			span.Offset = starts[i] + span.Offset - extents[i].Offset
			next.Spans = append(next.Spans, span)
		}
	}
	next.Length = max(stored, 1) // a pack lives as long as it has bytes in use
	return &next
}

func (e Extent) stored() uint32 {
	if e.Zero || e.Lost {
		return 0
	}
	return e.Length
}

// spansAfter returns the spans that are newer than a version, with those of some records marked as lost.
func spansAfter(spans []Span, version ident.Pos, lost []ident.Pos) (newer []Span) {
	for _, span := range spans {
		if span.Record > version {
			span.Lost = span.Lost || slices.Contains(lost, span.Record)
			newer = append(newer, span)
		}
	}
	return newer
}

// extentsAfter returns, in order, the parts of the chunk that are newer than a version that has been flushed.
func (r *Recipe) extentsAfter(version ident.Pos, lost []ident.Pos) []Extent {
	return joinExtents(spansAfter(r.Spans, version, lost), spansAfter(r.zeroed, version, nil))
}

func joinExtents(spans, zeroed []Span) (extents []Extent) {
	var parts []Extent
	for i, span := range slices.Concat(spans, zeroed) {
		parts = append(parts, Extent{Offset: span.Offset, Length: span.Length, Zero: i >= len(spans), Lost: span.Lost})
	}
	slices.SortFunc(parts, func(a, b Extent) int { return cmp.Compare(a.Offset, b.Offset) })
	for _, e := range parts {
		if n := len(extents) - 1; n >= 0 && extents[n].Zero == e.Zero && extents[n].Lost == e.Lost && extents[n].Offset+extents[n].Length == e.Offset {
			extents[n].Length += e.Length
		} else {
			extents = append(extents, e)
		}
	}
	return extents
}

// moveLayer gives one of a chunk's own layers its place in a new pack, and reports whether there is such a layer.
func (t *Txn) moveLayer(p Placement) (bool, error) {
	key := layerKey(p.Name.Ino, p.Name.Chunk().Index, p.Name.Version)
	l, found, err := get[Layer](t.Map, key)
	if err != nil || !found {
		return false, err
	}
	was := l.Location
	l.Location = p.Location
	t.putRow(key, &l)
	return true, t.release(was)
}

// placeLayer adds the layer that was made. If it is shared, the caller makes its piece.
func (t *Txn) placeLayer(c *chunkState, p Placement, made *Recipe, shared bool) error {
	name := p.Name.Chunk()
	if max(c.BaseVersion, c.Layered) != made.flushedVersion() {
		return wire.Errorf(wire.Busy, "%v was flushed twice at once", name)
	}
	if err := t.dropLayers(name.Ino, name.Index, c, made.over, name.Version); err != nil {
		return err
	}
	if made.bare {
		if err := t.releaseBase(name.Index, c); err != nil {
			return err
		}
	}
	l := *made.layer
	l.Location = p.Location
	t.putRow(layerKey(name.Ino, name.Index, name.Version), &l)
	c.Layered, c.Layers, c.Scarred = name.Version, c.Layers+1, made.Scarred
	if shared { // So are all below it, since a past version is flushed before any later one.
		c.Shared, c.SharedThrough = append(c.Shared, sharedLayer{name.Ino, name.Version}), name.Version
	}
	return nil
}

// dropLayers drops those with after < version <= through.
func (t *Txn) dropLayers(ino ident.Ino, index uint64, c *chunkState, after, through ident.Pos) error {
	all, err := t.layers(ino, index, c)
	for i := 0; err == nil && i < len(all); i++ {
		switch l := all[i]; {
		case l.Version <= after || l.Version > through:
			continue
		case l.origin == 0:
			t.deleteRow(layerKey(ino, index, l.Version))
			err = t.release(l.Location)
		default:
			dropped := sharedLayer{l.origin, l.Version}
			c.Shared = slices.DeleteFunc(c.Shared, func(s sharedLayer) bool { return s == dropped })
			err = t.usePiece(dropped.name(index), -1)
		}
		c.Layers--
	}
	return err
}
