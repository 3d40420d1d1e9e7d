package salvage

import (
	"context"
	"slices"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/server/namespace"
)

// A flush leaves out the bytes of files that have been removed. But another shard may have lost its half of the removal,
// and the name then leads to the file again. So only a search of every shard shows that a file's loss does not count.

// settleNameless finds out which of the damaged files without a link have a name, and examines their shards again.
func (p *Plan) settleNameless(ctx context.Context) error {
	var inos []ident.Ino
	for _, s := range p.Shards {
		inos = append(inos, s.nameless...)
	}
	if len(inos) == 0 {
		return nil
	}
	named, err := p.findNamed(ctx, inos)
	p.unnamed = map[ident.Ino]bool{}
	for _, ino := range inos {
		p.unnamed[ino] = err == nil && !named[ino]
	}
	for _, note := range slices.Concat(p.renamesToUndo()...) {
		delete(p.unnamed, note.Replaced.Ino) // The repair may give it its name back.
	}
	return p.examineAgain(ctx, func(s *Shard) bool { return len(s.nameless) > 0 })
}

// addDamaged lists a file, unless it is known to have no name.
func (s *state) addDamaged(report *Shard, attr *fsop.Attr, what string) {
	if !s.unnamed[attr.Ino] {
		report.Damaged = append(report.Damaged, File{Ino: attr.Ino, What: what})
	}
	if attr.Nlink == 0 {
		report.nameless = append(report.nameless, attr.Ino)
	}
}

func (p *Plan) findNamed(ctx context.Context, inos []ident.Ino) (map[ident.Ino]bool, error) {
	ctx, cancel := context.WithTimeout(ctx, pathsTimeout)
	defer cancel()
	return searchShards(ctx, p, nil, func(view namespace.View) (map[ident.Ino]bool, error) {
		places := make(map[ident.Ino]namespace.Place, len(inos))
		for _, ino := range inos {
			places[ino] = namespace.Place{}
		}
		err := view.FindPlaces(0, places)
		named := map[ident.Ino]bool{}
		for ino, place := range places {
			if place.Dir != 0 {
				named[ino] = true
			}
		}
		return named, err
	})
}
