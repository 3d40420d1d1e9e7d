// Package ledger keeps small records in shared memory, for the successor of a process that may die at any instruction.
// One process writes at a time. A record appears and goes atomically; an update is atomic only word by word.
package ledger

import (
	"fmt"
	"iter"
	"os"
	"sync"
	"sync/atomic"
	"unsafe"

	"github.com/shoal-fs/shoal/internal/frontend/mount/shm"
)

const (
	// The kernel needs a kilobyte for each inode or open file, so it runs out of memory long before the ledger is full.
	maxRecords = 1 << 27
	// MaxNote is the longest note.
	MaxNote = 64 << 10
)

type layout struct {
	_       shm.Version
	used    atomic.Uint64 // no later slot has ever held a record
	current atomic.Uint64 // of the two notes
	notes   [2]struct {
		length uint64
		text   [MaxNote]byte
	}
	slots [maxRecords]slot
}

type slot struct {
	kind  atomic.Uint64 // zero if the slot is free
	value [7]uint64
}

// Ledger is safe for concurrent use.
type Ledger struct {
	shared *layout

	mu      sync.Mutex
	free    []*slot
	scanned bool // free has the slots that predecessors left empty
}

// Open maps a file from shm.New. The version stands for the meaning of the records and the note.
func Open(file *os.File, version uint64) (*Ledger, error) {
	shared, err := shm.Map[layout](file, version)
	return &Ledger{shared: shared}, err
}

// Note returns the text that SetNote was last given.
func (l *Ledger) Note() []byte {
	l.mu.Lock()
	defer l.mu.Unlock()
	note := &l.shared.notes[l.shared.current.Load()]
	return append([]byte(nil), note.text[:note.length]...)
}

// SetNote atomically replaces the ledger's one piece of free text.
func (l *Ledger) SetNote(text []byte) error {
	if len(text) > MaxNote {
		return fmt.Errorf("a note of %d bytes is over the limit of %d", len(text), MaxNote)
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	next := 1 - l.shared.current.Load()
	l.shared.notes[next].length = uint64(copy(l.shared.notes[next].text[:], text))
	l.shared.current.Store(next)
	return nil
}

func (l *Ledger) take() *slot {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !l.scanned {
		l.scanned = true
		for i := range l.shared.used.Load() {
			if s := &l.shared.slots[i]; s.kind.Load() == 0 {
				l.free = append(l.free, s)
			}
		}
	}
	if last := len(l.free) - 1; last >= 0 {
		s := l.free[last]
		l.free = l.free[:last]
		return s
	}
	return &l.shared.slots[l.shared.used.Add(1)-1]
}

// Kind is a number above zero for the records of type T, which has at most 56 bytes and no pointers.
type Kind[T any] uint64

// Add makes a record.
func (k Kind[T]) Add(l *Ledger, value T) *Record[T] {
	if k == 0 || unsafe.Sizeof(value) > unsafe.Sizeof(slot{}.value) {
		panic(fmt.Sprintf("ledger: %T cannot be a record of kind %d", value, k))
	}
	r := &Record[T]{ledger: l, slot: l.take()}
	*r.value() = value
	r.slot.kind.Store(uint64(k))
	return r
}

// All returns the records that predecessors left, with their values.
func (k Kind[T]) All(l *Ledger) iter.Seq2[*Record[T], T] {
	return func(yield func(*Record[T], T) bool) {
		for i := range l.shared.used.Load() {
			if s := &l.shared.slots[i]; s.kind.Load() == uint64(k) {
				if r := (&Record[T]{ledger: l, slot: s}); !yield(r, *r.value()) {
					return
				}
			}
		}
	}
}

// Record is one value in a ledger.
type Record[T any] struct {
	ledger *Ledger

	mu   sync.Mutex
	slot *slot // nil once it is deleted
}

func (r *Record[T]) value() *T { return (*T)(unsafe.Pointer(&r.slot.value)) }

// Update changes the record in place, unless it has been deleted. Updates of one record take turns.
func (r *Record[T]) Update(change func(*T)) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.slot != nil {
		change(r.value())
	}
}

// Delete may be repeated.
func (r *Record[T]) Delete() {
	r.mu.Lock()
	s := r.slot
	r.slot = nil
	r.mu.Unlock()
	if s == nil {
		return
	}
	r.ledger.mu.Lock()
	defer r.ledger.mu.Unlock()
	if s.kind.Store(0); r.ledger.scanned {
		r.ledger.free = append(r.ledger.free, s)
	}
}
