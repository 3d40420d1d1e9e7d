package tier

import (
	"bytes"
	"context"

	"github.com/shoal-fs/shoal/internal/base/bucket"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/wire"
)

// loader brings the blocks of one shard's runs from the nearest place that has a good copy: memory, the local cache,
// a peer, the bucket.
type loader struct {
	*Tier
	shard  ident.Shard
	keep   bool     // put the blocks in memory
	begins standing // of those that are new there
	hold   *hold    // of the reader that waits, or nil
	pins   bool     // put the blocks in the hold too
	room   *room    // of a wide load, or nil
	whole  int      // a run up to this size is fetched in one piece

	// note, if not nil, is told of each block that is asked for, and no data block is loaded.
	note func(id BlockID, bytes int)

	// peer, if not nil, returns what another node has for a range of a run, or nil.
	peer func(ctx context.Context, r *run, part bucket.Range) []byte
}

func (t *Tier) newLoader(shard ident.Shard) loader {
	return loader{Tier: t, shard: shard, whole: t.levelBytes(0)}
}

// index returns a run's fences.
func (l loader) index(ctx context.Context, r *run) (index, error) {
	fences, err := l.part(ctx, r, fencesPart)
	return index{fences}, err
}

// loosely returns a loader for blocks that the reader does not need.
func (l loader) loosely() loader {
	l.pins = false
	return l
}

func (l loader) part(ctx context.Context, r *run, part indexPart) (b block, _ error) {
	if l.note != nil {
		defer func() { l.note(r.partID(part), len(b.stored)) }()
	}
	if b = l.nearby(r, r.partID(part)); b.stored != nil {
		return b, nil
	} else if l.room == l.rooms.nearby {
		return b, errNotNearby
	}
	lent := make([]block, 1)
	if l.borrow(ctx, r, lent, func(int) BlockID { return r.partID(part) }); lent[0].stored != nil {
		return lent[0], nil
	}
	parts, err := l.parts(ctx, r, part, part+1)
	if err != nil {
		return block{}, err
	}
	return parts[0], nil
}

func (l loader) allParts(ctx context.Context, r *run) ([]block, error) {
	return l.parts(ctx, r, 0, r.parts())
}

// parts returns the parts of a run's index from first up to end, with at most one request.
func (l loader) parts(ctx context.Context, r *run, first, end indexPart) (parts []block, _ error) {
	unlock, err := l.loading.lock(ctx, r.indexID())
	if err != nil {
		return nil, err
	}
	defer unlock()
	for part := first; part < end; part++ {
		if b := l.nearby(r, r.partID(part)); b.stored != nil {
			parts = append(parts, b)
		}
	}
	if len(parts) == int(end-first) {
		return parts, nil
	}
	start := r.IndexOffset
	if int(r.Size) <= l.whole {
		start = 0
	}
	err = l.fetch(ctx, r, start, r.Size, func(body []byte) error {
		x, err := r.parseIndex(body[r.IndexOffset-start:])
		if err != nil {
			return err
		}
		if start == 0 {
			// A damaged data block must not cost the run's other keys. Whoever needs it will fetch it again.
			_ = l.loosely().takeBlocks(r, x, 0, make([]block, x.blocks()), body)
		}
		parts = l.takeIndex(r, x)[first:end]
		return nil
	})
	return parts, err
}

// blocks returns a run's data blocks from first up to end.
func (l loader) blocks(ctx context.Context, r *run, x index, first, end int) ([]block, error) {
	if l.note != nil {
		for i := first; i < end; i++ {
			l.note(r.blockID(x.offset(i)), int(x.offset(i+1)-x.offset(i)))
		}
		return nil, nil
	}
	// Whoever has the lock may be waiting for the bucket to give later blocks, so what is nearby needs none.
	blocks := make([]block, end-first)
	if from, to := l.fillNearby(r, x, first, blocks); from == to {
		return blocks, nil
	} else if l.room == l.rooms.nearby {
		return nil, errNotNearby
	}
	unlock, err := l.loading.lock(ctx, r.blockID(x.offset(first)))
	if err != nil {
		return nil, err
	}
	defer unlock()
	from, to := l.fillNearby(r, x, first, blocks)
	if from < to {
		l.borrow(ctx, r, blocks, func(i int) BlockID { return r.blockID(x.offset(first + i)) })
		from, to = l.fillNearby(r, x, first, blocks)
	}
	if from < to && l.hold != nil && !isPrefetch(ctx) {
		if err := l.fetchAround(ctx, r, x, first, blocks); err != nil {
			return nil, err
		}
		from, to = l.fillNearby(r, x, first, blocks)
	}
	if from == to {
		return blocks, nil
	}
	return blocks, l.fetch(ctx, r, x.offset(from), x.offset(to), func(body []byte) error {
		return l.takeBlocks(r, x, from, blocks[from-first:to-first], body)
	})
}

// fillNearby fills what it can of the gaps in blocks, which start with data block first. The rest are from from up to to.
func (l loader) fillNearby(r *run, x index, first int, blocks []block) (from, to int) {
	for i := range blocks {
		if blocks[i].stored == nil {
			blocks[i] = l.nearby(r, r.blockID(x.offset(first+i)))
		}
		if blocks[i].stored == nil {
			if to == 0 {
				from = first + i
			}
			to = first + i + 1
		}
	}
	return from, to
}

// all returns every data block of a run, and then its fences.
func (l loader) all(ctx context.Context, r *run) ([]block, error) {
	x, err := l.index(ctx, r)
	if err != nil {
		return nil, err
	}
	blocks, err := l.blocks(ctx, r, x, 0, x.blocks())
	return append(blocks, x.block), err
}

// nearby returns a block from memory or the local cache, or else the zero block.
func (l loader) nearby(r *run, id BlockID) (b block) {
	if found := l.memory.find(id); found != nil {
		b = found.block
	} else if stored := l.local.Block(id); stored != nil {
		b, _ = parseBlock(id, stored)
	}
	if b.stored != nil {
		l.remember(r, id, b)
	}
	return b
}

func (l loader) remember(r *run, id BlockID, b block) {
	if l.pins {
		l.memory.add(r, id, b, l.begins, l.hold)
	} else if l.keep {
		l.memory.add(r, id, b, l.begins, nil)
	}
}

func (l loader) fetch(ctx context.Context, r *run, start, end uint32, accept func(body []byte) error) error {
	part := bucket.Range{Offset: int64(start), Length: int64(end - start)}
	if l.peer != nil {
		if body := l.peer(ctx, r, part); int64(len(body)) == part.Length && accept(body) == nil {
			return nil
		}
	}
	err := l.get(ctx, r, part, accept)
	if wire.Is(err, wire.Corrupt) {
		return l.mend(ctx, r, start, end, accept)
	}
	return err
}

func (l loader) get(ctx context.Context, r *run, part bucket.Range, accept func(body []byte) error) error {
	if isPrefetch(ctx) && !l.mayFetchAhead(part.Length, 0) {
		return errNoBudget
	}
	if l.hold != nil {
		l.hold.fetched.Store(true)
	}
	if l.room != nil {
		if l.room.gets.Acquire(ctx, 1) != nil {
			return context.Cause(ctx)
		}
		defer l.room.gets.Release(1)
	}
	return l.gateway.get(ctx, Key(l.shard, r.Object), part, accept)
}

// takeBlocks fills the gaps in blocks, which start with data block first, from their stored bytes. It takes all the good
// ones, even if it fails.
func (l loader) takeBlocks(r *run, x index, first int, blocks []block, body []byte) (failure error) {
	base := x.offset(first)
	for i := range blocks {
		if blocks[i].stored != nil {
			continue
		}
		start, end := x.offset(first+i), x.offset(first+i+1)
		b, err := parseBlock(r.blockID(start), bytes.Clone(body[start-base:end-base]))
		if err != nil {
			failure = err
			continue
		}
		blocks[i] = b
		l.take(r, r.blockID(start), b)
	}
	return failure
}

// takeIndex caches the parts of an index that is new to this node, and returns them.
func (l loader) takeIndex(r *run, x index) []block {
	parts := r.split(x)
	for part, b := range parts {
		l.take(r, r.partID(indexPart(part)), b)
	}
	return parts
}

// take caches a block that is new to this node.
func (l loader) take(r *run, id BlockID, b block) {
	l.local.PutBlock(id, b.stored)
	l.remember(r, id, b)
}
