package admin

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/proto/config"
	"github.com/shoal-fs/shoal/internal/server/control"
	"github.com/shoal-fs/shoal/internal/server/planner"
)

// flushTimeout is how long a flush runs between looks at the cluster, which find a node that has died meanwhile.
const flushTimeout = 2 * time.Second

// Progress is how far a flush or a stop has come.
type Progress struct {
	Step       string // in plain words
	DirtyBytes int64
	// Waiting says in plain words what holds it up, if anything does.
	Waiting string
}

// reporter returns a function that shows what is waited for, and the progress that it shows with it.
func reporter(progress func(Progress)) (*Progress, func(waiting string)) {
	now := new(Progress)
	return now, func(waiting string) {
		if now.Waiting = waiting; progress != nil {
			progress(*now)
		}
	}
}

// Flush returns when all that was acknowledged before the call is in the bucket. progress may be nil.
func (c *Cluster) Flush(ctx context.Context, progress func(Progress)) error {
	now, show := reporter(progress)
	now.Step = "flushing"
	// A shard is done once a node that served one segment of it both before and after its own flush has flushed.
	done := map[ident.Shard]bool{}
	var round *flushRound
	defer func() { round.abandon() }()
	return c.watch(ctx, show, func(s *sight) (bool, error) {
		served := planner.Served(s.Config, s.view())
		now.DirtyBytes = s.dirtyBytes()
		show(s.obstacle())
		if round != nil && !round.collect(s, served, done) {
			return false, nil
		}
		if round != nil && wire.Is(round.err, wire.BucketDenied) {
			return true, round.err
		}
		owners := map[ident.Boot]bool{}
		remaining := 0
		for i, shard := range s.Shards {
			if len(shard.Segments) > 0 && !done[ident.Shard(i)] {
				remaining++
				if served[i] {
					owners[shard.Segments[len(shard.Segments)-1].Owner] = true
				}
			}
		}
		round = c.startFlush(ctx, s, served, owners)
		return remaining == 0, nil
	})
}

// flushRound is one flush call to each of some owners.
type flushRound struct {
	before  *sight
	served  []bool
	owners  map[ident.Boot]bool
	abort   context.CancelFunc
	ended   chan struct{}
	err     error // set before ended is closed
	checked bool  // a sight has been taken since it ended
}

func (c *Cluster) startFlush(ctx context.Context, s *sight, served []bool, owners map[ident.Boot]bool) *flushRound {
	ctx, abort := context.WithCancel(ctx)
	round := &flushRound{before: s, served: served, owners: owners, abort: abort, ended: make(chan struct{})}
	calls, ctx := errgroup.WithContext(ctx)
	for boot := range owners {
		calls.Go(func() error {
			_, _, err := control.Flush.Call(ctx, c.Client, s.NodeByBoot(boot).Addr, &control.Identity{Boot: boot})
			return err
		})
	}
	go func() {
		round.err = calls.Wait()
		close(round.ended)
	}()
	return round
}

// collect marks the shards that the round has flushed, and reports whether the round is over.
func (r *flushRound) collect(s *sight, served []bool, done map[ident.Shard]bool) (over bool) {
	if !r.checked {
		select {
		case <-r.ended:
			r.checked = true
			return false
		case <-time.After(flushTimeout):
		}
		for boot := range r.owners {
			if n := s.NodeByBoot(boot); n == nil || n.State == config.Down {
				r.abandon()
			}
		}
		return false
	}
	r.abandon()
	for i, shard := range s.Shards {
		if r.err != nil || !r.served[i] || !served[i] {
			continue
		}
		before := r.before.Shards[i].Segments
		last := shard.Segments[len(shard.Segments)-1]
		if r.owners[last.Owner] && last.Epoch == before[len(before)-1].Epoch {
			done[ident.Shard(i)] = true
		}
	}
	return true
}

func (r *flushRound) abandon() {
	if r != nil {
		r.abort()
		<-r.ended
	}
}
