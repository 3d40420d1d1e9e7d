package tier

import (
	"bytes"
	"context"
	"slices"
	"sync"

	"github.com/shoal-fs/shoal/internal/bucket"
	"github.com/shoal-fs/shoal/internal/ident"
	"github.com/shoal-fs/shoal/internal/wire"
)

// loader brings the blocks of one shard's runs from the nearest place that has a good copy: memory, the local cache,
// a peer, the bucket.
type loader struct {
	*Tier
	shard ident.Shard
	keep  bool  // put the blocks in memory
	hold  *hold // and in this, if not nil
	whole int   // a run up to this size is fetched in one piece

	// peer, if not nil, returns what another node has for a range of a run, or nil.
	peer func(ctx context.Context, r *run, part bucket.Range) []byte
}

func (t *Tier) newLoader(shard ident.Shard) loader {
	return loader{Tier: t, shard: shard, whole: t.levelBytes(0)}
}

func (l loader) index(ctx context.Context, r *run) (x index, err error) {
	parse := func(stored []byte) (block, error) {
		x, err := r.parseIndex(stored)
		return x.block, err
	}
	id := r.indexID()
	unlock, err := l.loading.lock(ctx, id)
	if err != nil {
		return x, err
	}
	defer unlock()
	if x.block = l.nearby(id, parse); x.stored != nil {
		return x, nil
	}
	start := r.IndexOffset
	if int(r.Size) <= l.whole {
		start = 0
	}
	err = l.fetch(ctx, r, start, r.Size, func(body []byte) (err error) {
		if x, err = r.parseIndex(bytes.Clone(body[r.IndexOffset-start:])); err != nil {
			return err
		}
		if start == 0 {
			// A damaged data block must not cost the run's other keys. Whoever needs it will fetch it again.
			_ = l.takeBlocks(r, x, 0, make([]block, x.blocks()), body)
		}
		l.take(id, x.block)
		return nil
	})
	return x, err
}

// blocks returns a run's data blocks from first up to end, with at most one request.
func (l loader) blocks(ctx context.Context, r *run, x index, first, end int) ([]block, error) {
	unlock, err := l.loading.lock(ctx, r.blockID(x.offset(first)))
	if err != nil {
		return nil, err
	}
	defer unlock()
	blocks := make([]block, end-first)
	for i := range blocks {
		id := r.blockID(x.offset(first + i))
		blocks[i] = l.nearby(id, func(stored []byte) (block, error) { return parseBlock(id, stored) })
	}
	from := slices.IndexFunc(blocks, func(b block) bool { return b.stored == nil })
	if from < 0 {
		return blocks, nil
	}
	to := len(blocks)
	for blocks[to-1].stored != nil {
		to--
	}
	return blocks, l.fetch(ctx, r, x.offset(first+from), x.offset(first+to), func(body []byte) error {
		return l.takeBlocks(r, x, first+from, blocks[from:to], body)
	})
}

// all returns every block of a run, the index last.
func (l loader) all(ctx context.Context, r *run) ([]block, error) {
	x, err := l.index(ctx, r)
	if err != nil {
		return nil, err
	}
	blocks, err := l.blocks(ctx, r, x, 0, x.blocks())
	return append(blocks, x.block), err
}

// nearby returns a block from memory or the local cache, or else the zero block.
func (l loader) nearby(id BlockID, parse func([]byte) (block, error)) (b block) {
	if found := l.memory.find(id); found != nil {
		b = found.block
	} else if stored := l.local.Block(id); stored != nil {
		b, _ = parse(stored)
	}
	if b.stored != nil && l.keep {
		l.memory.add(id, b, l.hold)
	}
	return b
}

func (l loader) fetch(ctx context.Context, r *run, start, end uint32, accept func(body []byte) error) error {
	part := bucket.Range{Offset: int64(start), Length: int64(end - start)}
	if l.peer != nil {
		if body := l.peer(ctx, r, part); int64(len(body)) == part.Length && accept(body) == nil {
			return nil
		}
	}
	err := l.gateway.get(ctx, Key(l.shard, r.Object), part, accept)
	if wire.Is(err, wire.Corrupt) {
		return l.mend(ctx, r, start, end, accept)
	}
	return err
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
		l.take(r.blockID(start), b)
	}
	return failure
}

// take caches a block that is new to this node.
func (l loader) take(id BlockID, b block) {
	l.local.PutBlock(id, b.stored)
	if l.keep {
		l.memory.add(id, b, l.hold)
	}
}

// loadLocks makes those who want the same block take turns, so that only the first asks the bucket.
type loadLocks struct {
	mu   sync.Mutex
	held map[loadID]chan struct{} // each is closed on unlocking
}

// loadID keeps a client from waiting for a chore that wants the same block.
type loadID struct {
	block BlockID
	chore bool
}

func (l *loadLocks) lock(ctx context.Context, block BlockID) (unlock func(), err error) {
	id := loadID{block, isChore(ctx)}
	for {
		l.mu.Lock()
		released, taken := l.held[id]
		if !taken {
			released = make(chan struct{})
			l.held[id] = released
		}
		l.mu.Unlock()
		if !taken {
			return func() {
				l.mu.Lock()
				defer l.mu.Unlock()
				delete(l.held, id)
				close(released)
			}, nil
		}
		select {
		case <-released:
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		}
	}
}
