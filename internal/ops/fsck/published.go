package fsck

import (
	"context"
	"errors"
	"syscall"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/audit"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

func (c *checker) readPublications(ctx context.Context, shard ident.Shard) (*audit.Lineage, error) {
	all := &audit.Lineage{}
	for request := (&audit.PublicationsRequest{Shard: shard}); ; {
		page, err := ask(ctx, c, audit.Publications, shard, request)
		if err != nil || len(page.Notes) == 0 {
			return all, err
		}
		all.Add(page)
		request.After = &page.Notes[len(page.Notes)-1]
	}
}

// fallback returns the file that a name is to lead to. It undoes renames from the newest, for as long as their files fall
// short, and passes over files that are gone.
func (c *checker) fallback(ctx context.Context, notes *audit.Lineage, name audit.Name) (best fsop.Entry, _ error) {
	best = name.Entry
	for note := range notes.Back(name) {
		answer, err := ask(ctx, c, audit.FallsShort, note.Ino.Shard(), new(note.File()))
		if err == nil && !answer.Short || err != nil && !errors.Is(err, syscall.ESTALE) {
			return best, err
		}
		if _, err := ask(ctx, c, audit.Sight, note.Replaced.Ino.Shard(), &fsop.InodeRequest{Ino: note.Replaced.Ino}); err == nil {
			best = note.Replaced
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
		for _, name := range notes.Current {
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
