package node

import (
	"strings"
	"sync/atomic"
	"time"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/wire"
)

// unreadableFor is how long a node is unhealthy after an answer that a program sees as EIO.
const unreadableFor = time.Minute

// unreadable notes when the node last failed a call because stored data has no good copy, or the bucket refused it.
type unreadable struct {
	clock clock.Clock
	until atomic.Int64
}

// observing adds that to a wire.ServerOptions.Observe, which may be nil.
func (u *unreadable) observing(observe func(string) wire.Observer) func(string) wire.Observer {
	return func(method string) wire.Observer {
		var next wire.Observer
		if observe != nil {
			next = observe(method)
		}
		// A journal's bad copy is mended from another.
		if strings.HasPrefix(method, "journal.") {
			return next
		}
		return func(took time.Duration, code wire.Code) {
			if code == wire.Corrupt || code == wire.BucketDenied {
				u.until.Store(int64(u.clock.Now().Add(unreadableFor)))
			}
			if next != nil {
				next(took, code)
			}
		}
	}
}

func (u *unreadable) lately() bool { return u.clock.Now() < clock.Instant(u.until.Load()) }
