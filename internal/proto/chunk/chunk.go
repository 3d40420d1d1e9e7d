// Package chunk names the pieces that files are cut into, and keeps their checksums with them from owner to reader.
package chunk

import (
	"fmt"

	"github.com/shoal-fs/shoal/internal/base/ident"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:vartuple Name Object Location

// Size is the span of a file that one chunk covers.
const Size = 4 << 20

// Name names the bytes of one chunk at one version. A name never changes its bytes.
type Name struct {
	Cache   ident.CacheID
	Ino     ident.Ino
	Index   uint64
	Version ident.Pos
}

// layerBit is set in the index of a layer, which holds only the parts of a chunk that a flush found changed.
const layerBit = 1 << 63

// Layer returns the name of the layer that brings the chunk to this version.
func (n Name) Layer() Name {
	n.Index |= layerBit
	return n
}

// Chunk is the inverse of Layer.
func (n Name) Chunk() Name {
	n.Index &^= layerBit
	return n
}

// IsLayer reports whether the name is a layer's.
func (n Name) IsLayer() bool { return n.Index&layerBit != 0 }

func (n Name) String() string {
	if n.IsLayer() {
		return "a layer of " + n.Chunk().String()
	}
	return fmt.Sprintf("chunk %d of inode %d at version %d", n.Index, n.Ino, n.Version)
}

// Object names a pack or a run among the objects of one shard. Seq counts from 1 in each epoch.
type Object struct {
	Epoch ident.Epoch // of the owner that wrote it
	Seq   uint32
}

// Location is where a pack holds a chunk. The zero Location is nowhere.
type Location struct {
	Pack   Object
	Offset uint32
	Length uint32 // of the chunk's data, without its checksums
}
