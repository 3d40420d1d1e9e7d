package journal

import (
	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/server/volume"
)

// window is the end of a log that its owner has in memory: the records after dropped.
type window struct {
	dropped ident.Pos
	records []windowed
	total   laneBytes // the bytes of every record that was ever added
}

type windowed struct {
	volume.Record
	before laneBytes // window.total before the record was added
	staged clock.Instant
}

func (w *window) last() ident.Pos { return w.dropped + ident.Pos(len(w.records)) }

func (w *window) add(record volume.Record, now clock.Instant) {
	w.records = append(w.records, windowed{record, w.total, now})
	w.total[laneOf(record.Size())] += record.Size()
}

func (w *window) at(pos ident.Pos) (volume.Record, bool) {
	if pos <= w.dropped || pos > w.last() {
		return volume.Record{}, false
	}
	return w.records[pos-w.dropped-1].Record, true
}

// bytesAfter returns the size of the records in memory that come after pos.
func (w *window) bytesAfter(pos ident.Pos) int64 { return w.after(pos).sum() }

// after is bytesAfter for each lane.
func (w *window) after(pos ident.Pos) laneBytes {
	if pos = max(pos, w.dropped); pos >= w.last() {
		return laneBytes{}
	}
	return w.total.minus(w.records[pos-w.dropped].before)
}

// stagedAt returns when a record that is in memory was added.
func (w *window) stagedAt(pos ident.Pos) clock.Instant { return w.records[pos-w.dropped-1].staged }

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
