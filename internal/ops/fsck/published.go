package fsck

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"syscall"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/proto/audit"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// publications is one shard's publication notes.
type publications struct {
	// current has the names that still lead to the new file of some note.
	current []audit.Name
	// byName has, for each name and new file, the notes in the order of their renames.
	byName map[audit.Name][]audit.Publication
}

// before returns the last note that has put a file under a name before a position, or nil.
func (p *publications) before(name audit.Name, pos ident.Pos) *audit.Publication {
	for _, note := range slices.Backward(p.byName[name]) {
		if note.Pos < pos {
			return &note
		}
	}
	return nil
}

func (c *checker) readPublications(ctx context.Context, shard ident.Shard) (*publications, error) {
	all := &publications{byName: map[audit.Name][]audit.Publication{}}
	for request := (&audit.PublicationsRequest{Shard: shard}); ; {
		page, err := ask(ctx, c, audit.Publications, shard, request)
		if wire.Is(err, wire.Invalid) { // An owner of 0.3.0 knows no notes, and its shard has none.
			return all, nil
		} else if err != nil {
			return nil, err
		} else if len(page.Notes) == 0 {
			break
		}
		for i, note := range page.Notes {
			if page.Current[i] && all.byName[note.Name] == nil {
				all.current = append(all.current, note.Name)
			}
			all.byName[note.Name], request.After = append(all.byName[note.Name], note), &note
		}
	}
	for _, notes := range all.byName {
		slices.SortFunc(notes, func(a, b audit.Publication) int { return cmp.Compare(a.Pos, b.Pos) })
	}
	return all, nil
}

// fallback returns the file that a name is to lead to. It undoes renames from the newest, for as long as their files fall
// short, and passes over files that are gone.
func (c *checker) fallback(ctx context.Context, notes *publications, name audit.Name) (best fsop.Entry, _ error) {
	best = name.Entry
	for note := notes.before(name, ^ident.Pos(0)); note != nil; note = notes.before(name, note.Pos) {
		answer, err := ask(ctx, c, audit.FallsShort, note.Ino.Shard(), new(note.File()))
		if err == nil && !answer.Short || err != nil && !errors.Is(err, syscall.ESTALE) {
			return best, err
		}
		name.Entry = note.Replaced
		if _, err := ask(ctx, c, audit.Sight, name.Ino.Shard(), &fsop.InodeRequest{Ino: name.Ino}); err == nil {
			best = name.Entry
		} else if !errors.Is(err, syscall.ESTALE) {
			return best, err
		}
	}
	return best, nil
}

// giveNamesBack undoes the renames whose new files a salvage has left short, and reports whether there were any. It changes
// only the names. The next round mends the link counts, and puts the short files in lost+found.
func (r *repairer) giveNamesBack(ctx context.Context) (tried bool, _ error) {
	var undo []audit.Publication
	err := r.each(ctx, "shards, for replaced files", r.shards, func(ctx context.Context, shard int) (func(), error) {
		notes, err := r.readPublications(ctx, ident.Shard(shard))
		if err != nil {
			return nil, err
		}
		var found []audit.Publication
		for _, name := range notes.current {
			if older, err := r.fallback(ctx, notes, name); err != nil {
				return nil, err
			} else if older != name.Entry {
				found = append(found, audit.Publication{Name: name, Replaced: older})
			}
		}
		return func() { undo = append(undo, found...) }, nil
	})
	for i := 0; err == nil && i < len(undo); i++ {
		err = r.send(ctx, &audit.RepairRequest{GiveBack: &undo[i]}, r.tree.path(undo[i].Name),
			"gave this name back to the file that it had before a rename, since the new one has lost bytes")
	}
	return len(undo) > 0, err
}
