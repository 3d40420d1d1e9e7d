package audit

import (
	"iter"
	"math"

	"github.com/shoal-fs/shoal/internal/base/ident"
)

// Lineage strings publication notes together, so that the renames onto a name can be followed back. The zero value is empty.
type Lineage struct {
	// Current has the names that still lead to the new file of some note.
	Current []Name
	byName  map[Name][]Publication
}

// Add takes in a page of notes.
func (l *Lineage) Add(page *PublicationsReply) {
	if l.byName == nil {
		l.byName = map[Name][]Publication{}
	}
	for i, note := range page.Notes {
		if page.Current[i] && l.byName[note.Name] == nil {
			l.Current = append(l.Current, note.Name)
		}
		l.byName[note.Name] = append(l.byName[note.Name], note)
	}
}

// Back yields the note that has put a file under a name, then the note of the file which that replaced, and so on.
func (l *Lineage) Back(name Name) iter.Seq[*Publication] {
	return func(yield func(*Publication) bool) {
		for note := l.lastBefore(name, math.MaxUint64); note != nil && yield(note); note = l.lastBefore(name, note.Pos) {
			name.Entry = note.Replaced
		}
	}
}

func (l *Lineage) lastBefore(name Name, pos ident.Pos) (last *Publication) {
	for _, note := range l.byName[name] {
		if note.Pos < pos && (last == nil || note.Pos > last.Pos) {
			last = &note
		}
	}
	return last
}
