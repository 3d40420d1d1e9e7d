package namespace

import (
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/chunk"
)

// Each snapshot turns the overwrites before it into a layer. Once the snapshots are gone, the bytes that those layers cover are
// of no use, but still count as live in their packs. Only writing the chunk afresh frees them.

// DroppedVersions yields the chunks of which the record removes a past version.
func (t *Txn) DroppedVersions(yield func(Address) bool) {
	for key, value := range t.Writes {
		if key[0] != classPast || key[1] != classChunk || value != nil {
			continue
		}
		if row := parsePastKey(key).row; !yield(Address{ident.Ino(number(row, 0)), number(row, 1)}) {
			return
		}
	}
}

// RecipeIfCovered returns a flushed chunk that stores over an eighth more than its length, and shares none of that. For any
// other it returns nil.
func (v View) RecipeIfCovered(at Address) (*Recipe, error) {
	c, _, err := get[chunkState](v.Map, chunkKey(at.Ino, at.Index))
	if err != nil || c.Layers == 0 || c.Scarred || c.needs(c.Version) || c.Born > c.Version {
		return nil, err
	}
	for _, name := range c.pieces(at.Index) {
		if p, err := v.piece(name); err != nil || p.Users > 1 {
			return nil, err
		}
	}
	r, err := v.recipeOf(at.Ino, at.Index, &c, 0, chunk.Size, nil)
	if err != nil {
		return nil, err
	}
	stored := r.Base.Length
	for _, l := range r.Layers {
		stored += l.Location.Length
	}
	if stored <= r.Length+r.Length/8 {
		return nil, nil
	}
	return r, nil
}
