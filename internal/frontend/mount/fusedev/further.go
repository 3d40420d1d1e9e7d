package fusedev

import (
	"sync/atomic"
	"unsafe"
)

// MostFurtherNotes is how many more notes a large write or a copy can have, for changes that it makes beside its own.
const MostFurtherNotes = 7

// further lies at the end of a buffer, where no request is read to.
type further struct {
	unique atomic.Uint64 // of the request that the notes are about
	notes  [MostFurtherNotes][NotesSize]byte
}

const furtherAt = bufferSize - unsafe.Sizeof(further{})

func (r *Request) further() *further { return (*further)(unsafe.Pointer(&r.buf[furtherAt])) }

// BeginFurtherNotes returns zeroed memory that is kept as Notes is. The request must be new, and a copy or a write of at least half of MaxIO.
func (r *Request) BeginFurtherNotes() *[MostFurtherNotes][NotesSize]byte {
	f := r.further()
	clear(f.notes[:])
	f.unique.Store(r.Unique)
	return &f.notes
}

// FurtherNotes returns those that have been begun for the request, as by a predecessor.
func (r *Request) FurtherNotes() (notes []*[NotesSize]byte) {
	if r.cell.buffer == inCell || r.further().unique.Load() != r.Unique {
		return nil
	}
	for i := range MostFurtherNotes {
		notes = append(notes, &r.further().notes[i])
	}
	return notes
}

func (r *Request) discardNotes() {
	for _, notes := range append(r.FurtherNotes(), r.Notes()) {
		r.conn.handler.Discard(notes)
	}
}
