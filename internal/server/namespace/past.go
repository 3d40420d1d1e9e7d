package namespace

import (
	"encoding/binary"

	"github.com/tinylib/msgp/msgp"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/rule"
)

// A record that replaces a row from before the newest mark keeps it as a past row, under the row's key and the record's
// position. The change index has the same two the other way round, so it lists the past rows between two marks.
//
// While a shard has a mark, each inode, entry and set of extended attributes is followed by its stamp, which is the
// position that wrote it. A row without one is older than every mark. A chunk's stamp is its version, so a flush or a
// compaction may rewrite it, live or past, without making a past row.

// The safety rules of past rows.
var (
	RuleStampRows    = rule.Declare("a row carries the position that wrote it")
	RuleKeepPast     = rule.Declare("a record that replaces a row from before the newest mark writes a past row")
	RuleIndexChanges = rule.Declare("each past row is in the change index")
)

// hasPast reports whether snapshots see old values of the key. They find a chunk's old layers through its pieces.
func hasPast(key string) bool {
	return key[0] == classInode || key[0] == classEntry || key[0] == classChunk || key[0] == classXattrs
}

// replacement names a past row.
type replacement struct {
	row string
	pos ident.Pos
}

// pastKey sorts as the rows do, since a position begins with a zero byte, and no name has one.
func (r replacement) pastKey() string {
	return string(binary.BigEndian.AppendUint64(append([]byte{classPast}, r.row...), uint64(r.pos)))
}

// key returns the past row's place in the change index.
func (r replacement) key() string { return key(classChange, uint64(r.pos)) + r.row }

func parsePastKey(key string) replacement {
	end := len(key) - 8
	return replacement{key[1:end], ident.Pos(binary.BigEndian.Uint64([]byte(key[end:])))}
}

func parseChangeKey(key string) replacement { return replacement{key[1+8:], ident.Pos(number(key, 0))} }

// afterRow returns a key above a row's and below the next row's. As a past key, it is above all of that row's too.
func afterRow(row string) string { return row + "\x01" }

// pastBound turns a bound on rows into one on their past rows.
func pastBound(row string) string { return string(rune(classPast)) + row }

// stampOf returns the position that wrote a live or a past value of a row.
func stampOf(row string, raw []byte) (ident.Pos, error) {
	if row[0] == classChunk {
		c, err := decode[chunkState](row, raw)
		return c.stamp(), err
	}
	s, err := decode[stamp](row, raw)
	return ident.Pos(s), err
}

// stamp reads the position that follows a row.
type stamp uint64

func (s *stamp) UnmarshalMsg(raw []byte) (rest []byte, err error) {
	if rest, err = msgp.Skip(raw); err == nil && len(rest) > 0 {
		*(*uint64)(s), rest, err = msgp.ReadUint64Bytes(rest)
	}
	return rest, err
}

// stamped writes a row and then its position.
type stamped struct {
	row msgp.Marshaler
	pos ident.Pos
}

func (s stamped) MarshalMsg(to []byte) ([]byte, error) {
	to, err := s.row.MarshalMsg(to)
	return msgp.AppendUint64(to, uint64(s.pos)), err
}

// keepRow keeps the value that a row is about to lose, if a snapshot sees it, and returns the new value with its stamp.
// It leaves chunks to keepChunk.
func (t *Txn) keepRow(key string, row msgp.Marshaler) msgp.Marshaler {
	if t.Summary.Marked == 0 || !hasPast(key) || key[0] == classChunk {
		return row
	}
	if ident.Ino(number(key, 0)).Born() < t.Summary.Marked {
		old, err := t.Map.Get(key)
		var written ident.Pos
		if old != nil && err == nil {
			if written, err = stampOf(key, old); written < t.Summary.Marked {
				t.putPast(replacement{key, t.pos}, old)
			}
		}
		t.fail(err)
	}
	if row == nil || !RuleStampRows.Kept() {
		return row
	}
	return stamped{row, t.pos}
}

func (t *Txn) putPast(r replacement, value []byte) {
	if RuleKeepPast.Kept() {
		t.putNew(r.pastKey(), value)
	}
	if RuleIndexChanges.Kept() {
		t.draft.set(r.key(), marker)
	}
}

// keepChunk keeps a chunk whose bytes are about to change, if a snapshot sees it. The chunk then shares its sources.
func (t *Txn) keepChunk(node *inode, index uint64, c *chunkState) error {
	marked, replaced := t.Summary.Marked, t.pos
	if node.Purging && node.Named < marked && c.stamp() < marked { // A snapshot has no path to a file that had no name then.
		if t.marks == nil {
			marks, err := t.Marks()
			if err != nil {
				return err
			}
			t.marks = marks
		}
		marked, replaced = newestBefore(t.marks, node.Named), node.Named
	}
	if c.Born == 0 || c.stamp() > marked {
		return nil
	}
	if err := t.share(Address{node.Ino, index}, c); err != nil {
		return err
	}
	t.putPast(replacement{string(chunkKey(node.Ino, index)), replaced}, encode(c))
	return t.addUser(index, c, +1)
}

// eachPastChunk visits the past versions of a chunk that are at least as new as a position, oldest first.
func (v View) eachPastChunk(at Address, since ident.Pos, fn func(key string, c chunkState) bool) error {
	if since >= v.LastMark { // So the flush of new data never scans.
		return nil
	}
	row := string(chunkKey(at.Ino, at.Index))
	return each(v.Map, replacement{row, since + 1}.pastKey(), pastBound(afterRow(row)), func(key string, c chunkState) bool {
		return c.Version < since || fn(key, c)
	})
}

// changesAfter returns a batch of the replacements between one of the marks and the next. The cursor is empty at first and at the end.
func (v View) changesAfter(marks []Mark, i int, cursor string) (_ []replacement, next string, _ error) {
	end := ^ident.Pos(0)
	if i+1 < len(marks) {
		end = marks[i+1].Pos
	}
	return v.changesBetween(marks[i].Pos, end, cursor)
}

func (v View) changesBetween(from, to ident.Pos, cursor string) (changes []replacement, next string, _ error) {
	err := v.Map.Scan(max(cursor, key(classChange, uint64(from))), key(classChange, uint64(to)), func(key string, _ []byte) bool {
		if batchSize.Reached(len(changes)) {
			next = key
			return false
		}
		changes = append(changes, parseChangeKey(key))
		return true
	})
	return changes, next, err
}

// previewPast reads what dropPastAfter may.
func (v View) previewPast(r replacement) error {
	raw, err := v.Map.Get(r.pastKey())
	if raw == nil || r.row[0] != classChunk {
		return err
	}
	c, _ := decode[chunkState](r.row, raw) // dropPastAfter reports any damage
	return v.previewPieces(number(r.row, 1), &c)
}

// previewPieces reads what addUser may.
func (v View) previewPieces(index uint64, c *chunkState) error {
	for _, name := range c.pieces(index) {
		p, err := v.piece(name)
		if err == nil {
			_, err = v.Map.Get(packKey(p.Location.Pack))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// dropPastAfter removes a past row, unless it was written before a position.
func (t *Txn) dropPastAfter(r replacement, pos ident.Pos) error {
	raw, err := t.Map.Get(r.pastKey())
	if err != nil {
		return err
	}
	if raw != nil {
		if written, err := stampOf(r.row, raw); err != nil || written < pos {
			return err
		}
		t.delete(r.pastKey())
	}
	if t.delete(r.key()); raw == nil || r.row[0] != classChunk {
		return nil
	}
	c, err := decode[chunkState](r.row, raw)
	if err != nil {
		return err
	}
	return t.addUser(number(r.row, 1), &c, -1)
}
