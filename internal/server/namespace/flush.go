package namespace

import (
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/chunk"
)

// Address picks a chunk, at whatever version.
type Address struct {
	Ino   ident.Ino
	Index uint64
}

// DirtyChunk is a chunk that some patch keeps from being clean.
type DirtyChunk struct {
	Address
	Length uint32
	Since  ident.Pos // the oldest such patch
}

// MayBeLayered reports whether a flush may store less than the chunk's length.
func (c DirtyChunk) MayBeLayered() bool { return leastLayered.Exceeded(c.Length) }

// OldestPatch returns the first record whose payload may still be needed, or zero.
func (v View) OldestPatch() (pos ident.Pos, err error) {
	err = v.Map.Scan(key(classPatch), key(classPatch+1), func(key string, _ []byte) bool {
		pos = ident.Pos(number(key, 0))
		return false
	})
	return pos, err
}

// patches returns a batch of the patches with after < position <= through, and the position up to which it is whole.
func (v View) patches(after, through ident.Pos, fn func(key string, p patch)) (reached ident.Pos, err error) {
	count, last := 0, after
	reached = through
	err = each(v.Map, patchKey(after+1, 0), patchKey(through+1, 0), func(key string, p patch) bool {
		pos := ident.Pos(number(key, 0))
		if count++; batchSize.Exceeded(count) && pos != last {
			reached = last
			return false
		}
		last = pos
		fn(key, p)
		return true
	})
	return reached, err
}

// Dirty walks a batch of the patches with after < position <= through, and lists the chunks that still need them,
// oldest first. It stops early at limit bytes, and leaves out the chunks in taken. Once all the chunks that it has
// listed or left out are flushed, nothing needs a patch up to reached.
func (v View) Dirty(after, through ident.Pos, limit int64, taken map[Address]bool) (dirty []DirtyChunk, reached ident.Pos, err error) {
	type use struct {
		pos ident.Pos
		Address
	}
	var uses []use
	reached, err = v.patches(after, through, func(key string, p patch) {
		uses = append(uses, use{ident.Pos(number(key, 0)), Address{Ino: p.Ino, Index: number(key, 1)}})
	})
	if err != nil {
		return nil, 0, err
	}
	listed := map[Address]bool{}
	for _, u := range uses {
		if taken[u.Address] || listed[u.Address] {
			continue
		}
		c, found, err := get[chunkState](v.Map, chunkKey(u.Ino, u.Index))
		if err != nil {
			return nil, 0, err
		}
		if !found || !c.needs(u.pos) {
			continue
		}
		if limit <= 0 {
			return dirty, u.pos - 1, nil
		}
		listed[u.Address] = true
		dirty = append(dirty, DirtyChunk{Address: u.Address, Length: c.Length, Since: u.pos})
		limit -= int64(c.Length)
	}
	return dirty, reached, nil
}

// Unlinked reports whether a file has no name left, and so is about to be purged unless somebody has it open.
func (v View) Unlinked(ino ident.Ino) (bool, error) {
	node, _, err := get[inode](v.Map, inodeKey(ino))
	return node.Nlink == 0, err
}

// RetirePatches drops a batch of the patches with after < position <= through, but for those of the spared chunks.
// Nothing needs them. It returns how far it came, and the payload of those that it left.
func (t *Txn) RetirePatches(after, through ident.Pos, spared map[Address]bool) (reached ident.Pos, leftBytes int64, err error) {
	reached, err = t.patches(after, through, func(key string, p patch) {
		if spared[Address{Ino: p.Ino, Index: number(key, 1)}] {
			leftBytes += p.payloadBytes()
			return
		}
		t.delete(key)
		t.Summary.Patches--
		t.Summary.DirtyBytes -= p.payloadBytes()
	})
	return reached, leftBytes, err
}

// Placement says that a pack holds a version of a chunk.
type Placement struct {
	Name     chunk.Name
	Location chunk.Location
}

// What a record of Packed takes, at most: for each placement, for each extent of a layer, and for each source that it releases.
const placementBytes, extentBytes, releaseBytes = 256, 16, 160

// RecordBytes bounds what storing the result of ToPack or Around adds to the record of Packed.
func (r *Recipe) RecordBytes() int64 {
	bytes := placementBytes + releaseBytes
	for _, l := range r.Layers {
		if l.Version > r.over {
			bytes += releaseBytes
		}
	}
	if r.layer != nil {
		bytes += extentBytes * len(r.layer.Extents)
	}
	return int64(bytes)
}

// MoveBytes is RecordBytes for moving the chunk's base or layer from a location.
func (r *Recipe) MoveBytes(from chunk.Location) int64 {
	for _, l := range r.Layers {
		if l.Location == from {
			return int64(placementBytes + extentBytes*len(l.Extents))
		}
	}
	return placementBytes
}

// Packed puts what a stored pack holds under those chunks that it still describes. made has the recipes of what is new,
// and the rest has been moved. It changes no chunk's bytes or name, so it outdates nothing.
func (t *Txn) Packed(pack chunk.Object, placements []Placement, made ...*Recipe) error {
	recipes := make(map[chunk.Name]*Recipe, len(made))
	for _, r := range made {
		recipes[r.Name] = r
	}
	use := packUse{Written: t.now}
	for _, p := range placements {
		use.Stored += int64(p.Location.Length)
		key := chunkKey(p.Name.Ino, p.Name.Chunk().Index)
		c, found, err := get[chunkState](t.Map, key)
		if err != nil {
			return err
		}
		if !found || c.Born > p.Name.Version || c.BaseVersion > p.Name.Version {
			continue
		}
		used := true
		if p.Name.IsLayer() {
			used, err = t.placeLayer(&c, p, recipes[p.Name])
		} else {
			err = t.placeBase(&c, p, recipes[p.Name])
		}
		if err != nil {
			return err
		}
		if used {
			t.putRow(key, &c)
			use.Live += int64(p.Location.Length)
		}
	}
	t.setPackUse(pack, packUse{}, use)
	return nil
}

func (t *Txn) placeBase(c *chunkState, p Placement, made *Recipe) error {
	if err := t.release(c.Base); err != nil {
		return err
	}
	if c.Base, c.BaseVersion = p.Location, p.Name.Version; made != nil {
		c.Scarred = made.Scarred
	}
	return t.dropLayers(p.Name.Ino, p.Name.Index, c, 0, p.Name.Version)
}
