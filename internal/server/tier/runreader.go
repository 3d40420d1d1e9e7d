package tier

import "context"

// runsAhead bounds the runs that a merge has fetched and not reached. Only the larger of its two levels has any.
func (t *Tier) runsAhead() int { return t.putsPerMerge() / 2 }

// runReader gives a merge whole runs of one level, in order. For each that follows directly on the last it fetches one more
// ahead, so a dense merge of cold runs overlaps its GETs, and a sparse one wastes few.
type runReader struct {
	merger    *merger
	runs      level
	mostAhead int

	ahead  []chan fetchedRun // for the runs from next on
	next   int
	streak int
}

type fetchedRun struct {
	blocks []block
	err    error
}

func (r *runReader) read(ctx context.Context, i int) ([]block, error) {
	if i != r.next {
		r.streak = 0
	}
	t := r.merger.store.tier
	r.drop(i - r.next)
	for j := i + len(r.ahead); j <= i+min(r.streak, r.mostAhead) && j < len(r.runs); j++ {
		fetched := make(chan fetchedRun, 1)
		r.ahead = append(r.ahead, fetched)
		r.merger.reading.Go(func() {
			blocks, err := t.newLoader(r.merger.store.shard).allAtOnce(ctx, &r.runs[j])
			fetched <- fetchedRun{blocks, err}
		})
	}
	wanted := <-r.ahead[0]
	r.drop(1)
	r.next, r.streak = i+1, r.streak+1
	return wanted.blocks, wanted.err
}

func (r *runReader) drop(count int) {
	count = min(count, len(r.ahead))
	clear(r.ahead[:count])
	r.ahead = r.ahead[count:]
}

// consume marks the runs from first up to end as replaced, and returns a cursor over them.
func (r *runReader) consume(ctx context.Context, first, end int) cursor {
	r.merger.replaced = append(r.merger.replaced, r.runs[first:end]...)
	var blocks []block
	return &levelCursor{runs: r.runs[first:end], read: func(_ *run, _ index, i int) (_ block, err error) {
		if i == indexBlock {
			if blocks, err = r.read(ctx, first); err != nil {
				return block{}, err
			}
			first, i = first+1, len(blocks)-1
		}
		return blocks[i], nil
	}}
}

// allAtOnce is all, but takes one request also for a run whose index is cold.
func (l loader) allAtOnce(ctx context.Context, r *run) (blocks []block, _ error) {
	if l.nearby(r, r.partID(fencesPart)).stored != nil {
		return l.all(ctx, r)
	}
	err := l.fetch(ctx, r, 0, r.Size, func(body []byte) error {
		x, err := r.parseIndex(body[r.IndexOffset:])
		if err != nil {
			return err
		}
		blocks = append(make([]block, x.blocks(), x.blocks()+1), l.takeIndex(r, x)[fencesPart])
		return l.takeBlocks(r, x, 0, blocks[:x.blocks()], body)
	})
	return blocks, err
}
