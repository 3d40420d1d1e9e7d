package program

import (
	"encoding/binary"
	"math/rand/v2"

	"github.com/shoal-fs/shoal/internal/lab/bench/referee"
	"github.com/shoal-fs/shoal/internal/lab/pattern"
)

// The least and the most that one tile has, in bytes.
const MinTile, MaxTile = 4 << 10, 16 << 10

// A texture starts with its version number, and goes on with that version's stream. Versions differ in size too.
const (
	versionBytes  = 8
	textureHeader = 1 << 10 // read at every open
	// mixedVersions is how far to look, each way, for the version that a wrong tile came from.
	mixedVersions = 64
)

// Textures gives every version of every texture its contents.
type Textures struct {
	Seed uint64
	Size int64 // at most; at least 4*MaxTile
}

func (p Textures) contents(name string, version uint64) (pattern.Stream, int64) {
	stream := pattern.For(p.Seed, name, version)
	return stream, stream.Size(p.Size-MinTile, p.Size)
}

// Write writes a version of the named texture to path.
func (p Textures) Write(tree referee.Tree, path, name string, version uint64) bool {
	file, ok := tree.Create(path, 0)
	if !ok {
		return false
	}
	stream, size := p.contents(name, version)
	ok = file.Write(stream, 0, size) && file.WriteBytes(binary.LittleEndian.AppendUint64(nil, version), 0)
	return file.Close() && ok
}

// Texture is an open texture, and the one version that its descriptor may show.
type Texture struct {
	referee.File
	tree    referee.Tree
	seed    uint64
	Name    string
	Version uint64
	stream  pattern.Stream
	size    int64
}

// Open opens a texture, and finds its version.
func (p Textures) Open(tree referee.Tree, name string) (*Texture, bool) {
	file, ok := tree.Open(name)
	if !ok {
		return nil, false
	}
	t := &Texture{File: file, tree: tree, seed: p.Seed, Name: name}
	ok = file.Read(0, textureHeader, func(header []byte, _ int64) bool {
		t.Version = binary.LittleEndian.Uint64(header)
		t.stream, t.size = p.contents(name, t.Version)
		return t.judge(header[versionBytes:], versionBytes)
	})
	if !ok || !file.CheckSize(t.size) {
		file.Close()
		return nil, false
	}
	return t, true
}

// ReadTile checks one unaligned tile, from anywhere.
func (t *Texture) ReadTile(random *rand.Rand) bool {
	length := MinTile + random.Int64N(MaxTile-MinTile+1)
	return t.Read(versionBytes+random.Int64N(t.size-versionBytes-length+1), length, t.judge)
}

// ReadAll checks the whole texture.
func (t *Texture) ReadAll() bool { return t.Read(versionBytes, t.size-versionBytes, t.judge) }

func (t *Texture) judge(p []byte, offset int64) bool {
	at, differs := t.stream.Mismatch(p, offset)
	if !differs {
		return true
	}
	// Eight bytes that match another version are no accident.
	if rest := p[at-offset:]; len(rest) >= 8 {
		for other := t.Version - min(t.Version, mixedVersions); other < t.Version+mixedVersions; other++ {
			if _, differs := pattern.For(t.seed, t.Name, other).Mismatch(rest[:8], at); !differs {
				t.tree.Fail(referee.Stale, "%s: a descriptor on version %d read version %d at offset %d", t.Name, t.Version, other, at)
				return false
			}
		}
	}
	t.tree.Fail(referee.Corrupt, "%s version %d has a wrong byte at offset %d", t.Name, t.Version, at)
	return false
}
