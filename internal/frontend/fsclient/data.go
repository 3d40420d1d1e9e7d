package fsclient

import (
	"context"
	"runtime"
	"slices"
	"sync/atomic"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/frontend/diskcache"
	"github.com/shoal-fs/shoal/internal/proto/cache"
	"github.com/shoal-fs/shoal/internal/proto/chunk"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

const (
	// windowSize is the aligned part of a chunk that is evicted as one, and the most that one request fetches.
	// A read touches at most two.
	windowSize = fsop.MaxIO
	// smallFile is the size up to which any read fetches the whole file.
	smallFile = 128 << 10
	// fetchTimeout ends a fetch that its readers may have left. Those who are still there turn to the owner.
	fetchTimeout = 30 * time.Second

	fineGrain, coarseGrain = diskcache.BlockSize, 64 << 10
	sparseExtents          = 16

	extentOverhead = 192
)

// dataCache holds parts of chunks. A chunk's name never changes its bytes, so nothing here is ever revoked.
type dataCache struct {
	windows   table[window]
	disk      *diskcache.Cache // nil if there is none
	inflow    cache.Inflow
	streamers streamers
	habits    habits
	// flushed has the first windows' ids of some chunks for which readFresh has failed.
	flushed [256]atomic.Uint64
}

type window struct {
	name    chunk.Name
	extents []*extent // in order, without overlap
}

// extent is a run of bytes that one request fetches. Offsets are in the chunk.
type extent struct {
	from, to int
	done     chan struct{} // closed once data or err is set
	data     []byte
	err      error
	fromDisk atomic.Bool
	// These are for one that isCounted. buffer has data, unless the disk cache may still use that.
	holds  atomic.Int32
	buffer wire.Lent
}

// span is the part of a read that lies in one window. What its extents leave out is zeros.
type span struct {
	from, to int
	extents  []*extent
	missed   bool // a fetch had to be started
}

func windowEnd(offset uint64) uint64 { return (offset/windowSize + 1) * windowSize }

func windowID(name chunk.Name, offset int) uint64 {
	return mix(mix(mix(uint64(name.Ino), name.Index), uint64(name.Version)), uint64(offset/windowSize))
}

// holds guards against ids that collide.
func (w *window) holds(name chunk.Name, offset int) bool {
	return w.name == name && len(w.extents) > 0 && w.extents[0].from/windowSize == offset/windowSize
}

// covering returns the extents that have all of a range, or nil.
func (w *window) covering(from, to int) []*extent {
	first, _ := slices.BinarySearchFunc(w.extents, from, func(e *extent, from int) int { return e.to - 1 - from })
	for i := first; i < len(w.extents) && w.extents[i].from <= from; i++ {
		if from = w.extents[i].to; from >= to {
			return w.extents[first : i+1]
		}
	}
	return nil
}

// grain is what a fetch is rounded out to. Scattered tiles get little more than they need, until so many have fallen in
// one window that their neighbours will probably be read too. Those from the disk do not count, since it would have
// the neighbours if an earlier task had read them.
func (w *window) grain() int {
	fetched := 0
	for _, e := range w.extents {
		if !e.fromDisk.Load() {
			fetched++
		}
	}
	if fetched < sparseExtents {
		return fineGrain
	}
	return coarseGrain
}

// filled returns a copy with new extents in the gaps of a range.
func (w *window) filled(from, to int) (next window, added []*extent) {
	next = window{name: w.name, extents: make([]*extent, 0, len(w.extents)+1)}
	fillUpTo := func(end int) {
		if end = min(end, to); from < end {
			added = append(added, &extent{from: from, to: end, done: make(chan struct{})})
			added[len(added)-1].holds.Store(2) // for its fetch and the cache
			next.extents = append(next.extents, added[len(added)-1])
		}
	}
	for _, e := range w.extents {
		fillUpTo(e.from)
		next.extents = append(next.extents, e)
		from = max(from, e.to)
	}
	fillUpTo(to)
	return next, added
}

func (w *window) entry() *entry[window] {
	size := 0
	for _, e := range w.extents {
		size += e.to - e.from + extentOverhead
	}
	return &entry[window]{extra: uint32(size), value: *w}
}

func (c *Client) nameOf(ino ident.Ino, ref fsop.ChunkRef) chunk.Name {
	return chunk.Name{Cache: c.router.Table().CacheID, Ino: ino, Index: ref.Index, Version: ref.Version}
}

// purpose says why a range is wanted.
type purpose int

const (
	forTile    purpose = iota // or for any other read out of order
	forInOrder                // a read that follows all the bytes before it
	forPage                   // such a read of one page for a kernel, which asks for more if more is of use
	forAhead                  // nobody reads it yet
)

// want starts to fetch what the cache lacks of a range of a file. The range lies within one window. Unless it is
// only read ahead, its extents are added to held.
func (c *Client) want(ctx context.Context, inode *fsop.Inode, offset, end uint64, why purpose, held *Held) (span, error) {
	ref, err := c.chunkAt(ctx, inode, offset/chunk.Size)
	s := span{from: int(offset % chunk.Size)}
	s.to = min(s.from+int(end-offset), int(ref.Length))
	if err != nil || s.from >= s.to {
		return span{}, err
	}
	name := c.nameOf(inode.Ino, ref)
	id := windowID(name, s.from)
	if e := c.data.windows.get(id); e != nil && e.value.name == name {
		if s.extents = e.value.covering(s.from, s.to); s.extents != nil && (why == forAhead || held.add(s.extents)) {
			return s, nil
		}
	}

	var added []*extent
	c.data.windows.update(id, func(old *entry[window]) *entry[window] {
		w := window{name: name}
		if old != nil && old.value.holds(name, s.from) {
			w = old.value
		}
		grain := max(w.grain(), c.leastGrain())
		if end <= coarseGrain && inode.Size > farFile { // Many programs want only a large file's header.
			grain = min(grain, coarseGrain)
		}
		from, to := s.from/grain*grain, min((s.to+grain-1)/grain*grain, int(ref.Length))
		if inode.Size <= smallFile {
			from, to = 0, int(ref.Length)
		} else if ref.Fresh && why == forInOrder && offset >= longestHeader {
			to = min(int(windowEnd(uint64(from))), int(ref.Length))
		}
		w, added = w.filled(from, to)
		s.extents = w.covering(s.from, s.to)
		if why != forAhead {
			held.add(s.extents) // They are in the table, or new.
		}
		if len(added) == 0 {
			return nil
		}
		return w.entry()
	})
	for _, e := range added {
		c.data.inflow.Begin(e.to - e.from)
		fresh := ref.Fresh && (why != forTile || e.to-e.from >= minFreshRead || e.to == int(ref.Length) && e.from%windowSize == 0)
		c.spawn(func() { c.fetch(name, ref, e, fresh) })
	}
	s.missed = len(added) > 0
	return s, nil
}

// fetch fills an extent from the disk cache, and what that lacks from a site cache or the nodes.
func (c *Client) fetch(name chunk.Name, ref fsop.ChunkRef, e *extent, fresh bool) {
	growStack()
	data, lacking := c.data.disk.Read(name, diskcache.Range{From: e.from, To: e.to})
	if e.fromDisk.Store(lacking.Len() == 0); lacking.Len() > 0 {
		rest := &extent{from: lacking.From, to: lacking.To}
		var lent *wire.Lent
		if e.isCounted() && c.data.disk == nil {
			lent = &e.buffer
		}
		rest.data, rest.err = c.via.Read(c.life, name, ref, rest.from, rest.to, lent, func(ctx context.Context) ([]byte, error) {
			c.fetchFromNodes(ctx, name, rest, fresh, lent)
			return rest.data, rest.err
		})
		switch e.err = rest.err; {
		case e.err != nil:
			c.log.Debug("a read from the nodes' caches failed", "error", e.err)
			c.data.forget(name, e)
		case data == nil:
			data = rest.data
		default:
			copy(data[rest.from-e.from:], rest.data)
		}
		if e.err == nil {
			c.data.disk.Keep(name, rest.from, rest.data)
		}
	}
	e.data = data
	c.data.inflow.End(e.to-e.from, len(data), c.clock.Now())
	close(e.done)
	e.release()
}

// growStack gives a new goroutine the stack that a call needs, while there are few frames to move. Growing it from deep
// inside the call took a tenth of a mount's time for a tile.
//
//go:noinline
func growStack() {
	var frame [10 << 10]byte
	runtime.KeepAlive(&frame)
}

// fetchFromNodes sets the data or the error of an extent that no reader waits for.
func (c *Client) fetchFromNodes(ctx context.Context, name chunk.Name, e *extent, fresh bool, lent *wire.Lent) {
	ctx, cancel := c.wire.WithIdleTimeout(ctx, fetchTimeout)
	defer cancel()
	size := e.to - e.from
	if fresh {
		e.data = c.readFresh(ctx, name, e, lent)
	}
	if e.data == nil {
		c.fetches.Add(1)
		e.err = c.router.Traced(ctx, func(ctx context.Context) (err error) {
			e.data, err = c.chunks.Borrow(ctx, name, e.from, size, lent)
			return err
		})
	}
	if e.err == nil && len(e.data) != size {
		e.err = wire.Errorf(wire.Corrupt, "got %d bytes of %v in place of %d", len(e.data), name, size)
	}
	c.fetchedBytes.Add(uint64(len(e.data)))
}

func (d *dataCache) forget(name chunk.Name, failed *extent) {
	d.windows.update(windowID(name, failed.from), func(old *entry[window]) *entry[window] {
		if old == nil || !slices.Contains(old.value.extents, failed) {
			return nil
		}
		w := old.value
		w.extents = slices.DeleteFunc(slices.Clone(w.extents), func(e *extent) bool { return e == failed })
		return w.entry()
	})
}

// view waits for the extent, and returns a range of the chunk that lies in it.
func (e *extent) view(ctx context.Context, from, to int) ([]byte, error) {
	if _, err := await(ctx, e.done); err != nil {
		return nil, err
	}
	if e.err != nil {
		return nil, e.err
	}
	return e.data[from-e.from : to-e.from], nil
}

// isComing reports whether any of the span has yet to arrive.
func (s *span) isComing() bool {
	return slices.ContainsFunc(s.extents, func(e *extent) bool {
		select {
		case <-e.done:
			return false
		default:
			return true
		}
	})
}

func (s *span) copyTo(ctx context.Context, buf []byte) error {
	at := s.from
	for _, e := range s.extents {
		data, err := e.view(ctx, at, min(e.to, s.to))
		if err != nil {
			return err
		}
		at += copy(buf[at-s.from:], data)
	}
	clear(buf[at-s.from:])
	return nil
}
