package night

import (
	"encoding/binary"

	"github.com/shoal-fs/shoal/internal/bench/pattern"
	"github.com/shoal-fs/shoal/internal/bench/referee"
)

// A texture starts with its version number, and goes on with that version's stream. Versions differ in size too.
const (
	versionBytes  = 8
	textureHeader = 1 << 10 // read at every open
	// mixedVersions is how far to look, each way, for the version that a wrong tile came from.
	mixedVersions = 64
)

func (p *Plan) textureContents(name string, version uint64) (pattern.Stream, int64) {
	stream := pattern.For(p.Seed, name, version)
	return stream, stream.Size(p.TextureSize-MinTile, p.TextureSize)
}

// writeTexture writes a version of the named texture to path.
func (p *Plan) writeTexture(tree referee.Tree, path, name string, version uint64) bool {
	file, ok := tree.Create(path, 0)
	if !ok {
		return false
	}
	stream, size := p.textureContents(name, version)
	ok = file.Write(stream, 0, size) && file.WriteBytes(binary.LittleEndian.AppendUint64(nil, version), 0)
	return file.Close() && ok
}

// texture is an open texture, and the one version that its descriptor may show.
type texture struct {
	referee.File
	tree    referee.Tree
	seed    uint64
	name    string
	version uint64
	stream  pattern.Stream
	size    int64
}

func (p *Plan) openTexture(tree referee.Tree, name string) (*texture, bool) {
	file, ok := tree.Open(name)
	if !ok {
		return nil, false
	}
	t := &texture{File: file, tree: tree, seed: p.Seed, name: name}
	ok = file.Read(0, textureHeader, func(header []byte, _ int64) bool {
		t.version = binary.LittleEndian.Uint64(header)
		t.stream, t.size = p.textureContents(name, t.version)
		return t.judge(header[versionBytes:], versionBytes)
	})
	if !ok || !file.CheckSize(t.size) {
		file.Close()
		return nil, false
	}
	return t, true
}

func (t *texture) judge(p []byte, offset int64) bool {
	at, differs := t.stream.Mismatch(p, offset)
	if !differs {
		return true
	}
	// Eight bytes that match another version are no accident.
	if rest := p[at-offset:]; len(rest) >= 8 {
		for other := t.version - min(t.version, mixedVersions); other < t.version+mixedVersions; other++ {
			if _, differs := pattern.For(t.seed, t.name, other).Mismatch(rest[:8], at); !differs {
				t.tree.Fail(referee.Stale, "%s: a descriptor on version %d read version %d at offset %d", t.name, t.version, other, at)
				return false
			}
		}
	}
	t.tree.Fail(referee.Corrupt, "%s version %d has a wrong byte at offset %d", t.name, t.version, at)
	return false
}
