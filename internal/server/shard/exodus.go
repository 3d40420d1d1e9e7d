package shard

import (
	"context"
	"sync"
	"time"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/proto/config"
	"github.com/shoal-fs/shoal/internal/server/flushpolicy"
)

const (
	// longestFlushAhead is well within the time after which the planner gives a handoff up.
	longestFlushAhead = 20 * time.Second
	// noticePoll is how often such a flush looks whether a drain has run short of time.
	noticePoll = 250 * time.Millisecond
)

// exodus is a shard's part in a drain of much of the cluster. The nodes that stay would have to fetch and store all
// that the others have not flushed, just as they take on all the clients. So each leaver flushes over its own link first.
type exodus struct{ *owner }

// underWay reports whether this node is departing, with a third of the nodes or more. A node that stays would send each byte
// twice, to the successor and to the bucket, so from there on its link has more to do than a leaver's.
func (o exodus) underWay() bool {
	cfg := o.host.config.Load()
	var departing, staying int
	for i := range cfg.Nodes {
		switch n := &cfg.Nodes[i]; {
		case n.Spot || n.State == config.Down:
		case n.Departing():
			departing++
		case n.Boot == o.host.Self:
			return false
		default:
			staying++
		}
	}
	return 2*departing >= staying
}

// flushAhead flushes the shard while it is still served. Once it has used a third of the time until a drain is due, it goes on
// only while the node is on course to end in time. The successor can do what is left, and can have it copied if the bucket is slow.
func (o exodus) flushAhead(ctx context.Context) {
	o.mu.Lock()
	dirty := o.commits.Summary().DirtyBytes
	suspended := o.commits.Suspended() // A flush could then record nothing, and changes may be waiting for this very handoff.
	o.mu.Unlock()
	if suspended || dirty < flushpolicy.WorthPut || !o.underWay() {
		return
	}
	var watching sync.WaitGroup
	defer watching.Wait()
	ctx, cancel := context.WithTimeout(ctx, longestFlushAhead)
	defer cancel()
	began, pace := time.Now(), o.host.pace
	pace.bytesAhead.Add(dirty)
	defer pace.bytesAhead.Add(-dirty)
	storedBefore := pace.bytesStored.Load()
	timeNeeded := func() time.Duration {
		toDoByDone := float64(pace.bytesAhead.Load()) / float64(max(1, pace.bytesStored.Load()-storedBefore))
		return time.Duration(min(2, toDoByDone) * float64(time.Since(began)))
	}
	watching.Go(func() {
		defer cancel()
		for !pace.tooLateFor(timeNeeded()) && clock.Sleep(ctx, noticePoll) == nil {
			continue
		}
	})
	if pace.flush(ctx, dirty, func() bool { return pace.tooLateFor(3 * pace.timeToFlush(float64(pace.bytesWaiting.Load()))) }) != nil {
		return
	}
	if err := o.withFlushLock(ctx, flusher.flushAll); ctx.Err() == nil {
		o.logFailure("flush ahead of its handoff", err)
	}
}
