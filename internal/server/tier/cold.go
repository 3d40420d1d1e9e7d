package tier

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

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
	// shortened, if not nil, is as in Page.
	shortened func(reads int)
}

// need is what one Get or Scan lacks.
type need struct {
	key  string // of a Get
	read int    // of a Page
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
func Together(count int, read func(i int) error) error { return Page(count, read, nil) }

// Page is Together for a reader that can do with only the first reads. If all would take a large part of the memory while
// they wait for the bucket, Load calls shortened with how many it has kept, and the next try should make no more.
func Page(count int, read func(i int) error, shortened func(reads int)) error {
	var missing *Cold
	for i := range count {
		err := read(i)
		if cold, isCold := errors.AsType[*Cold](err); isCold {
			for n := range cold.needs {
				cold.needs[n].read = i
			}
			missing = missing.Join(cold)
		} else if err != nil {
			return err
		}
	}
	if missing == nil {
		return nil
	}
	missing.shortened = shortened
	return missing
}

func (c *Cold) Error() string {
	return fmt.Sprintf("metadata of shard %d is not in memory", c.store.shard)
}

// Hold keeps what a reader has loaded in memory, whatever the pressure, until it has read all that it needs. Other
// readers may be waiting for its room, so it must be released before any wait but a Load. The zero value is empty.
type Hold struct {
	held     *hold
	room     *room // nil until a load is wide
	reserved int64 // in the room
	fetched  bool
}

// Release empties the hold, which can then be used again.
func (h *Hold) Release() {
	if h.held != nil {
		h.held.release()
		h.held, h.fetched = nil, h.Fetched()
	}
	if h.room != nil {
		h.room.bytes.Release(h.reserved)
		h.room, h.reserved = nil, 0
	}
}

// Fetched reports whether any Load has had to ask the bucket.
func (h *Hold) Fetched() bool { return h.fetched || h.held != nil && h.held.fetched.Load() }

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
func (c *Cold) Load(ctx context.Context, h *Hold) error {
	s := c.store
	s.tier.coldLoads.Add(1)
	loaded := s.base.Load().manifest
	err := c.loadInRoom(ctx, h, loaded)
	if wire.Is(err, wire.Stale) && s.base.Load().manifest != loaded {
		return nil
	}
	if err != nil && !slices.ContainsFunc(c.needs, func(n need) bool { return !s.met(n) }) {
		return nil
	}
	return neededRun(err)
}

// loadInRoom moves a wide load's hold to the room for what is nearby, and on to one for fetching if that will not do. A hold
// never moves back, so it is emptied twice at most.
func (c *Cold) loadInRoom(ctx context.Context, h *Hold, m *manifest) error {
	rooms := &c.store.tier.rooms
	var totals []int64
	if h.room == nil && len(c.needs) > narrowNeeds {
		found := &survey{blocks: map[BlockID]surveyed{}}
		if err := c.load(ctx, h, m, found); err != nil && ctx.Err() != nil { // The load itself meets any other error again.
			return err
		}
		if totals = found.totals(len(c.needs)); totals[len(totals)-1] > narrowBytes {
			if err := h.moveTo(ctx, rooms.nearby, totals[len(totals)-1]); err != nil {
				return err
			}
		}
	}
	if err := c.load(ctx, h, m, nil); !errors.Is(err, errNotNearby) {
		return err
	}
	room, bytes := rooms.fetching[priorityOf(ctx)], h.reserved
	if fitting, _ := slices.BinarySearch(totals, room.size/loadsPerRoom); c.shortened != nil && fitting < len(totals) {
		c.needs, bytes = c.needs[:fitting+1], totals[fitting]
		c.shortened(c.needs[fitting].read + 1)
	}
	if err := h.moveTo(ctx, room, bytes); err != nil {
		return err
	}
	return c.load(ctx, h, m, nil)
}

// load meets all needs side by side. With a survey it only fills that in, which takes the runs' indexes and holds nothing.
func (c *Cold) load(ctx context.Context, h *Hold, m *manifest, found *survey) (err error) {
	t := c.store.tier
	if h.held == nil {
		if h.held, err = t.memory.newHold(ctx); err != nil {
			return err
		}
	}
	l := t.newLoader(c.store.shard)
	l.keep, l.begins, l.hold, l.pins, l.room = true, onTrial, h.held, found == nil, h.room
	if priorityOf(ctx) == scanning {
		l.begins = scanned
	}
	var lacking atomic.Bool
	var levels errgroup.Group
	levels.SetLimit(loadsAtOnce)
	for _, runs := range m.Levels {
		for i := 0; i < len(c.needs) && len(runs) > 0 && !lacking.Load(); i++ {
			levels.Go(func() error {
				l := l
				if found != nil {
					l.note = func(id BlockID, bytes int) { found.note(i, id, bytes) }
				}
				err := c.needs[i].load(ctx, l, runs)
				if errors.Is(err, errNotNearby) {
					lacking.Store(true)
				}
				return err
			})
		}
	}
	if err = levels.Wait(); lacking.Load() {
		return errNotNearby
	}
	return err
}

// neededRun turns the absence of a run that is still in use into damage.
func neededRun(err error) error {
	if wire.Is(err, wire.Stale) {
		return damaged("a run of metadata is missing: %v", err)
	}
	return err
}

func (s *Store) coldKey(key string) *Cold {
	return &Cold{store: s, needs: []need{{key: key, load: func(ctx context.Context, l loader, runs level) error {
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
	return &Cold{store: s, needs: []need{{load: func(ctx context.Context, l loader, runs level) error {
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
