package namespace

import (
	"cmp"
	"slices"

	"github.com/shoal-fs/shoal/internal/chunk"
	"github.com/shoal-fs/shoal/internal/ident"
	"github.com/shoal-fs/shoal/internal/limit"
	"github.com/shoal-fs/shoal/internal/wire"
)

// A flush that has only a small part of a chunk to store makes a layer of that part, and leaves the base alone.
const (
	// layerShare is the most, as one part in so many of its chunk, that the patches of a new layer may cover.
	layerShare = 4
	// An extent counts as at least one part in mostExtents of its chunk, which bounds their number.
	mostExtents = 1024
	// maxRecordLayers bounds those that one record drops.
	maxRecordLayers = 1 << 14
)

var (
	leastLayered = limit.Declare[uint32]("bytes of a chunk that may have layers", 128<<10, 16)
	// mostLayers bounds the GETs of a cold read.
	mostLayers = limit.Declare("layers of a chunk", 32, 2)
)

// layers returns a chunk's, the newest first.
func (v View) layers(ino ident.Ino, index uint64, c *chunkState) (all []Layer, err error) {
	if c.Layers == 0 {
		return nil, nil
	}
	err = each(v.Map, layerKey(ino, index, 0), layerKey(ino, index, c.Layered+1), func(_ string, l Layer) bool {
		all = append(all, l)
		return true
	})
	if err == nil && len(all) != int(c.Layers) {
		err = wire.Errorf(wire.Corrupt, "chunk %d of inode %d has %d of its %d layers", index, ino, len(all), c.Layers)
	}
	slices.Reverse(all)
	return all, err
}

// coverFrom is cover for all of a layer.
func (r *Recipe) coverFrom(gaps []gap, l *Layer) []gap {
	var stored uint32
	for _, e := range l.Extents {
		gaps = r.cover(gaps, l.Version, patch{Offset: e.Offset, Length: e.Length, PayloadOffset: stored, Zero: e.Zero})
		if !e.Zero {
			stored += e.Length
		}
	}
	return r.cover(gaps, l.Version, patch{Offset: l.Length, Length: chunk.Size - l.Length, Zero: true})
}

// ToPack returns what a flush stores of a whole chunk: the chunk itself, or else a recipe for the bytes of a new layer.
// A chunk is written whole again once its layers are as large as it is, which at most doubles both uploads and storage.
func (r *Recipe) ToPack() *Recipe {
	weigh := func(length uint32) uint32 { return max(length, r.Length/mostExtents) }
	weights, total := make([]uint32, len(r.Layers)), uint32(0)
	for i, l := range r.Layers {
		for _, e := range l.Extents {
			weights[i] += weigh(e.stored())
		}
		total += weights[i]
	}
	var weight uint32
	for _, e := range r.extentsAfter(r.flushedVersion()) {
		weight += weigh(e.stored())
	}
	if r.Scarred || !leastLayered.Exceeded(r.Length) || weight > r.Length/layerShare || total+weight >= r.Length {
		return r
	}
	// With too many layers, the new one takes in the newest, up to one that is much larger.
	below := r.Layers
	if mostLayers.Reached(len(below)) {
		for i := 0; i < len(weights) && (i < 2 || weights[i] <= weight/2); i++ {
			weight, below = weight+weights[i], below[1:]
		}
	}
	next := *r
	if next.over = r.BaseVersion; len(below) > 0 {
		next.over = below[0].Version
	}
	next.Name, next.Spans = r.Name.Layer(), nil
	next.layer = &Layer{Version: r.Name.Version, Length: r.Length, Extents: r.extentsAfter(next.over)}
	starts, stored := make([]uint32, len(next.layer.Extents)), uint32(0)
	for i, e := range next.layer.Extents {
		starts[i], stored = stored, stored+e.stored()
	}
	for _, span := range r.Spans {
		if span.Record > next.over {
			i, _ := slices.BinarySearchFunc(next.layer.Extents, span.Offset, func(e Extent, at uint32) int { return cmp.Compare(e.Offset+e.Length-1, at) })
			span.Offset = starts[i] + span.Offset - next.layer.Extents[i].Offset
			next.Spans = append(next.Spans, span)
		}
	}
	next.Length = max(stored, 1) // a pack lives as long as it has bytes in use
	return &next
}

func (e Extent) stored() uint32 {
	if e.Zero {
		return 0
	}
	return e.Length
}

// extentsAfter returns, in order, the parts of the chunk that are newer than a version that has been flushed.
func (r *Recipe) extentsAfter(version ident.Pos) (extents []Extent) {
	var parts []Extent
	for i, span := range slices.Concat(r.Spans, r.zeroed) {
		if span.Record > version {
			parts = append(parts, Extent{Offset: span.Offset, Length: span.Length, Zero: i >= len(r.Spans)})
		}
	}
	slices.SortFunc(parts, func(a, b Extent) int { return cmp.Compare(a.Offset, b.Offset) })
	for _, e := range parts {
		if n := len(extents) - 1; n >= 0 && extents[n].Zero == e.Zero && extents[n].Offset+extents[n].Length == e.Offset {
			extents[n].Length += e.Length
		} else {
			extents = append(extents, e)
		}
	}
	return extents
}

// placeLayer adds the layer that was made, or with none moves one that the chunk has. It reports whether the chunk uses it.
func (t *Txn) placeLayer(c *chunkState, p Placement, made *Recipe) (bool, error) {
	name := p.Name.Chunk()
	key := layerKey(name.Ino, name.Index, name.Version)
	if made == nil {
		l, found, err := get[Layer](t.Map, key)
		if err != nil || !found {
			return false, err
		}
		was := l.Location
		l.Location = p.Location
		t.put(key, &l)
		return true, t.release(was)
	}
	if max(c.BaseVersion, c.Layered) != made.flushedVersion() {
		return false, wire.Errorf(wire.Busy, "%v was flushed twice at once", name)
	}
	if err := t.dropLayers(name.Ino, name.Index, c, made.over, name.Version); err != nil {
		return false, err
	}
	l := *made.layer
	l.Location = p.Location
	t.put(key, &l)
	c.Layered, c.Layers, c.Scarred = name.Version, c.Layers+1, made.Scarred
	return true, nil
}

// dropLayers drops those with after < version <= through.
func (t *Txn) dropLayers(ino ident.Ino, index uint64, c *chunkState, after, through ident.Pos) error {
	all, err := t.layers(ino, index, c)
	for i := 0; err == nil && i < len(all); i++ {
		if l := all[i]; l.Version > after && l.Version <= through {
			t.delete(layerKey(ino, index, l.Version))
			c.Layers--
			err = t.release(l.Location)
		}
	}
	return err
}

// sizeWithinLayers returns how near a size one record can take a file, without dropping too many layers.
func (t *Txn) sizeWithinLayers(node *inode, size uint64) (uint64, error) {
	first, end := size/chunk.Size, chunksIn(node.Size)
	if end <= first+maxRecordLayers/uint64(mostLayers.Value()) {
		return size, nil
	}
	var owners []uint64 // the index of each layer's chunk
	err := t.eachChunk(node.Ino, first, end, func(index uint64, c chunkState) bool {
		owners = append(owners, slices.Repeat([]uint64{index}, int(c.Layers))...)
		return true
	})
	if len(owners) > maxRecordLayers {
		size = (owners[len(owners)-maxRecordLayers-1] + 1) * chunk.Size
	}
	return size, err
}
