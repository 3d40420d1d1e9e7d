package shard

import (
	"sync/atomic"
	"time"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// foregroundFor is the least time for which one change makes a node count as in use.
const foregroundFor = time.Second

// foreground knows whether a node has lately taken a change that a program waited for.
type foreground struct{ until atomic.Int64 }

// note counts a change, and reports whether it is one in the background that has to give way.
func (f *foreground) note(c *fsop.Change, now clock.Instant) (contended bool) {
	until := clock.Instant(f.until.Load())
	if !c.Background && until < now.Add(foregroundFor) { // Most changes only read the word, which all cores share.
		f.until.Store(int64(now.Add(2 * foregroundFor)))
	}
	return c.Background && now < until
}
