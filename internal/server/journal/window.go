package journal

import (
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/server/volume"
)

// window is the end of a log that its owner has in memory: the records after dropped.
type window struct {
	dropped ident.Pos
	records []windowed
	total   int64 // the bytes of every record that was ever added
}

type windowed struct {
	volume.Record
	before int64 // window.total before the record was added
}

func (w *window) last() ident.Pos { return w.dropped + ident.Pos(len(w.records)) }

func (w *window) add(record volume.Record) {
	w.records = append(w.records, windowed{record, w.total})
	w.total += record.Size()
}

func (w *window) at(pos ident.Pos) (volume.Record, bool) {
	if pos <= w.dropped || pos > w.last() {
		return volume.Record{}, false
	}
	return w.records[pos-w.dropped-1].Record, true
}

// bytesAfter returns the size of the records in memory that come after pos.
func (w *window) bytesAfter(pos ident.Pos) int64 {
	if pos = max(pos, w.dropped); pos >= w.last() {
		return 0
	}
	return w.total - w.records[pos-w.dropped].before
}

// dropThrough forgets the records through pos, and returns their size.
func (w *window) dropThrough(pos ident.Pos) int64 {
	if pos <= w.dropped {
		return 0
	}
	freed, count := w.bytesAfter(0)-w.bytesAfter(pos), pos-w.dropped
	clear(w.records[:count])
	w.records, w.dropped = w.records[count:], pos
	if len(w.records) == 0 {
		w.records = nil
	}
	return freed
}
