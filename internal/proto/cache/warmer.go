package cache

import (
	"context"
	"errors"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"

	"github.com/shoal-fs/shoal/internal/base/bucket"
	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/retry"
	"github.com/shoal-fs/shoal/internal/proto/chunk"
)

const (
	// A node overwrites its list each saveEvery, and begins another after listPeriod.
	saveEvery  = 10 * time.Minute
	listPeriod = 6 * time.Hour
	// leavingSave bounds what a slow bucket adds to a drain.
	leavingSave = 3 * time.Second
	// demandHalfLife ranks last night ahead of the night before.
	demandHalfLife = 24 * time.Hour

	// shrunkFor is how long a zone must have had half of its nodes or fewer before the rest take up the hottest chunks.
	// By then a drain has ended, and a node that only restarted is back.
	shrunkFor = time.Minute
	lookEvery = time.Second
	// A load stands still until no shard has moved for movesSettle, but for no more than longestStandstill after it has begun.
	movesSettle, longestStandstill = 3 * time.Second, 45 * time.Second
	// Each node stands still for up to startsSpread longer, so that those of one growth do not all begin in the same second.
	startsSpread = 2 * time.Second

	listsAtOnce = 4
)

// warmer records what is hot in the bucket, and loads this node's part of what its zone has recorded. It does so when the
// node begins to cache, and again after its zone has shrunk.
type warmer struct {
	*Service
	lists hotLists
	start atomic.Pointer[time.Time] // of the period that the demand covers
	moved atomic.Pointer[time.Time] // when shards were last seen to move, or nil
}

func startWarmer(s *Service, lists hotLists) *warmer {
	w := &warmer{Service: s, lists: lists}
	w.start.Store(new(time.Now()))
	s.running.Go(w.keepSaving)
	s.running.Go(w.keepWarm)
	return w
}

func (w *warmer) keepSaving() {
	for clock.Sleep(w.ctx, saveEvery) == nil {
		ends := time.Since(*w.start.Load()) >= listPeriod
		if w.save(w.ctx, ends); ends {
			w.start.Store(new(time.Now()))
			_, _ = w.lists.current(w.ctx) // It is called only to delete old lists.
		}
	}
}

func (w *warmer) save(ctx context.Context, forget bool) {
	start := *w.start.Load()
	if hot := w.demand.ranked(hotDemand, forget); len(hot) > 0 {
		if err := w.lists.put(ctx, start, w.self.name, hot); err != nil && w.ctx.Err() == nil {
			w.log.Info("the list of hot chunks was not saved, so the next nodes may start colder", "error", err)
		}
	}
}

func (w *warmer) keepWarm() {
	var most int // of the nodes that the zone has had since the last load began
	var hadManyAt time.Time
	stopLoading, table := func() {}, w.placement().table
	for clock.Sleep(w.ctx, lookEvery) == nil {
		if now := w.placement().table; now != table {
			if now.MovedSince(table) {
				w.moved.Store(new(time.Now()))
			}
			table = now
		}
		nodes, caching := w.census()
		if 2*nodes > most {
			hadManyAt = time.Now()
		}
		switch {
		case !caching:
			stopLoading()
			most = 0
		case most == 0 || time.Since(hadManyAt) >= shrunkFor:
			stopLoading()
			stopLoading, most = w.startLoading(most > 0), nodes
		default:
			most = max(most, nodes)
		}
	}
}

// census counts the zone's caching nodes, and reports whether this is one of them.
func (w *warmer) census() (nodes int, caching bool) {
	for _, m := range w.placement().caching {
		if m.zone == w.self.zone {
			nodes, caching = nodes+1, caching || m.name == w.self.name
		}
	}
	return nodes, caching
}

func (w *warmer) startLoading(afterShrink bool) (stop func()) {
	ctx, stop := context.WithCancel(w.ctx)
	w.running.Go(func() { w.load(ctx, w.recall(ctx), afterShrink) })
	return stop
}

// holds counts the nodes that are still joining, so that the first to arrive does not load their parts.
func (w *warmer) holds(name chunk.Name) bool {
	holder := w.placements.current().all.nearest(placeHash(name), w.self.zone, anyMember)
	return holder != nil && holder.name == w.self.name
}

// recall returns this node's part of the zone's lists, the hottest first.
func (w *warmer) recall(ctx context.Context) []hotChunk {
	var lists []hotList
	insist(ctx, func() (err error) {
		lists, err = w.lists.current(ctx)
		return err
	})
	recalled, id := newDemand(w.local), w.placement().table.CacheID
	var reading errgroup.Group
	reading.SetLimit(listsAtOnce)
	for _, list := range lists {
		weight := math.Exp2(-float64(max(0, time.Since(list.start))) / float64(demandHalfLife))
		reading.Go(func() error {
			insist(ctx, func() error {
				return w.lists.read(ctx, list, id, func(c hotChunk) {
					if w.holds(c.name) {
						recalled.add(c.name, points(math.Ceil(weight*float64(c.demand))))
					}
				})
			})
			return nil
		})
	}
	_ = reading.Wait() // None fails.
	return recalled.ranked(0, true)
}

// insist repeats a request for lists until ctx ends, unless its list is gone or unusable.
func insist(ctx context.Context, request func() error) {
	for backoff := (retry.Backoff{First: time.Second, Longest: time.Minute}); ; {
		if err := request(); err == nil || errors.Is(err, bucket.ErrNotFound) || errors.Is(err, errNoHotList) || backoff.Wait(ctx) != nil {
			return
		}
	}
}

// load makes sure of as many of the chunks as the cache has room for, in order. After a shrink this node's link carries the
// work of those that have left, so the loading shares the pace of their pushes.
func (w *warmer) load(ctx context.Context, chunks []hotChunk, afterShrink bool) {
	began, room := time.Now(), w.local.room()
	var kept, loaded atomic.Int64 // bytes; a chunk that is on its way counts as a full one that is kept
	var loading sync.WaitGroup
	for _, c := range chunks {
		if kept.Load()+chunk.Size > room {
			if loading.Wait(); kept.Load()+chunk.Size > room {
				break
			}
		}
		if w.awaitCalm(ctx, began) != nil || afterShrink && w.inherit.receiving.Wait(ctx) != nil || w.unhurried.begin(ctx) != nil {
			break
		}
		kept.Add(chunk.Size)
		loading.Go(func() {
			defer w.unhurried.end()
			size, fetched := w.ensure(ctx, c.name)
			if kept.Add(int64(size - chunk.Size)); fetched {
				loaded.Add(int64(size))
			}
			if fetched && afterShrink {
				w.inherit.receiving.ReserveN(time.Now(), size)
			}
		})
	}
	if loading.Wait(); loaded.Load() > 0 {
		w.log.Info("loaded the chunks that were hot before", "bytes", loaded.Load(), "took", time.Since(began))
	}
}

// awaitCalm leaves a new node's processors and disk to the shards that are arriving, and to clients.
func (w *warmer) awaitCalm(ctx context.Context, began time.Time) error {
	later := time.Duration(xxh3.HashString(string(w.self.name)) % uint64(startsSpread))
	for moved := w.moved.Load(); moved != nil; moved = w.moved.Load() {
		left := later + min(movesSettle-time.Since(*moved), longestStandstill-time.Since(began))
		if left <= 0 {
			break
		}
		if err := clock.Sleep(ctx, left); err != nil {
			return err
		}
	}
	for w.GivesWay() {
		if err := clock.Sleep(ctx, lookEvery); err != nil {
			return err
		}
	}
	return nil
}

// ensure returns the size of a chunk that the cache now has, or zero. A chunk may well have been replaced since it was listed.
func (w *warmer) ensure(ctx context.Context, name chunk.Name) (size int, fetched bool) {
	if !w.holds(name) {
		return 0, false
	}
	if size, found := w.local.renew(name); found {
		return size, false
	}
	if w.fetching(fillRequest{Name: name}) || !w.claim(name) {
		return chunk.Size, false
	}
	defer w.takes.Delete(name)
	whole, err := w.copyFromBucket(ctx, name)
	if err != nil || w.local.keep(ctx, name, whole, protected) != nil {
		return 0, false
	}
	return len(whole.Data), true
}
