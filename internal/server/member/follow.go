package member

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/level"
	"github.com/shoal-fs/shoal/internal/proto/config"
	"github.com/shoal-fs/shoal/internal/server/planner"
)

const (
	// pushCacheTimeout bounds how long a drain waits for the sake of a warm cache.
	pushCacheTimeout = 10 * time.Second
	// linger keeps a finished node answering, so that peers and operators learn of the epoch that finished it.
	linger = time.Second
)

// follower acts on configurations, and reports the result. Only followLoop uses it.
type follower struct {
	*Member
	epoch   ident.Epoch   // the last that Work was given
	cacheID ident.CacheID // of the first
	refused ident.Epoch   // the last that Refuse was given
	serial  uint64

	pushing   *task
	unhurried bool // pushing is part of a config.Shrink
	rejoining *task
	stop      *stopAttempt
}

// task is a step that runs beside followLoop.
type task struct {
	cancel context.CancelFunc
	done   chan struct{}
	err    error // set before done is closed
}

func (m *Member) start(step func(context.Context) error) *task {
	ctx, cancel := context.WithCancel(m.ctx)
	t := &task{cancel: cancel, done: make(chan struct{})}
	m.loops.Go(func() {
		defer close(t.done)
		defer cancel()
		t.err = step(ctx)
	})
	return t
}

// ended takes a nil task, as do the other methods.
func (t *task) ended() bool {
	if t == nil {
		return false
	}
	select {
	case <-t.done:
		return true
	default:
		return false
	}
}

func (t *task) succeeded() bool { return t.ended() && t.err == nil }
func (t *task) failed() bool    { return t.ended() && t.err != nil }

func (t *task) abandon() {
	if t != nil {
		t.cancel()
		<-t.done
	}
}

// stopAttempt is this node's part in one attempt at a clean stop.
type stopAttempt struct {
	epoch          ident.Epoch
	quiesce, flush *task
	final          []planner.Final // set before flush ends
}

func (m *Member) followLoop() {
	f := follower{Member: m}
	ticker := m.o.Clock.Grid().NewTicker(tick)
	defer ticker.Stop()
	var waiter chan struct{}
	for {
		stored, replaced := m.current()
		if over, outcome := f.follow(stored.Config); over {
			_ = clock.Sleep(m.ctx, linger) // an early Close has set its own outcome
			m.finish(outcome)
			return
		}
		f.publishReport()
		if waiter != nil {
			close(waiter)
			waiter = nil
		}
		select {
		case <-replaced:
		case <-ticker.C:
			ticker.Next()
		case waiter = <-m.refresh:
		case <-m.ctx.Done():
			return
		}
	}
}

// awaitFreshReport waits, but not for long, until the report is younger than the call.
func (m *Member) awaitFreshReport(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, tick/2)
	defer cancel()
	fresh := make(chan struct{})
	select {
	case m.refresh <- fresh:
	case <-ctx.Done():
	}
	select {
	case <-fresh:
	case <-ctx.Done():
	}
}

// follow does what the configuration asks of this node, or says that the node's part is over.
func (f *follower) follow(c *config.Config) (over bool, outcome error) {
	self := c.NodeByBoot(f.o.Boot)
	if f.epoch == 0 {
		if self == nil {
			if f.o.Refuse != nil && c.Epoch > f.refused {
				f.refused = c.Epoch
				f.o.Refuse(c)
			}
			return false, nil
		}
		f.cacheID = c.CacheID
	}
	switch successor := cmp.Or(c.NodeByVolume(f.o.Volume), c.NodeByName(f.o.Name)); {
	case slices.Contains(c.Lost, f.o.Volume):
		return true, fmt.Errorf("this node's journal volume %v was declared lost: start it again with an empty journal folder", f.o.Volume)
	case c.Run == config.Stopped || c.CacheID != f.cacheID:
		f.o.Log.Info("the cluster has stopped cleanly")
		return true, nil
	case successor != nil && successor != self, self != nil && self.Former != "":
		return true, fmt.Errorf("another process has taken the place of node %s while this one did not answer", f.o.Name)
	case self == nil && f.rejoining == nil && slices.Contains(c.Left, f.o.Name), // The end of a bar lists a name there too.
		self == nil && f.o.Passing && f.pushing != nil: // It was last seen leaving, and no list keeps its name.
		f.o.Log.Info("drained: the configuration no longer names this node's volume")
		return true, nil
	case self == nil:
		return f.rejoin()
	}
	if f.rejoining = nil; c.Epoch > f.epoch {
		f.epoch = c.Epoch
		f.o.Work.Configure(c)
	}
	f.followDrain(c, self)
	f.followStop(c)
	if self.Restarting && f.pushing.ended() && !c.InOpenSegment(f.o.Volume) {
		return true, ErrRestart
	}
	return false, nil
}

// rejoin brings back a node that was down for so long that it was forgotten.
func (f *follower) rejoin() (over bool, outcome error) {
	if f.rejoining.failed() {
		return true, f.rejoining.err
	}
	if f.rejoining == nil || f.rejoining.ended() {
		f.rejoining = f.start(f.Join)
	}
	return false, nil
}

// followDrain pushes the cache of a node that is leaving. It starts over if a shrink has to hurry, since it then lends nothing.
func (f *follower) followDrain(c *config.Config, self *config.Node) {
	unhurried, timeout := c.Shrink.Stage != config.NoShrink && self.Departing() && f.quitting.Load() == 0, pushCacheTimeout
	if !self.Leaving || f.unhurried && !unhurried {
		f.pushing.abandon()
		f.pushing = nil
	}
	if !self.Leaving || f.pushing != nil {
		return
	}
	if f.unhurried = unhurried; unhurried {
		timeout = planner.LongestPreparation
	}
	f.pushing = f.start(func(ctx context.Context) error {
		ctx, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		f.o.Work.PushCache(ctx, unhurried)
		return nil
	})
}

// followStop resumes only on the word of the configuration, which rules out that the attempt can still succeed.
func (f *follower) followStop(c *config.Config) {
	stopping := c.Run == config.Quiescing || c.Run == config.Flushing
	if f.stop != nil && (!stopping || f.stop.epoch != c.StopAttempt) {
		f.stop.quiesce.abandon()
		f.stop.flush.abandon()
		f.o.Work.Resume()
		f.stop = nil
	}
	if !stopping {
		return
	}
	if f.stop == nil {
		f.stop = &stopAttempt{epoch: c.StopAttempt, quiesce: f.startStopStep(f.o.Work.Quiesce)}
	}
	if attempt := f.stop; c.Run == config.Flushing && attempt.flush == nil && attempt.quiesce.succeeded() {
		attempt.flush = f.startStopStep(func(ctx context.Context) error {
			checkpoints, err := f.o.Work.Stop(ctx)
			for shard, checkpoint := range checkpoints {
				attempt.final = append(attempt.final, planner.Final{Shard: shard, Checkpoint: checkpoint})
			}
			return err
		})
	}
}

func (f *follower) startStopStep(step func(context.Context) error) *task {
	return f.start(func(ctx context.Context) error {
		err := step(ctx)
		if err != nil && ctx.Err() == nil {
			f.o.Log.Warn("a step of the clean stop failed, so the stop starts over", "error", err)
		}
		return err
	})
}

func (f *follower) publishReport() {
	report := f.o.Work.Report()
	f.serial++
	report.Boot, report.Serial, report.Epoch, report.CachePushed = f.o.Boot, f.serial, f.epoch, f.pushing.ended()
	report.Quitting, report.Knows = f.quitting.Load() > 0, level.Current
	if attempt := f.stop; attempt != nil {
		if attempt.quiesce.succeeded() {
			report.Quiesced = attempt.epoch
		}
		if attempt.flush.succeeded() {
			report.Flushed, report.Final = attempt.epoch, attempt.final
		}
		if attempt.quiesce.failed() || attempt.flush.failed() {
			report.GaveUp = attempt.epoch
		}
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.bucket.describe(&report, f.o.Clock.Now())
	f.report, f.reportedAt = report, f.o.Clock.Now()
}
