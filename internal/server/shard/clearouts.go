package shard

import (
	"context"
	"sync"
	"syscall"
	"time"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/server/shard/commit"
)

const (
	// A clear-out is at least leastCleared unlinks by one client in one folder, with no pause of clearOutPause.
	leastCleared  = 3
	clearOutPause = 50 * time.Millisecond
	// The leases of so many files are recalled ahead for each that has gone, up to a limit.
	aheadPerUnlink, mostAhead = 8, 256
)

// clearOuts notices the folders that are being emptied. If another worker has made or seen the files, each unlink there would wait for a
// revocation of its own. So the leases on the next files and names are recalled together. A wrong guess costs their holders a look-up each.
type clearOuts struct {
	mu      sync.Mutex
	folders [7]struct {
		dir      ident.Ino
		client   ident.Client
		unlinks  int
		lastSeen clock.Instant
	}
}

// count returns how many unlinks in a row the change has come to.
func (c *clearOuts) count(change *fsop.Change, now clock.Instant) int {
	c.mu.Lock()
	defer c.mu.Unlock()
	dir := change.Remove.Dir
	f := &c.folders[uint64(dir)%uint64(len(c.folders))]
	if f.dir != dir || f.client != change.Ticket.Client || now.Sub(f.lastSeen) > clearOutPause {
		f.dir, f.client, f.unlinks = dir, change.Ticket.Client, 0
	}
	f.unlinks, f.lastSeen = f.unlinks+1, now
	return f.unlinks
}

// note takes in a change that has just been logged, and whether it revokes a lease.
func (c *clearOuts) note(o *owner, change *fsop.Change, revokes bool) {
	if change.Remove == nil || change.Remove.IsDir && !change.Remove.InTree {
		return
	}
	unlinks := c.count(change, o.host.Clock.Now())
	if change.Remove.InTree { // Its folders may each be too small to show it.
		unlinks = mostAhead / aheadPerUnlink
	}
	if !revokes || unlinks < leastCleared {
		return
	}
	client, dir, after := change.Ticket.Client, change.Remove.Dir, fsop.CookieOf(change.Remove.Name)
	o.spawnPrefetch(func(ctx context.Context) error {
		return o.commits.View(ctx, func(v commit.View) error {
			next, err := v.List(dir, after, min(unlinks*aheadPerUnlink, mostAhead))
			if err != nil {
				return err
			}
			var keys []fsop.Key
			for _, entry := range next.Entries {
				if keys = append(keys, fsop.NameKey(dir, entry.Name)); entry.Type != syscall.S_IFDIR && entry.Ino.Shard() == o.id {
					keys = append(keys, fsop.AttrKey(entry.Ino))
				}
			}
			o.leases.RecallAhead(client, keys)
			return nil
		})
	})
}
