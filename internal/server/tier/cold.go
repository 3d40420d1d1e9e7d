package tier

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/shoal-fs/shoal/internal/base/wire"
)

// scanAheadBlocks is the least that a scan's Load reads past the key at which the scan stopped, in each level.
const scanAheadBlocks = 4

const loadsAtOnce = 256

// Cold is the error of a Get or a Scan that needs blocks that are not in memory.
type Cold struct {
	store *Store
	needs []need
}

// need is what one Get or Scan lacks.
type need struct {
	key string // of a Get
	// load brings in what is needed of one level.
	load func(ctx context.Context, l loader, runs level) error
}

// met reports whether a Get would now succeed. It needs no level below the first that has its key.
func (s *Store) met(n need) bool {
	_, err := s.getBase(n.key)
	return n.key != "" && err == nil
}

// Join returns a Cold whose Load also does the other's work, side by side. c may be nil.
func (c *Cold) Join(other *Cold) *Cold {
	if c == nil {
		return other
	}
	c.needs = append(c.needs, other.needs...)
	return c
}

// Together makes some reads, and joins their Colds. It stops at any other error.
func Together(count int, read func(i int) error) error {
	var missing *Cold
	for i := range count {
		err := read(i)
		if cold, isCold := errors.AsType[*Cold](err); isCold {
			missing = missing.Join(cold)
		} else if err != nil {
			return err
		}
	}
	if missing == nil {
		return nil
	}
	return missing
}

func (c *Cold) Error() string {
	return fmt.Sprintf("metadata of shard %d is not in memory", c.store.shard)
}

// Hold keeps what a reader has loaded in memory, whatever the pressure, until it has read all that it needs. Other
// readers may be waiting for its room, so it must be released before any wait but a Load. The zero value is empty.
type Hold struct {
	held    *hold
	fetched bool
}

// Release empties the hold, which can then be used again.
func (h *Hold) Release() {
	if h.held != nil {
		h.held.release()
		h.held = nil
	}
}

// Fetched reports whether any Load has had to ask the bucket.
func (h *Hold) Fetched() bool { return h.fetched }

// RetryWhileCold repeats read until it is no longer Cold. It is for a store that needs no lock.
func RetryWhileCold(ctx context.Context, read func() error) error {
	var hold Hold
	defer hold.Release()
	for {
		err := read()
		cold, isCold := errors.AsType[*Cold](err)
		if !isCold {
			return err
		}
		if err := cold.Load(ctx, &hold); err != nil {
			return err
		}
	}
}

// Load brings the missing blocks into memory, and into h. Call it without the shard's lock, then start over. It fails
// when ctx ends, and with wire.Corrupt if a run that the store still needs is damaged or gone. A later owner's clean-up
// looks just like that, so only a store that still owns its shard may tell.
func (c *Cold) Load(ctx context.Context, h *Hold) (err error) {
	s := c.store
	s.tier.coldLoads.Add(1)
	if h.held == nil {
		if h.held, err = s.tier.memory.newHold(ctx); err != nil {
			return err
		}
	}
	defer func() { h.fetched = h.fetched || h.held.fetched.Load() }()
	l := s.tier.newLoader(s.shard)
	l.keep, l.hold = true, h.held

	loaded := s.base.Load().manifest
	var levels errgroup.Group
	levels.SetLimit(loadsAtOnce)
	for _, runs := range loaded.Levels {
		for i := 0; i < len(c.needs) && len(runs) > 0; i++ {
			levels.Go(func() error { return c.needs[i].load(ctx, l, runs) })
		}
	}
	if err = levels.Wait(); wire.Is(err, wire.Stale) && s.base.Load().manifest != loaded {
		return nil
	}
	if err != nil && !slices.ContainsFunc(c.needs, func(n need) bool { return !s.met(n) }) {
		return nil
	}
	return neededRun(err)
}

// neededRun turns the absence of a run that is still in use into damage.
func neededRun(err error) error {
	if wire.Is(err, wire.Stale) {
		return damaged("a run of metadata is missing: %v", err)
	}
	return err
}

func (s *Store) coldKey(key string) *Cold {
	return &Cold{s, []need{{key, func(ctx context.Context, l loader, runs level) error {
		r := runs.covering(key)
		if r == nil {
			return nil
		}
		may, err := r.mayHold(hashKey(key), func(part indexPart) (block, error) { return l.part(ctx, r, part) })
		if !may {
			return err
		}
		x, err := l.index(ctx, r)
		if err != nil {
			return err
		}
		i := x.blockFor(key)
		_, err = l.blocks(ctx, r, x, i, i+1)
		return err
	}}}}
}

// coldScan holds all that a scan has read up to the key it reached, and as much again. So each try gets twice as far,
// however small the cache.
func (s *Store) coldScan(from, reached, to string) *Cold {
	return &Cold{s, []need{{"", func(ctx context.Context, l loader, runs level) error {
		ahead := scanAheadBlocks
		runs = runs.within(from, to)
		for i := 0; i < len(runs) && ahead > 0; i++ {
			x, err := l.index(ctx, &runs[i])
			if err != nil {
				return err
			}
			first := x.blockFor(from)
			end := first
			for ; end < x.blocks() && ahead > 0; end++ {
				switch last := x.lastKey(end); {
				case !before(last, to):
					ahead = 0
				case last <= reached:
					ahead++
				default:
					ahead--
				}
			}
			if _, err := l.blocks(ctx, &runs[i], x, first, end); err != nil {
				return err
			}
		}
		return nil
	}}}}
}
