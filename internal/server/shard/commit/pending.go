package commit

import (
	"slices"
	"sync/atomic"

	"github.com/shoal-fs/shoal/internal/base/calltrace"
	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/chunk"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// Record is a change that is in the log and in the store. It is pending, and hidden from readers, until it is committed,
// its revocations are confirmed, and the records that it builds on are visible. The shard's lock guards it.
type Record struct {
	// Announces names the file whose size the record must announce once it is visible, and Resized says whether the
	// record itself changes that size. Env.Revoke sets both, for Env.Published.
	Announces Resize
	Resized   bool
	// Emptied lists the packs that nothing needs once the record is visible.
	Emptied []chunk.Object

	pos       ident.Pos
	logged    clock.Instant
	trace     *calltrace.Trace // It belongs to the call that made the record, and may be nil.
	images    []image          // They are the new values of the observable keys.
	outdated  []fsop.Key
	recall    Recall
	after     []*Record // They were pending when this record read or overwrote their keys.
	early     bool
	onPublish func()
	// mayBeEarly is set if it needs only its commit and the records beneath it, and readers can be made to wait for it.
	mayBeEarly bool
	// later is the callback of SettleLater. Whoever takes it out sees the record to its end, and needs no lock for that.
	later atomic.Pointer[func(error)]
	// visible is made by the first who waits for the record, and is closed when shown is set.
	visible chan struct{}
	shown   bool
}

// Keys yields the observable keys that the record writes.
func (r *Record) Keys(yield func(string) bool) {
	for _, written := range r.images {
		if !yield(written.key) {
			return
		}
	}
}

type image struct {
	key   string
	value []byte
}

// Pos returns the record's position in the log.
func (r *Record) Pos() ident.Pos { return r.pos }

// Outdates reports whether the record changes what a lease on the key covers.
func (r *Record) Outdates(key fsop.Key) bool { return slices.Contains(r.outdated, key) }

// BuildsOn reports whether the record builds on a hidden record that matches. The caller holds the lock.
func (r *Record) BuildsOn(matches func(*Record) bool) bool {
	return slices.ContainsFunc(r.after, func(beneath *Record) bool { return !beneath.shown && matches(beneath) })
}

func (r *Record) buildOn(earlier *Record) {
	if !slices.Contains(r.after, earlier) {
		r.after = append(r.after, earlier)
	}
}

// firstHidden returns an event for the first of the records that is not visible, or nil. The caller holds the lock.
func firstHidden(records []*Record) <-chan struct{} {
	for _, r := range records {
		if !r.shown {
			if r.visible == nil {
				r.visible = make(chan struct{})
			}
			return r.visible
		}
	}
	return nil
}

// pendingSet is the difference between the store and what readers may see.
type pendingSet struct {
	records  []*Record // They are in order of position.
	keys     map[string]hidden
	outdated map[fsop.Key]int     // It counts the pending records that outdate each key.
	early    map[fsop.Key]*Record // It has the newest early record that outdates each key.
	awaited  map[fsop.Key]int     // It counts the reads that have met an early record at each key.

	contendedUntil [61]clock.Instant
}

// hidden is what readers see of a key that pending records have written.
type hidden struct {
	value  []byte
	newest *Record
}

func newPendingSet() pendingSet {
	return pendingSet{keys: map[string]hidden{}, outdated: map[fsop.Key]int{}, early: map[fsop.Key]*Record{}, awaited: map[fsop.Key]int{}}
}

// hide notes that r changes a key from one value to another.
func (s *pendingSet) hide(r *Record, key string, before, after []byte) {
	if h, ok := s.keys[key]; ok {
		before = h.value
		r.buildOn(h.newest)
	}
	s.keys[key] = hidden{value: before, newest: r}
	r.images = append(r.images, image{key, after})
}

func (s *pendingSet) add(r *Record) {
	s.records = append(s.records, r)
	for _, key := range r.outdated {
		s.outdated[key]++
	}
}

// show makes a record visible.
func (s *pendingSet) show(r *Record) {
	for _, written := range r.images {
		if h := s.keys[written.key]; h.newest == r {
			delete(s.keys, written.key)
		} else {
			s.keys[written.key] = hidden{value: written.value, newest: h.newest}
		}
	}
	for _, key := range r.outdated {
		if decrement(s.outdated, key); s.early[key] == r {
			delete(s.early, key)
		}
	}
	i := slices.Index(s.records, r)
	s.records = slices.Delete(s.records, i, i+1)
	r.shown, r.after = true, nil
	if r.visible != nil {
		close(r.visible)
	}
}

// Pending returns the records that are not visible yet, in order of position. The caller holds the lock.
func (p *Pipeline) Pending() []*Record { return slices.Clone(p.pending.records) }

// Changing reports whether a pending record outdates the key, which must then not be leased. The caller holds the lock.
func (p *Pipeline) Changing(key fsop.Key) bool { return p.pending.outdated[key] > 0 }

// VisibleThrough returns the position up to which every record is visible. The caller holds the lock.
func (p *Pipeline) VisibleThrough() ident.Pos {
	if p.overlap != nil {
		return p.overlap.visible
	}
	if len(p.pending.records) > 0 {
		return p.pending.records[0].pos - 1
	}
	return p.last
}

// latestMap is the state with the pending records. It notes those that it shows to its reader, since nothing learned from
// them may be told before they are visible. Scans need no notes: whatever changes the keys in a range that a request
// scans also changes an inode that the request has read.
type latestMap struct {
	pipeline *Pipeline
	reader   *Record
	// read has the last few keys that were read, since a change reads most of its keys several times.
	read  [6]image
	reads int
}

// stored reads the store, which does not change while a record is built.
func (m *latestMap) stored(key string) ([]byte, error) {
	for i := range min(m.reads, len(m.read)) {
		if m.read[i].key == key {
			return m.read[i].value, nil
		}
	}
	value, err := m.pipeline.store.Get(key)
	if err == nil {
		m.read[m.reads%len(m.read)] = image{key, value}
		m.reads++
	}
	return value, err
}

func (m *latestMap) Get(key string) ([]byte, error) {
	if h, ok := m.pipeline.pending.keys[key]; ok {
		m.reader.buildOn(h.newest)
	}
	return m.stored(key)
}

func (m *latestMap) Scan(from, to string, fn func(key string, value []byte) bool) error {
	return m.pipeline.store.Scan(from, to, fn)
}
