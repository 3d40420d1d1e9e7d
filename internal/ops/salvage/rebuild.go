package salvage

import (
	"cmp"
	"context"
	"errors"
	"fmt"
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
	if report.marks, err = s.dropUnstoredMarks(); err != nil {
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
	err = s.update(func(t *namespace.Txn) error {
		t.Salvaged(s.epoch, kept)
		if s.id != ident.Root.Shard() {
			return nil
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

// flush packs every dirty chunk, and retires every patch.
func (s *state) flush(ctx context.Context) error {
	dirty, err := s.dirtyChunks()
	for err == nil && len(dirty) > 0 {
		count := 0
		for size := 0; count < min(len(dirty), packChunks) && size < packBytes; count++ {
			size += int(dirty[count].Length)
		}
		err, dirty = s.pack(ctx, dirty[:count]), dirty[count:]
	}
	for after, through := ident.Pos(0), s.last; err == nil && after < through; {
		err = s.update(func(t *namespace.Txn) (err error) {
			after, _, err = t.RetirePatches(after, through, nil)
			return err
		})
	}
	return err
}

func (s *state) pack(ctx context.Context, chunks []namespace.DirtyChunk) (err error) {
	if err := s.packing.Acquire(ctx, 1); err != nil {
		return err
	}
	defer s.packing.Release(1)
	recipes, assembled := make([]*namespace.Recipe, len(chunks)), make([]chunk.Summed, len(chunks))
	for i, c := range chunks {
		if recipes[i], err = s.view.RecipeWithout(c.Ino, c.Index, s.lost, s.unnamed[c.Ino]); err != nil {
			return err
		}
	}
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
	pack, placements := s.store.NewPack(), make([]namespace.Placement, len(chunks))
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
