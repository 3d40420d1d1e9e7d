package salvage

import (
	"context"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/audit"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/server/namespace"
)

// A file's own shard may have no trace of the writes that it has lost. The publication note on the shard of its name does.
// A salvage only lists such files. The repair reads the notes again, and gives their names back.

// keptVersions tells which versions of a shard's files a salvage keeps.
type keptVersions struct {
	through   ident.Pos
	firstLost map[ident.Ino]ident.Pos // of the files whose lost writes are described
}

func (s *state) keptVersions() keptVersions {
	kept := keptVersions{through: s.last, firstLost: map[ident.Ino]ident.Pos{}}
	for _, loss := range s.losses {
		kept.firstLost[loss.Attr.Ino] = loss.First
	}
	return kept
}

func (k keptVersions) has(file fsop.FileVersion) bool {
	first, damaged := k.firstLost[file.Ino]
	return file.Version <= k.through && (!damaged || file.Version < first)
}

// lineage returns the shard's publication notes.
func (s *state) lineage() (all audit.Lineage, _ error) {
	if summary, err := s.view.Summary(); err != nil || summary.Publications == 0 {
		return all, err
	}
	for after := (*audit.Publication)(nil); ; {
		page, err := s.view.PublicationsPage(after)
		if err != nil || len(page.Notes) == 0 {
			return all, err
		}
		all.Add(page)
		after = &page.Notes[len(page.Notes)-1]
	}
}

// findPublishedElsewhere reads the notes of the shards that need no salvage. One that cannot be read only shortens the list.
func (p *Plan) findPublishedElsewhere(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, pathsTimeout)
	defer cancel()
	var mu sync.Mutex
	var group errgroup.Group
	group.SetLimit(shardsAtOnce)
	for id := range ident.Shard(p.AllShards) {
		if p.shard(id) != nil {
			continue
		}
		group.Go(func() error {
			notes, err := readShard(ctx, p, id, (*state).lineage)
			mu.Lock()
			defer mu.Unlock()
			p.publishedElsewhere = append(p.publishedElsewhere, notes)
			return err
		})
	}
	_ = group.Wait()
}

// shard returns nil for one that needs no salvage.
func (p *Plan) shard(id ident.Shard) *Shard {
	if i, found := slices.BinarySearchFunc(p.Shards, id, func(s Shard, id ident.Shard) int { return int(s.ID) - int(id) }); found {
		return &p.Shards[i]
	}
	return nil
}

// renamesToUndo returns the renames that the repair will undo: for each name, the newest first.
func (p *Plan) renamesToUndo() (chains [][]*audit.Publication) {
	lineages := slices.Clone(p.publishedElsewhere)
	for _, s := range p.Shards {
		lineages = append(lineages, s.published)
	}
	for _, lineage := range lineages {
		for _, name := range lineage.Current {
			var chain []*audit.Publication
			for note := range lineage.Back(name) {
				if s := p.shard(note.Ino.Shard()); s == nil || s.Obstacle != nil || s.kept.has(note.File()) {
					break
				}
				chain = append(chain, note)
			}
			if chain != nil {
				chains = append(chains, chain)
			}
		}
	}
	return chains
}

// listShortPublications adds to each shard's damaged files those that have taken another's place, and are not whole.
func (p *Plan) listShortPublications() {
	listed := map[ident.Ino]bool{}
	for _, s := range p.Shards {
		for _, file := range s.Damaged {
			listed[file.Ino] = true
		}
	}
	for _, chain := range p.renamesToUndo() {
		note := chain[0]
		s := p.shard(note.Ino.Shard())
		if s.ShortPublications++; !listed[note.Ino] {
			listed[note.Ino] = true
			s.Damaged = append(s.Damaged, File{
				Ino: note.Ino, What: "has lost bytes that it had when it replaced another file", place: namespace.Place{Dir: note.Dir, Name: note.Name.Name},
			})
		}
	}
}
