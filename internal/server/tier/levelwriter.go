package tier

import (
	"cmp"
	"context"

	"golang.org/x/sync/errgroup"

	"github.com/shoal-fs/shoal/internal/base/wire"
)

// levelWriter builds a level's new list of runs, and puts the new ones in the bucket.
type levelWriter struct {
	merger *merger
	runs   level
	open   *runBuilder // nil between runs
	puts   errgroup.Group

	below   []level
	filters [levelCount]struct { // of the run last consulted in each of those
		run   *run
		parts []block
	}
}

// copy takes the entries before end.
func (w *levelWriter) copy(ctx context.Context, entries *mergeCursor, end string) (failure error) {
	t := w.merger.store.tier
	err := entries.each(end, func(e entry) bool {
		// The first entry stays whatever it is, so that there is a run to carry the seal.
		if len(e.value) == 0 && (w.open != nil || w.merger.newest != nil) {
			var needed bool
			if needed, failure = w.hidesOlder(ctx, e.key); !needed {
				return failure == nil
			}
		}
		if w.open == nil {
			w.open = w.merger.store.newRun()
		}
		if w.open.add(e.key, e.value); int(w.open.run.Size) >= t.runBytes {
			w.cut(ctx)
			failure = context.Cause(ctx)
		}
		return failure == nil
	})
	return cmp.Or(err, failure)
}

func (s *Store) newRun() *runBuilder {
	object := s.names.next()
	id := s.tier.random.Uint64() ^ hashKey(Key(s.shard, object)) // distinct even if two nodes draw the same numbers
	return &runBuilder{run: run{Object: object, ID: id}, blockBytes: s.tier.runBytes / blocksPerRun}
}

// hidesOlder reports whether a later level may hold the key.
func (w *levelWriter) hidesOlder(ctx context.Context, key string) (bool, error) {
	s := w.merger.store
	for i, runs := range w.below {
		r, last := runs.covering(key), &w.filters[i]
		if r == nil {
			continue
		}
		if last.run != r {
			parts, err := s.tier.newLoader(s.shard).allParts(ctx, r)
			if wire.Is(neededRun(err), wire.Corrupt) {
				return true, nil
			} else if err != nil {
				return false, err
			}
			last.run, last.parts = r, parts
		}
		if may, _ := r.mayHold(hashKey(key), func(part indexPart) (block, error) { return last.parts[part], nil }); may {
			return RuleKeepTombstones.Kept(), nil
		}
	}
	return false, nil
}

// cut ends the open run, if there is one, and starts the PUT of the one before.
func (w *levelWriter) cut(ctx context.Context) {
	if w.open == nil {
		return
	}
	m := w.merger
	w.puts.Go(m.takeNewest(ctx, nil))
	r, blocks := w.open.finish()
	w.open, w.runs, m.written, m.newest = nil, append(w.runs, r), append(m.written, r), blocks
}
