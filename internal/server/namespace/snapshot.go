package namespace

import (
	"maps"
	"slices"
	"syscall"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// Snapshot is a View of the rows as they were at a mark. No intent holds it back, and no file has a writer. An inode
// that had no name gives ESTALE, since its bytes are not kept.
type Snapshot struct {
	View
	rows *snapshotMap
}

// Snapshot fails with ESTALE if the shard has no such mark.
func (v View) Snapshot(number ident.Epoch) (Snapshot, error) {
	mark, found, err := get[Mark](v.Map, markKey(number))
	switch {
	case err != nil:
		return Snapshot{}, err
	case !found || mark.Dropped:
		return Snapshot{}, syscall.ESTALE
	case mark.Torn:
		return Snapshot{}, syscall.EIO
	}
	return v.at(&mark), nil
}

func (v View) at(mark *Mark) Snapshot {
	rows := &snapshotMap{v.Map, mark}
	past := View{Map: rows, Together: v.Together, past: true}
	if mark.IsPrivate() { // It is filed under the version that the live file showed.
		past.SalvagedAt = v.SalvagedAt
	}
	return Snapshot{past, rows}
}

// Entries returns some of a folder's entries with a cookie above after, and the cookie to go on from, or zero at the end.
// It may return none before the end, since it passes over only so many that the snapshot does not see.
func (s Snapshot) Entries(dir ident.Ino, after fsop.Cookie) (entries []fsop.DirEntry, next fsop.Cookie, _ error) {
	from, to, next, err := s.rows.entryWindow(dir, after)
	if err != nil {
		return nil, 0, err
	}
	entries, err = s.entriesIn(from, to)
	return entries, next, err
}

func (s Snapshot) entriesIn(from, to string) (entries []fsop.DirEntry, _ error) {
	err := each(s.Map, from, to, func(key string, entry fsop.Entry) bool {
		entries = append(entries, fsop.DirEntry{Name: entryName(key), Entry: entry})
		return true
	})
	return entries, err
}

// snapshotMap has the rows that a mark sees. All other keys are as they are now.
type snapshotMap struct {
	now  Map
	mark *Mark
}

// seen returns a value that was not replaced before the mark if it was written before the mark, and otherwise nil.
func (m *snapshotMap) seen(row string, raw []byte) ([]byte, error) {
	if raw == nil {
		return nil, nil
	}
	if written, err := stampOf(row, raw); err != nil || written > m.mark.Pos {
		return nil, err
	}
	return raw, nil
}

func (m *snapshotMap) Get(key string) ([]byte, error) {
	if i := slices.IndexFunc(m.mark.Late, func(w write) bool { return w.Key == key }); i >= 0 {
		if value := m.mark.Late[i].Value; len(value) > 0 {
			return value, nil
		}
		return nil, nil
	}
	raw, err := m.now.Get(key)
	if err != nil || !hasPast(key) {
		return raw, err
	}
	if raw, err = m.seen(key, raw); err != nil || raw != nil {
		return raw, err
	}
	err = m.now.Scan(replacement{key, m.mark.Pos}.pastKey(), pastBound(afterRow(key)), func(_ string, past []byte) bool {
		raw = past
		return false
	})
	if err != nil {
		return nil, err
	}
	return m.seen(key, raw)
}

func (m *snapshotMap) Scan(from, to string, fn func(key string, value []byte) bool) error {
	if !hasPast(from) {
		return m.now.Scan(from, to, fn)
	}
	for from < to {
		end, err := m.windowEnd(from, to)
		if err != nil {
			return err
		}
		rows, err := m.rowsIn(from, end)
		if err != nil {
			return err
		}
		for _, key := range slices.Sorted(maps.Keys(rows)) {
			if len(rows[key]) > 0 && !fn(key, rows[key]) {
				return nil
			}
		}
		from = end
	}
	return nil
}

// windowEnd cuts a range short after about a batch of live rows, or of past ones.
func (m *snapshotMap) windowEnd(from, to string) (string, error) {
	live, past := 0, 0
	err := m.now.Scan(from, to, func(key string, _ []byte) bool {
		if live++; batchSize.Reached(live) {
			to = afterRow(key)
			return false
		}
		return true
	})
	if err != nil {
		return "", err
	}
	err = m.now.Scan(pastBound(from), pastBound(to), func(key string, _ []byte) bool {
		if past++; batchSize.Reached(past) {
			to = afterRow(parsePastKey(key).row)
			return false
		}
		return true
	})
	return to, err
}

// entryWindow returns the range of keys for one page of a folder, and the cookie at which it ends, or zero for the last.
func (m *snapshotMap) entryWindow(dir ident.Ino, after fsop.Cookie) (from, to string, last fsop.Cookie, _ error) {
	from, to = key(classEntry, uint64(dir), min(uint64(after), 1<<63)+1), key(classEntry, uint64(dir)+1)
	end, err := m.windowEnd(from, to)
	if err != nil || end == to {
		return from, to, 0, err
	}
	return from, key(classEntry, uint64(dir), number(end, 1)+1), fsop.Cookie(number(end, 1)), nil
}

// rowsIn returns what the mark sees in a range. An empty value stands for none.
func (m *snapshotMap) rowsIn(from, to string) (rows map[string][]byte, damage error) {
	rows = map[string][]byte{}
	add := func(row string, raw []byte) bool {
		if raw, damage = m.seen(row, raw); raw != nil {
			rows[row] = raw
		}
		return damage == nil
	}
	if err := m.now.Scan(from, to, add); err != nil {
		return nil, err
	}
	err := m.now.Scan(pastBound(from), pastBound(to), func(key string, raw []byte) bool {
		r := parsePastKey(key)
		return damage == nil && (r.pos < m.mark.Pos || add(r.row, raw))
	})
	if err != nil {
		return nil, err
	}
	for _, w := range m.mark.Late {
		if from <= w.Key && w.Key < to {
			rows[w.Key] = w.Value
		}
	}
	return rows, damage
}
