package namespace

import (
	"cmp"
	"errors"
	"maps"
	"math"
	"slices"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/rule"
	"github.com/shoal-fs/shoal/internal/proto/chunk"
)

// Extract judges each inode by its own rows, the mark, and the pieces that its chunks use. So if an earlier snapshot has been
// extracted from an earlier state, a later one can need something new only for an inode whose rows differ between the states, or
// were written after the earlier mark, or for a piece that has moved.

// The safety rules of a Delta.
var (
	RuleDeltaAfterMark = rule.Declare("a backup looks again at the inodes that changed between the last one's snapshot and its checkpoint")
	RuleDeltaOfPieces  = rule.Declare("a backup follows a piece that has moved, though no user of it has changed")
)

// Delta is the inodes of a shard for which two extractions may differ.
type Delta struct {
	then View
	// It has all inodes from born on, and those in changed, which are all below that.
	born    ident.Ino
	changed map[ident.Ino]bool
}

// KeyRange has the keys with From <= key < To.
type KeyRange struct{ From, To string }

// NewDelta begins with what the earlier state has from after its snapshot. It fails if the two cannot be compared.
func NewDelta(shard ident.Shard, then View, earlier ident.Epoch, now View, later ident.Epoch) (*Delta, error) {
	old, oldErr := then.Snapshot(earlier)
	fresh, freshErr := now.Snapshot(later)
	was, wasErr := then.Summary()
	is, isErr := now.Summary()
	if err := cmp.Or(oldErr, freshErr, wasErr, isErr); err != nil {
		return nil, err
	} else if fresh.rows.mark.Pos < old.rows.mark.Pos || was.SalvagedAt != is.SalvagedAt {
		return nil, errors.New("the snapshot is older than the last backup's, or a salvage lies between them")
	}
	since := old.rows.mark.Pos
	if !RuleDeltaAfterMark.Kept() {
		since = fresh.rows.mark.Pos
	}
	d := &Delta{then: then, born: ident.NewIno(shard, since), changed: map[ident.Ino]bool{}}
	for _, late := range slices.Concat(old.rows.mark.Late, fresh.rows.mark.Late) {
		d.addOwner(late.Key)
	}
	return d, then.Map.Scan(key(classChange, uint64(since)), key(classChange+1), func(key string, _ []byte) bool {
		d.addOwner(parseChangeKey(key).row)
		return true
	})
}

// addOwner adds the inode of a row that can bear on what is needed of the packs.
func (d *Delta) addOwner(row string) {
	switch row[0] {
	case classInode, classChunk, classLayer, classPiece:
		if ino := ident.Ino(number(row, 0)); ino < d.born {
			d.changed[ino] = true
		}
	}
}

// Note takes a row that the earlier state lacks. It checks as much of a name or an extended attribute as Extract would.
func (d *Delta) Note(key string, raw []byte) (err error) {
	if key[0] == classPast {
		key = parsePastKey(key).row
	}
	if d.addOwner(key); hasPast(key) {
		_, err = stampOf(key, raw)
	}
	return err
}

// Rows returns, in order, where the rows of the Delta's inodes are.
func (d *Delta) Rows() []KeyRange {
	return rangesOf(d.changed, d.born, key(classChunk), key(classLayer), key(classInode), pastBound(key(classChunk)), pastBound(key(classInode)), key(classPiece))
}

// Pieces returns, in order, where the pieces are that the chunks among those rows use and other inodes have stored.
func (d *Delta) Pieces(rows Walk) ([]KeyRange, error) {
	origins := map[ident.Ino]bool{}
	x := &extraction{walk: rows}
	take := func(row string, raw []byte) {
		decoded(x, func(_ string, c chunkState) {
			for _, name := range c.pieces(0) {
				if name.Ino < d.born && !d.changed[name.Ino] {
					origins[name.Ino] = true
				}
			}
		})(row, raw)
	}
	x.eachOf(classChunk, take)
	x.each(pastBound(key(classChunk)), pastBound(key(classChunk+1)), take)
	return rangesOf(origins, math.MaxUint64, key(classLayer), key(classPiece)), x.err
}

func rangesOf(some map[ident.Ino]bool, allFrom ident.Ino, prefixes ...string) (ranges []KeyRange) {
	inos := slices.Sorted(maps.Keys(some))
	for _, prefix := range prefixes {
		bound := func(ino ident.Ino) string { return prefix[:len(prefix)-1] + key(prefix[len(prefix)-1], uint64(ino)) }
		for _, ino := range inos {
			ranges = append(ranges, KeyRange{bound(ino), bound(ino + 1)})
		}
		if allFrom < math.MaxUint64 {
			ranges = append(ranges, KeyRange{bound(allFrom), bound(math.MaxUint64)})
		}
	}
	return ranges
}

// Bookkeeping returns where the rows are that Extract reads, and that belong to no inode.
func Bookkeeping(snapshot ident.Epoch) []KeyRange {
	ranges := []KeyRange{{markKey(snapshot), markKey(snapshot + 1)}}
	for _, class := range []byte{classSummary, classPack, classAccount, classBank} {
		ranges = append(ranges, KeyRange{key(class), key(class + 1)})
	}
	return ranges
}

// AddMoved adds to needs the pieces among some rows that have moved to a pack which is lacking. Their users may be any inodes.
func (d *Delta) AddMoved(needs map[chunk.Object][]Placement, rows Walk, lacking func(chunk.Object) bool) error {
	x := &extraction{walk: rows, bases: needs}
	x.eachOf(classPiece, decoded(x, func(key string, p piece) {
		if x.err != nil || !lacking(p.Location.Pack) || !RuleDeltaOfPieces.Kept() {
			return
		}
		was, found, err := get[piece](d.then.Map, key)
		if x.err = err; found && was.Location != p.Location {
			x.need(nameIn(key), p.Location)
		}
	}))
	return x.err
}
