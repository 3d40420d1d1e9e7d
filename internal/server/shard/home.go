package shard

import (
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/config"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

const (
	// A directory's shard keeps up to keptAtOnce files that may grow large, and then one every keptEvery. That is
	// about 35 MB/s of frames.
	keptAtOnce = 8
	keptEvery  = 500 * time.Millisecond

	// An owner is slow if its commits take half as long again as the usual ones, and leastSlowness more.
	leastSlowness = 250 * time.Microsecond
	// homeDraws finds a shard even if only a few of many nodes are heard from.
	homeDraws = 128

	longQueue  = 500 * time.Millisecond
	queueDraws = 8

	// watchedDirs is prime, because inode numbers have structure.
	watchedDirs = 4093
)

// homeFor picks the shard of a new inode. Directories spread. Files stay with their directory, where their names
// change in one commit, unless it is getting more that may grow large than one shard should take. An inode never
// moves, and a burst creates its files before it writes them, so this cannot wait to see the data.
func (o *owner) homeFor(c *fsop.Change, writer ident.Zone) ident.Shard {
	if c.Create == nil || c.CreatesWhole() {
		return o.id
	}
	h, kind := o.host, c.Create.Mode&syscall.S_IFMT
	if beside := c.Create.Beside; beside != 0 && kind == syscall.S_IFDIR && int(beside.Shard()) < len(h.config.Load().Shards) {
		return beside.Shard()
	}
	home := o.id
	if kind == syscall.S_IFDIR || kind == syscall.S_IFREG && !c.Create.Small && h.createLimiter.crowded(c, h.Clock.Now()) {
		home = ident.Shard(h.Random.IntN(len(h.config.Load().Shards)))
	}
	if kind == syscall.S_IFREG && c.Create.Frame {
		if h.Journal.ZoneRoundTrip() >= farZones {
			home = nearHome(home, h.config.Load(), writer, h.Random)
		}
		home = quickHome(home, h.config.Load(), h.Journal.CommitTimes(), h.Random)
	}
	if kind == syscall.S_IFREG && !c.Create.Small {
		return unqueuedHome(home, len(h.config.Load().Shards), h.Journal.QueueAt, h.Random)
	}
	return home
}

// unqueuedHome returns home, unless writes queue long there and much less at a shard that it draws. Writers stay longest
// where they are served slowest, so any choice that is blind to the queues gathers them all at one node.
func unqueuedHome(home ident.Shard, shards int, queueAt func(ident.Shard) time.Duration, random *rand.Rand) ident.Shard {
	shortest := queueAt(home)
	for draws := 0; draws < queueDraws && shortest >= longQueue; draws++ {
		other := ident.Shard(random.IntN(shards))
		if queue := queueAt(other); queue < shortest/2 {
			home, shortest = other, queue
		}
	}
	return home
}

// quickHome returns home, unless its owner commits much more slowly than most. It then draws a shard of one that is as
// quick as most. A frame waits for thousands of commits, and being apart from its directory adds only a few.
func quickHome(home ident.Shard, cfg *config.Config, times map[ident.Boot]time.Duration, random *rand.Rand) ident.Shard {
	timeOf := func(shard ident.Shard) time.Duration {
		if s := &cfg.Shards[shard]; len(s.Segments) > 0 {
			return times[s.Newest().Owner]
		}
		return 0
	}
	if timeOf(home) == 0 {
		return home
	}
	usual := slices.Sorted(maps.Values(times))[len(times)/2]
	if timeOf(home) < usual+usual/2+leastSlowness {
		return home
	}
	for range homeDraws {
		if other := ident.Shard(random.IntN(len(cfg.Shards))); timeOf(other) > 0 && timeOf(other) <= usual+usual/4 {
			return other
		}
	}
	return home
}

// createLimiter meters the files that may grow large, in the directories of one node. A directory that loses its place to
// another starts afresh.
type createLimiter struct {
	mu   sync.Mutex
	dirs [watchedDirs]struct {
		ino         ident.Ino
		maker       ident.Client  // of the last
		sharedUntil clock.Instant // an allowance after the maker last changed
		calmAt      clock.Instant // when its recent files will have been paid for, at keptEvery each
	}
}

// crowded counts a new file, and reports whether it is over its directory's allowance. Those that are count too, so a
// lasting burst leaves its directory's shard no more than any other. One client that writes one file after another is no
// burst: it would gain nothing from more shards.
func (b *createLimiter) crowded(c *fsop.Change, now clock.Instant) bool {
	const allowance = keptAtOnce * keptEvery
	b.mu.Lock()
	defer b.mu.Unlock()
	dir := c.Create.Dir
	d := &b.dirs[dir%watchedDirs]
	if d.ino != dir {
		d.ino, d.calmAt, d.maker, d.sharedUntil = dir, now, c.Ticket.Client, 0
	}
	if d.maker != c.Ticket.Client {
		d.maker, d.sharedUntil = c.Ticket.Client, now.Add(allowance)
	}
	if c.Create.InTurn && now >= d.sharedUntil {
		return false
	}
	d.calmAt = min(max(d.calmAt, now).Add(keptEvery), now.Add(2*allowance))
	return d.calmAt.Sub(now) > allowance
}
