package namespace

import (
	"cmp"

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

// NoteCovered lets a later owner find a chunk that this one may not come to.
func (t *Txn) NoteCovered(at Address) {
	s := &t.Summary
	s.CoveredFirst, s.CoveredLast = min(cmp.Or(s.CoveredFirst, at.Ino), at.Ino), max(s.CoveredLast, at.Ino)
}

// Layered looks at a batch of the chunks from one on, and up to the end of a file. It returns those with layers, and where to
// go on, which is zero at the end.
func (v View) Layered(from Address, last ident.Ino) (found []Address, next Address, _ error) {
	looked := 0
	err := each(v.Map, chunkKey(from.Ino, from.Index), chunkKey(last+1, 0), func(key string, c chunkState) bool {
		at := Address{ident.Ino(number(key, 0)), number(key, 1)}
		if batchSize.Reached(looked) {
			next = at
		} else if looked++; c.Layers > 0 {
			found = append(found, at)
		}
		return next.Ino == 0
	})
	return found, next, err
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
