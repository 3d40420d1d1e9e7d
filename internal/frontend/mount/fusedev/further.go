package fusedev

import (
	"sync/atomic"
	"unsafe"
)

// MostFurtherNotes is how many more notes a copy can have, for changes that it makes beside its own.
const MostFurtherNotes = 7

// further lies at the end of a buffer, where no request is read to.
type further struct {
	unique atomic.Uint64 // of the request that the notes are about
	notes  [MostFurtherNotes][NotesSize]byte
}

const furtherAt = bufferSize - unsafe.Sizeof(further{})

func (r *Request) further() *further { return (*further)(unsafe.Pointer(&r.buf[furtherAt])) }

// BeginFurtherNotes gives a copy zeroed memory that is kept as Notes is.
func (r *Request) BeginFurtherNotes() {
	f := r.further()
	clear(f.notes[:])
	f.unique.Store(r.Unique)
}

// FurtherNotes returns those that have been begun for the request, as by a predecessor. Release 0.6.0 also has them for writes.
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
