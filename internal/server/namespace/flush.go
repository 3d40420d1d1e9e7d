package namespace

import (
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/rule"
	"github.com/shoal-fs/shoal/internal/proto/chunk"
)

// RuleFlushPast keeps the log from being trimmed under a snapshot.
var RuleFlushPast = rule.Declare("a past chunk that needs the journal is flushed before its patches are retired")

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
		c, _, err := v.oldestVersion(u.Address, u.pos, func(c *chunkState) bool { return c.needs(u.pos) })
		if err != nil {
			return nil, 0, err
		}
		if c.Born == 0 || !c.needs(u.pos) {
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

// oldestVersion returns the first past version of a chunk from a position on that is picked, or else the live one, which
// is zero if there is none.
func (v View) oldestVersion(at Address, since ident.Pos, picked func(*chunkState) bool) (c chunkState, past bool, _ error) {
	err := v.eachPastChunk(at, since, func(_ string, version chunkState) bool {
		c, past = version, picked(&version) && RuleFlushPast.Kept()
		return !past
	})
	if err == nil && !past {
		c, _, err = get[chunkState](v.Map, chunkKey(at.Ino, at.Index))
	}
	return c, past, err
}

// RecipeToFlush describes the oldest version of a dirty chunk that needs the log. Versions are flushed in order, and one at
// a time, since each becomes a source of all the later ones. So ask again once a past one has been packed.
func (v View) RecipeToFlush(dirty DirtyChunk) (_ *Recipe, past bool, _ error) {
	c, past, err := v.oldestVersion(dirty.Address, dirty.Since, func(c *chunkState) bool { return c.needs(c.Version) })
	if err != nil {
		return nil, false, err
	}
	recipe, err := v.recipeOf(dirty.Ino, dirty.Index, &c, 0, chunk.Size, nil)
	if err == nil && past {
		err = v.eachPastChunk(dirty.Address, c.Version, func(string, chunkState) bool {
			recipe.versions++
			return true
		})
	}
	return recipe, past, err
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
	bytes := placementBytes + releaseBytes + r.versions*(placementBytes+extentBytes*len(r.Layers))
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
		used, err := t.place(p, recipes[p.Name])
		if err != nil {
			return err
		}
		if used {
			use.Live += int64(p.Location.Length)
		}
	}
	t.setPackUse(pack, packUse{}, use)
	return nil
}

// place is Packed for one base or layer, and reports whether anything uses it.
func (t *Txn) place(p Placement, made *Recipe) (used bool, err error) {
	if made == nil {
		return t.move(p)
	}
	// Every version that has grown from the one that was packed gets it, so that none of them needs its patches.
	at, version := Address{p.Name.Ino, p.Name.Chunk().Index}, p.Name.Version
	type user struct {
		key string
		chunkState
	}
	var users []user
	add := func(key string, c chunkState) bool {
		if c.Born != 0 && c.Born <= version && c.BaseVersion <= version {
			users = append(users, user{key, c})
		}
		return true
	}
	live, _, err := get[chunkState](t.Map, chunkKey(at.Ino, at.Index))
	if err == nil {
		err = t.eachPastChunk(at, version, add)
	}
	shared := len(users) > 0
	add(string(chunkKey(at.Ino, at.Index)), live)
	for i := 0; err == nil && i < len(users); i++ {
		c := &users[i].chunkState
		if p.Name.IsLayer() {
			err = t.placeLayer(c, p, made, shared)
		} else {
			err = t.placeBase(c, p, made, shared)
		}
		t.putRow(rowKey(users[i].key), c)
	}
	if shared {
		t.newPiece(p, len(users))
	}
	return len(users) > 0, err
}

// placeBase is as placeLayer.
func (t *Txn) placeBase(c *chunkState, p Placement, made *Recipe, shared bool) error {
	if err := t.releaseBase(p.Name.Index, c); err != nil {
		return err
	}
	if c.Base, c.BaseVersion, c.Scarred = p.Location, p.Name.Version, made.Scarred; shared {
		c.Base, c.Origin = chunk.Location{Length: p.Location.Length}, p.Name.Ino
	}
	return t.dropLayers(p.Name.Ino, p.Name.Index, c, 0, p.Name.Version)
}

// move is place for what a compaction has copied. That may have become a piece since, or have lost its last user.
func (t *Txn) move(p Placement) (used bool, _ error) {
	if moved, err := t.movePiece(p); moved || err != nil {
		return moved, err
	}
	if p.Name.IsLayer() {
		return t.moveLayer(p)
	}
	key := chunkKey(p.Name.Ino, p.Name.Index)
	c, _, err := get[chunkState](t.Map, key)
	if err != nil || c.BaseVersion != p.Name.Version || c.Origin != 0 || c.Base == (chunk.Location{}) {
		return false, err
	}
	was := c.Base
	c.Base = p.Location
	t.putRow(key, &c)
	return true, t.release(was)
}
