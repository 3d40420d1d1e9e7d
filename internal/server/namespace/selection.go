package namespace

import (
	"maps"
	"math"
	"slices"
	"strings"
	"sync"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/chunk"
)

// Extract judges each inode by its own rows, the mark, and the pieces that its chunks use. So it can be run on some inodes alone.

// ownedPrefixes begin the keys that go on with the number of the inode to which they belong. They are in order.
var ownedPrefixes = []string{
	key(classChunk), key(classLayer), key(classEntry), key(classInode),
	pastBound(key(classChunk)), pastBound(key(classEntry)), pastBound(key(classInode)), pastBound(key(classXattrs)),
	key(classXattrs), key(classPiece),
}

// ownedPrefix returns "" if a key belongs to no inode.
func ownedPrefix(key string) string {
	for _, prefix := range ownedPrefixes {
		if strings.HasPrefix(key, prefix) {
			return prefix
		}
	}
	return ""
}

// Selection is a set of inodes. It has all those from one number on, and some below that. The calls that add one may overlap.
type Selection struct {
	from ident.Ino
	mu   sync.Mutex
	some map[ident.Ino]bool
}

// KeyRange has the keys with From <= key < To.
type KeyRange struct{ From, To string }

// NewSelection returns an empty one.
func NewSelection() *Selection { return &Selection{from: math.MaxUint64, some: map[ident.Ino]bool{}} }

func (s *Selection) has(ino ident.Ino) bool { return ino >= s.from || s.some[ino] }

// Add selects an inode.
func (s *Selection) Add(ino ident.Ino) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.has(ino) {
		s.some[ino] = true
	}
}

// AddAll selects every inode.
func (s *Selection) AddAll() { s.from, s.some = 0, nil }

// Rows returns, in order, where the rows of the selected inodes are.
func (s *Selection) Rows() []KeyRange { return s.rangesIn(ownedPrefixes...) }

func (s *Selection) rangesIn(prefixes ...string) (ranges []KeyRange) {
	inos := slices.Sorted(maps.Keys(s.some))
	for _, prefix := range prefixes {
		bound := func(ino ident.Ino) string { return prefix + key(0, uint64(ino))[1:] }
		for _, ino := range inos {
			ranges = append(ranges, KeyRange{bound(ino), bound(ino + 1)})
		}
		if s.from < math.MaxUint64 {
			ranges = append(ranges, KeyRange{bound(s.from), bound(math.MaxUint64)})
		}
	}
	return ranges
}

// Pieces returns, in order, where the pieces are that the chunks among the Rows use, and that other inodes have stored.
func (s *Selection) Pieces(rows Walk) ([]KeyRange, error) {
	origins, x := NewSelection(), &extraction{walk: rows}
	take := decoded(x, func(_ string, c chunkState) {
		for _, name := range c.pieces(0) {
			if !s.has(name.Ino) {
				origins.Add(name.Ino)
			}
		}
	})
	x.eachOf(classChunk, take)
	x.each(pastBound(key(classChunk)), pastBound(key(classChunk+1)), take)
	return origins.rangesIn(key(classPiece)), x.err
}

// ExtractSelected returns what a snapshot needs in each pack for a selection, whose Rows and Pieces are given. It takes all that
// belongs to no inode from the whole state. It counts each of those pieces as needed, and decodes every bank, wherever its top folder is.
func ExtractSelected(selected Walk, whole Map, snapshot ident.Epoch) (map[chunk.Object][]Placement, error) {
	walk := func(from, to string, fn func(string, []byte)) error {
		if ownedPrefix(from) != "" {
			return selected(from, to, fn)
		}
		return whole.Scan(from, to, func(key string, raw []byte) bool {
			fn(key, raw)
			return true
		})
	}
	needs, err := Extract(walk, snapshot, nil)
	x := &extraction{walk: walk, bases: needs, err: err}
	x.eachOf(classBank, func(key string, raw []byte) {
		if key == bankKey(ident.Project(number(key, 0))) {
			decoded(x, func(string, bank) {})(key, raw)
		}
	})
	x.eachOf(classPiece, decoded(x, func(key string, p piece) { x.need(nameIn(key), p.Location) }))
	return needs, x.err
}
