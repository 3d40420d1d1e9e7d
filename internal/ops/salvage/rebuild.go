package salvage

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/chunk"
	"github.com/shoal-fs/shoal/internal/proto/config"
	"github.com/shoal-fs/shoal/internal/server/namespace"
	"github.com/shoal-fs/shoal/internal/server/watermark"
)

const (
	// skippedPositions is more than a lost log can have held. Inode numbers and versions are positions, and one that
	// was given out must never come to mean something else.
	skippedPositions = 1 << 32

	packBytes    = 32 << 20
	packChunks   = 8192
	chunksAtOnce = 16
)

// rebuild stores a checkpoint that needs no journal. It deletes no object that this outdates.
func (s *state) rebuild(ctx context.Context, report *Shard) (base config.Checkpoint, err error) {
	shard, kept := &s.config.Shards[s.id], s.certainThrough()
	s.last = max(s.last, s.remains.Last, s.series.Last(), shard.Base.Through+shard.Skip) + skippedPositions
	s.last += ident.Pos(uint32(s.epoch) * 0x9e3779b1) // far from a salvage in a run that a restore has undone, which had another epoch
	if err := s.dropMarks(report); err != nil {
		return base, err
	}
	for _, loss := range s.losses {
		for err := namespace.ErrUnfinished; err != nil; {
			if err = s.update(func(t *namespace.Txn) error { return t.Undo(loss) }); err != nil && !errors.Is(err, namespace.ErrUnfinished) {
				return base, err
			}
		}
	}
	if err := s.flush(ctx); err != nil {
		return base, err
	}
	if err := s.update((*namespace.Txn).DropLocks); err != nil {
		return base, err
	}
	if len(report.Jobs) > 0 {
		if err := s.update((*namespace.Txn).EndJobs); err != nil {
			return base, err
		}
	}
	err = s.update(func(t *namespace.Txn) error {
		t.Salvaged(s.epoch, kept)
		if err := t.EndAllowances(); err != nil || s.id != ident.Root.Shard() {
			return err
		}
		_, err := t.Attr(ident.Root)
		switch {
		case !errors.Is(err, syscall.ESTALE):
			return err
		case report.Empty:
			t.ReplaceRoot()
		default: // it had never reached the bucket
			t.CreateRoot()
		}
		return nil
	})
	if err != nil {
		return base, err
	}
	frozen := s.store.Freeze()
	// The note has the bound, and not the present time, since what was acknowledged in between may be lost.
	frozen.Note = watermark.At(s.last, report.KeptBefore).Note(s.config.CacheID)
	base.Through, base.TrimThrough = s.last, s.last
	base.Manifest, _, err = frozen.Write(ctx)
	return base, err
}

// update takes the next position for a record that goes into no log. As in an owner, one that is unfinished is applied too.
func (s *state) update(build func(*namespace.Txn) error) error {
	summary, err := s.view.Summary()
	if err != nil {
		return err
	}
	t := namespace.Begin(s.view, summary, s.id, s.last+1, time.Now())
	t.Raise(s.config.Level)
	err = build(t)
	if err = cmp.Or(t.Err(), err); err != nil && !errors.Is(err, namespace.ErrUnfinished) {
		return err
	}
	t.Header()
	for key, value := range t.Writes {
		s.store.Set(key, value)
	}
	s.last++
	return err
}

// flush packs every dirty chunk, and retires every patch. As in an owner, a chunk's versions go in order, each in a later pack.
func (s *state) flush(ctx context.Context) error {
	view, err := s.withPast()
	if err != nil {
		return err
	}
	dirty, err := s.dirtyChunks(view)
	for batch := range slices.Chunk(dirty, packChunks) {
		if err == nil && view.LastMark != 0 {
			err = s.update(func(t *namespace.Txn) error { return t.DropLostPast(batch, s.lost) })
		}
	}
	for err == nil && len(dirty) > 0 {
		var recipes []*namespace.Recipe
		var again []namespace.DirtyChunk
		for size := 0; len(dirty) > 0 && len(recipes) < packChunks && size < packBytes; dirty = dirty[1:] {
			c := dirty[0]
			recipe, past, err := view.RecipeToFlush(c)
			if past {
				again = append(again, c)
			} else if err == nil {
				recipe, err = view.RecipeWithout(c.Ino, c.Index, s.lost, s.unnamed[c.Ino])
			}
			if err != nil {
				return err
			} else if !recipe.Flushed() {
				recipes, size = append(recipes, recipe), size+int(recipe.Length)
			}
		}
		if dirty = append(dirty, again...); len(recipes) > 0 {
			err = s.pack(ctx, recipes)
		}
	}
	for after, through := ident.Pos(0), s.last; err == nil && after < through; {
		err = s.update(func(t *namespace.Txn) (err error) {
			after, _, err = t.RetirePatches(after, through, nil)
			return err
		})
	}
	return err
}

func (s *state) pack(ctx context.Context, recipes []*namespace.Recipe) error {
	if err := s.packing.Acquire(ctx, 1); err != nil {
		return err
	}
	defer s.packing.Release(1)
	assembled := make([]chunk.Summed, len(recipes))
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(chunksAtOnce)
	for i := range recipes {
		group.Go(func() (err error) {
			recipes[i], assembled[i], err = s.assemble(groupCtx, recipes[i])
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	pack, placements := s.store.NewPack(), make([]namespace.Placement, len(recipes))
	for i, recipe := range recipes {
		placements[i] = namespace.Placement{Name: recipe.Name, Location: pack.Add(recipe.Name, assembled[i])}
	}
	if err := pack.Put(ctx); err != nil {
		return err
	}
	return s.update(func(t *namespace.Txn) error { return t.Packed(pack.Object(), placements, recipes...) })
}

// assemble returns a whole chunk, or as a flush does, a layer over the packs that cannot be read now.
func (s *state) assemble(ctx context.Context, whole *namespace.Recipe) (_ *namespace.Recipe, _ chunk.Summed, err error) {
	read := func(record ident.Pos) ([]byte, []bool, error) {
		if p, packed := whole.Packed(record); packed {
			return s.objects.SalvageChunk(ctx, p.Name, p.Location)
		}
		records, err := s.remains.Read(ctx, record, record, false)
		if err != nil {
			return nil, nil, err
		} else if len(records) == 0 {
			return nil, nil, fmt.Errorf("record %d could be read a moment ago, and now cannot: repeat the salvage", record)
		}
		return records[0].Payload, nil, nil
	}
	var unread []ident.Pos
	for recipe := whole; err == nil; recipe, err = whole.Around(unread) {
		data := make([]byte, recipe.Length)
		more, err := recipe.AssembleOrList(data, read)
		if err != nil {
			return nil, chunk.Summed{}, err
		}
		if unread = append(unread, more...); len(more) == 0 {
			summed, undone := chunk.AddSums(recipe.Name, data), whole.UnreadableBlocks() // none if it has a pack to read
			summed.Seal(recipe.Name, undone)
			recipe.Scarred = len(undone)+len(unread) > 0
			return recipe, summed, nil
		}
	}
	return nil, chunk.Summed{}, err
}
