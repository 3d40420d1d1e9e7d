package namespace

import (
	"cmp"
	"errors"
	"maps"
	"math"
	"slices"
	"strings"
	"sync"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/rule"
	"github.com/shoal-fs/shoal/internal/proto/chunk"
)

// Extract judges each inode by its own rows, the mark, and the pieces that its chunks use. So it can be run on some inodes alone.

// The safety rules of a Selection.
var (
	RuleSelectAfterMark = rule.Declare("a backup looks again at the inodes that changed between the last one's snapshot and its checkpoint")
	RuleSelectPieces    = rule.Declare("a selected inode's pieces are needed, since any other inode may use them")
)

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
	from  ident.Ino
	since ident.Pos // that of the earlier mark, for AddIfUnseen
	mu    sync.Mutex
	some  map[ident.Ino]bool
}

// KeyRange has the keys with From <= key < To.
type KeyRange struct{ From, To string }

// NewSelection returns an empty one.
func NewSelection() *Selection { return &Selection{from: math.MaxUint64, some: map[ident.Ino]bool{}} }

// SelectUnseen starts on the inodes of which a later snapshot may see more than an earlier one, even if their rows are the same in
// both states. AddIfUnseen must then be given each row of the later state. It fails if the two cannot be compared.
func SelectUnseen(shard ident.Shard, then View, earlier ident.Epoch, now View, later ident.Epoch) (*Selection, error) {
	old, oldErr := then.Snapshot(earlier)
	fresh, freshErr := now.Snapshot(later)
	was, wasErr := then.Summary()
	is, isErr := now.Summary()
	if err := cmp.Or(oldErr, freshErr, wasErr, isErr); err != nil {
		return nil, err
	} else if fresh.rows.mark.Pos < old.rows.mark.Pos || was.SalvagedAt != is.SalvagedAt {
		return nil, errors.New("the snapshot is older than the last backup's, or a salvage lies between them")
	}
	s := NewSelection()
	if s.since = old.rows.mark.Pos; !RuleSelectAfterMark.Kept() {
		s.since = fresh.rows.mark.Pos
	}
	s.from = ident.NewIno(shard, s.since)
	for _, late := range slices.Concat(old.rows.mark.Late, fresh.rows.mark.Late) {
		s.AddOwner(late.Key)
	}
	return s, nil
}

// AddIfUnseen selects the owner of an inode's or a chunk's row, live or past, that was written after the earlier mark. It goes by the
// stamp, as Extract does, and believes no index of changes. Extract needs and refuses nothing for seeing an entry or an attribute.
func (s *Selection) AddIfUnseen(key string, raw []byte) {
	row := key
	if key[0] == classPast {
		row = parsePastKey(key).row
	}
	if row[0] == classChunk || row[0] == classInode && mayEndInStampAfter(raw, s.since) {
		if written, err := stampOf(row, raw); err != nil || written > s.since {
			s.AddOwner(row)
		}
	}
}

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

// AddOwner selects the inode to which a key belongs, if any.
func (s *Selection) AddOwner(key string) {
	if prefix := ownedPrefix(key); prefix != "" {
		s.Add(ident.Ino(number(key[len(prefix)-1:], 0)))
	}
}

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
	needs, err := Extract(walk, snapshot, func(string, []byte) {})
	x := &extraction{walk: walk, bases: needs, err: err}
	x.eachOf(classBank, func(key string, raw []byte) {
		if key == bankKey(ident.Project(number(key, 0))) {
			decoded(x, func(string, bank) {})(key, raw)
		}
	})
	if RuleSelectPieces.Kept() {
		x.eachOf(classPiece, decoded(x, func(key string, p piece) { x.need(nameIn(key), p.Location) }))
	}
	return needs, x.err
}
