package fsclient

import (
	"context"
	"syscall"
	"time"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

const (
	// firstMisses is how many look-ups in one version of a directory go to the owner before a page of its listing is
	// fetched, unless the directory is settled. Each further page takes missesGrowth times as many, until the client has fetched none for forgiveAfter.
	firstMisses  = 3
	missesGrowth = 4
	maxMisses    = 1024
	forgiveAfter = time.Minute

	// maxAhead is the most entries that are fetched unasked.
	maxAhead = 8 * fsop.MaxDirPage
	// inodesPerVisit is how many inodes in a listing cost about as much as one Stat.
	inodesPerVisit = 64
)

// probe counts the look-ups in a directory that the cache could not answer.
type probe struct {
	version ident.Pos
	misses  int
	needed  int
	listed  clock.Instant
}

func (c *Client) noteMiss(dir *fsop.Attr) {
	now := c.clock.Now()
	c.meta.probes.update(uint64(dir.Ino), func(old *entry[probe]) *entry[probe] {
		var p probe
		if old != nil {
			p = old.value
		}
		if p.version != dir.DataVersion {
			p.version, p.misses = dir.DataVersion, 0
		}
		if p.needed == 0 || now.Sub(p.listed) > forgiveAfter {
			if p.needed = firstMisses; dir.IsSettled(c.clock.Wall()) {
				p.needed = 1
			}
		}
		p.misses++
		return &entry[probe]{value: p}
	})
}

// noteOwnChange keeps this client's change to a directory from counting against listing it.
func (c *Client) noteOwnChange(dir ident.Ino, version ident.Pos) {
	c.scout.changed(dir)
	c.meta.probes.update(uint64(dir), func(old *entry[probe]) *entry[probe] {
		if old == nil {
			return nil
		}
		e := &entry[probe]{value: old.value}
		e.value.version = version
		return e
	})
}

// listAtNextMiss has a directory listed at the next look-up that the cache cannot answer.
func (c *Client) listAtNextMiss(dir ident.Ino) {
	c.meta.probes.put(uint64(dir), &entry[probe]{value: probe{misses: firstMisses, needed: firstMisses}})
}

// listAhead fetches the next page of a directory in which look-ups keep missing, and reports whether it did.
func (c *Client) listAhead(ctx context.Context, dir ident.Ino) bool {
	due := false
	c.meta.probes.update(uint64(dir), func(old *entry[probe]) *entry[probe] {
		if due = old != nil && old.value.misses >= old.value.needed; !due {
			return nil
		}
		needed := min(old.value.needed*missesGrowth, maxMisses)
		return &entry[probe]{value: probe{version: old.value.version, needed: needed, listed: c.clock.Now()}}
	})
	if !due {
		return false
	}
	var after fsop.Cookie
	if l, _ := c.cachedListing(dir); l != nil {
		if len(l.entries) >= maxAhead {
			return false
		}
		after = l.through
	}
	_, listed := c.guessPage(ctx, dir, after, settledInodes)
	return listed
}

// guessPatience is how long a call waits for what is fetched on a guess, beyond some round trips. That is enough for a cold folder
// while the bucket is sound. The guess may need parts of the bucket that the call does not.
const guessPatience = 500 * time.Millisecond

// awaitGuess fetches in the background, and reports whether that has succeeded in time. The call meets any error again by itself.
func (c *Client) awaitGuess(ctx context.Context, fetch func(context.Context) error) bool {
	outcome := make(chan error, 1)
	c.spawn(func() {
		ctx, cancel := context.WithTimeout(c.life, fetchTimeout)
		defer cancel()
		outcome <- fetch(ctx)
	})
	ctx, cancel := context.WithTimeout(ctx, guessPatience+4*c.distance.roundTrip())
	defer cancel()
	failure, err := await(ctx, outcome)
	return err == nil && failure == nil
}

// guessPage is list as a guess.
func (c *Client) guessPage(ctx context.Context, dir ident.Ino, after fsop.Cookie, inodes whichInodes) (_ Page, listed bool) {
	page, listed := c.cachedPage(dir, after)
	if listed {
		return page, true
	}
	fetched := new(Page)
	if !c.awaitGuess(ctx, func(ctx context.Context) (err error) {
		*fetched, err = c.list(ctx, dir, after, inodes)
		return err
	}) {
		return Page{}, false
	}
	return *fetched, true
}

// statAhead is told of each entry that a listing answered with. A Stat usually follows, so once enough of them would
// miss, it fetches all of the listing's inodes.
func (c *Client) statAhead(ctx context.Context, dir ident.Ino, l *listing, found fsop.Entry) {
	if found.Ino == 0 || found.Type == syscall.S_IFDIR || len(l.entries) > maxAhead {
		return
	}
	if packed, _ := c.cachedInode(found.Ino); packed != nil {
		return
	}
	far := c.distance.roundTrip() > 0
	if found.Ino.Shard() != dir.Shard() {
		if far {
			c.scout.missedInode(dir)
		}
		return
	}
	due := max(firstMisses, len(l.entries)/inodesPerVisit)
	if far {
		due = 1
	}
	visits := l.use.visits.Add(1)
	if visits == 1 {
		defer c.scout.missedInode(dir)
	}
	if visits != int64(due) {
		return
	}
	c.awaitGuess(ctx, func(ctx context.Context) error {
		for after := fsop.Cookie(0); l.covers(after + 1); {
			page, err := c.fetchPage(ctx, dir, after, likelyInodes)
			if err != nil || !page.More || len(page.Entries) == 0 {
				return err
			}
			after = fsop.CookieOf(page.Entries[len(page.Entries)-1].Name)
		}
		return nil
	})
}
