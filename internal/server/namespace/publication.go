package namespace

import (
	"errors"
	"syscall"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/rule"
	"github.com/shoal-fs/shoal/internal/proto/audit"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// A checkpoint can have a rename while the bytes of the renamed file are only in journals. So the record that puts a file
// in another's place also writes a publication note, on the name's shard. Any state that has the rename has the note,
// until the new file is in the bucket. The replaced file is not purged meanwhile, and a repair can give it the name back.

// The rules of publication notes.
var (
	RuleNotePublications = rule.Declare("a rename that replaces a file writes a publication note")
	RuleKeepReplaced     = rule.Declare("a replaced file is not purged while its publication note stands")
)

func publicationKey(note *audit.Publication) string {
	return key(classPublication, uint64(note.Replaced.Ino), uint64(note.Pos))
}

func (t *Txn) notePublication(dir ident.Ino, step *EntryStep) {
	if t.published == 0 || !RuleNotePublications.Kept() {
		return
	}
	note := &audit.Publication{
		Name:    audit.Name{Dir: dir, Name: step.Name, Entry: step.Becomes},
		Version: t.published, Replaced: step.Was, Pos: t.pos, At: t.now,
	}
	t.put(publicationKey(note), note)
	t.Summary.Publications++
}

// Publications returns a batch of the notes that follow a given one, or with nil the first batch. It is empty at the end.
func (v View) Publications(after *audit.Publication) (notes []audit.Publication, _ error) {
	from := key(classPublication)
	if after != nil {
		from = publicationKey(after) + "\x00"
	}
	err := each(v.Map, from, key(classPublication+1), func(_ string, note audit.Publication) bool {
		notes = append(notes, note)
		return !batchSize.Reached(len(notes))
	})
	return notes, err
}

// PublicationsPage is Publications, and also looks up each note's name.
func (v View) PublicationsPage(after *audit.Publication) (*audit.PublicationsReply, error) {
	notes, err := v.Publications(after)
	if err != nil {
		return nil, err
	}
	page := &audit.PublicationsReply{Notes: notes}
	for _, note := range notes {
		_, entry, err := v.Lookup(note.Dir, note.Name.Name)
		if err != nil && !errors.Is(err, syscall.ESTALE) {
			return nil, err
		}
		page.Current = append(page.Current, entry == note.Entry)
	}
	return page, nil
}

// DropPublications drops the first batch of some notes, and returns the rest.
func (t *Txn) DropPublications(notes []audit.Publication) (rest []audit.Publication, _ error) {
	for i := range notes {
		if batchSize.Reached(i) {
			return notes[i:], nil
		}
		key := publicationKey(&notes[i])
		if raw, err := t.Map.Get(key); err != nil {
			return notes, err
		} else if raw != nil {
			t.delete(key)
			t.Summary.Publications--
		}
	}
	return nil, nil
}

// Fallbacks returns those of some files that a note of this shard may need back.
func (v View) Fallbacks(files []ident.Ino) (needed []ident.Ino, _ error) {
	if !RuleKeepReplaced.Kept() {
		return nil, nil
	}
	for _, ino := range files {
		err := v.Map.Scan(key(classPublication, uint64(ino)), key(classPublication, uint64(ino)+1), func(string, []byte) bool {
			needed = append(needed, ino)
			return false
		})
		if err != nil {
			return nil, err
		}
	}
	return needed, nil
}

// IsPacked reports whether a file needs no record up to a version from the journal. One that is gone needs none.
func (v View) IsPacked(file fsop.FileVersion) (packed bool, _ error) {
	packed = true
	err := each(v.Map, chunkKey(file.Ino, 0), chunkKey(file.Ino+1, 0), func(_ string, c chunkState) bool {
		packed = !c.needs(min(c.Version, file.Version))
		return packed
	})
	return packed, err
}
