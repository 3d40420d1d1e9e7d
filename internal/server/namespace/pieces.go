package namespace

import (
	"slices"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/rule"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/proto/chunk"
)

// A base or a layer belongs to one live chunk until a past row or a clone needs it too. It then becomes a piece: one row,
// under the name that its pack has for it, with its location and a count of its users. Its bytes are live, once, until
// that count is zero, and compaction moves it by changing that row alone. A name is only ever stored by one flush, so a
// new piece needs no look-up. The extents of a shared layer stay in the layer's row, which goes with the piece.

// The safety rules of pieces.
var (
	RuleCountUsers = rule.Declare("a piece stays until its last user has gone")
	RuleMovePieces = rule.Declare("compaction moves a piece that no live chunk uses")
)

func pieceKey(name chunk.Name) string {
	return key(classPiece, uint64(name.Ino), name.Index, uint64(name.Version))
}

// nameIn returns the name in the key of a piece, or the chunk's in that of a layer.
func nameIn(key string) chunk.Name {
	return chunk.Name{Ino: ident.Ino(number(key, 0)), Index: number(key, 1), Version: ident.Pos(number(key, 2))}
}

func (c *chunkState) baseName(index uint64) chunk.Name {
	return chunk.Name{Ino: c.Origin, Index: index, Version: c.BaseVersion}
}

func (l sharedLayer) name(index uint64) chunk.Name {
	return chunk.Name{Ino: l.Origin, Index: index, Version: l.Version}.Layer()
}

// pieces returns the names of those that a chunk uses.
func (c *chunkState) pieces(index uint64) (names []chunk.Name) {
	if c.Origin != 0 {
		names = append(names, c.baseName(index))
	}
	for _, l := range c.Shared {
		names = append(names, l.name(index))
	}
	return names
}

func (v View) piece(name chunk.Name) (piece, error) {
	p, found, err := get[piece](v.Map, pieceKey(name))
	if err == nil && !found {
		err = wire.Errorf(wire.Corrupt, "%v is shared, and its place is not known", name)
	}
	return p, err
}

// sharedLayer returns a layer that is a piece, with its present location.
func (v View) sharedLayer(index uint64, shared sharedLayer) (Layer, error) {
	p, err := v.piece(shared.name(index))
	if err != nil {
		return Layer{}, err
	}
	l, found, err := get[Layer](v.Map, layerKey(shared.Origin, index, shared.Version))
	if err == nil && !found {
		err = wire.Errorf(wire.Corrupt, "%v is shared, and its extents are not known", shared.name(index))
	}
	l.Location, l.origin = p.Location, shared.Origin
	return l, err
}

// share makes pieces of the sources that are still a chunk's own. The chunk is their one user, and the caller stores it.
func (t *Txn) share(at Address, c *chunkState) error {
	own, err := t.ownLayers(at.Ino, at.Index, c)
	if err != nil {
		return err
	}
	for _, l := range slices.Backward(own) {
		shared := sharedLayer{at.Ino, l.Version}
		c.Shared = append(c.Shared, shared)
		t.newPiece(Placement{shared.name(at.Index), l.Location}, 1)
	}
	if c.SharedThrough = c.Layered; c.Origin == 0 && c.Base != (chunk.Location{}) {
		c.Origin = at.Ino
		t.newPiece(Placement{c.baseName(at.Index), c.Base}, 1)
		c.Base = chunk.Location{Length: c.Base.Length}
	}
	return nil
}

func (t *Txn) newPiece(p Placement, users int) {
	t.putNew(pieceKey(p.Name), encode(&piece{Location: p.Location, Users: int64(users)}))
	t.Summary.HasPieces = true
}

// addUser counts one user more or less of each of a chunk's pieces.
func (t *Txn) addUser(index uint64, c *chunkState, users int64) error {
	for _, name := range c.pieces(index) {
		if err := t.usePiece(name, users); err != nil {
			return err
		}
	}
	return nil
}

func (t *Txn) usePiece(name chunk.Name, users int64) error {
	p, err := t.piece(name)
	if err != nil {
		return err
	}
	if p.Users += users; p.Users > 0 && (users > 0 || RuleCountUsers.Kept()) {
		t.put(pieceKey(name), &p)
		return nil
	}
	if t.delete(pieceKey(name)); name.IsLayer() {
		t.deleteRow(layerKey(name.Ino, name.Chunk().Index, name.Version))
	}
	return t.release(p.Location)
}

// releaseBase takes a chunk's base away, if it has one.
func (t *Txn) releaseBase(index uint64, c *chunkState) error {
	was := *c
	if c.Base, c.BaseVersion, c.Origin = (chunk.Location{}), 0, 0; was.Origin != 0 {
		return t.usePiece(was.baseName(index), -1)
	}
	return t.release(was.Base)
}

// movePiece gives a piece its place in a new pack, and reports whether there is such a piece.
func (t *Txn) movePiece(to Placement) (bool, error) {
	if !t.Summary.HasPieces {
		return false, nil
	}
	p, found, err := get[piece](t.Map, pieceKey(to.Name))
	if err != nil || !found {
		return false, err
	}
	t.put(pieceKey(to.Name), &piece{Location: to.Location, Users: p.Users})
	return true, t.release(p.Location)
}

// InUse reports whether anything needs a base or a layer where a pack has it, and what moving it adds to the record of
// Packed. hasPieces is as in Summary.
func (v View) InUse(p Placement, hasPieces bool) (used bool, recordBytes int64, _ error) {
	if hasPieces && RuleMovePieces.Kept() {
		if shared, found, err := get[piece](v.Map, pieceKey(p.Name)); found || err != nil {
			return shared.Location == p.Location, placementBytes, err
		}
	}
	recipe, err := v.Recipe(p.Name.Ino, p.Name.Chunk().Index, 0, 0)
	if err != nil || !recipe.Uses(p.Location) {
		return false, 0, err
	}
	return true, recipe.MoveBytes(p.Location), nil
}

// filesWithPiecesIn returns the files whose live chunks use a piece in one of the packs that are picked.
func (v View) filesWithPiecesIn(picked func(chunk.Object) bool) (inos []ident.Ino, _ error) {
	inPacks := map[string]bool{}
	err := each(v.Map, key(classPiece), key(classPiece+1), func(key string, p piece) bool {
		if picked(p.Location.Pack) {
			inPacks[key] = true
		}
		return true
	})
	if err != nil || len(inPacks) == 0 {
		return nil, err
	}
	err = each(v.Map, key(classChunk), key(classChunk+1), func(key string, c chunkState) bool {
		if slices.ContainsFunc(c.pieces(number(key, 1)), func(name chunk.Name) bool { return inPacks[pieceKey(name)] }) {
			inos = append(inos, ident.Ino(number(key, 0)))
		}
		return true
	})
	return inos, err
}
