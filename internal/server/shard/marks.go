package shard

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/rule"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/proto/config"
	"github.com/shoal-fs/shoal/internal/server/cut"
	"github.com/shoal-fs/shoal/internal/server/namespace"
	"github.com/shoal-fs/shoal/internal/server/shard/commit"
)

// longestCutPause bounds a pause, whatever is asked for.
const longestCutPause = 400 * time.Millisecond

// RuleSettleMarks keeps a snapshot from changing after it has been read.
var RuleSettleMarks = rule.Declare("a snapshot can be read only once the changes before its marks are resolved and visible")

// marker is a node's part in taking a snapshot, as package cut describes it.
type marker struct {
	host *Host

	mu     sync.Mutex
	number ident.Epoch // It is that of the latest pause.
	paused pausedShards
}

// pausedShards has the function that resumes each.
type pausedShards map[*owner]func()

func (p pausedShards) resume() {
	for _, resume := range p {
		resume()
	}
}

func (h *Host) serveMarks() {
	m := &marker{host: h}
	cut.Pause.Handle(h.Server, m.pause)
	cut.Mark.Handle(h.Server, m.mark)
	handle(h, cut.Pin, func(r *cut.PinRequest) ident.Shard { return r.Shard },
		func(o *owner, ctx context.Context, r *cut.PinRequest) (*config.Checkpoint, error) {
			return snapshotter{o}.pin(ctx, r)
		})
}

func (m *marker) pausedFor(number ident.Epoch) pausedShards {
	m.mu.Lock()
	defer m.mu.Unlock()
	if number != m.number {
		return nil
	}
	return m.paused
}

func (m *marker) pause(_ context.Context, _ creds.Identity, req *cut.PauseRequest, _ []byte) (*cut.PauseReply, [][]byte, error) {
	defer m.pausedFor(req.Number).resume()
	reply, paused := &cut.PauseReply{}, pausedShards{}
	if cfg := m.host.config.Load(); cfg != nil {
		reply.Epoch = cfg.Epoch
	}
	until := time.Now().Add(min(req.For, longestCutPause))
	for _, o := range m.host.owners() {
		o.mu.Lock()
		able := !o.life.gone() && !o.commits.Suspended() && o.commits.MayReply()
		o.mu.Unlock()
		if !able {
			continue
		}
		end := cut.End{Shard: o.id, Epoch: o.epoch}
		if req.For > 0 {
			end.Last, paused[o] = o.commits.Pause()
			time.AfterFunc(time.Until(until), paused[o])
		}
		reply.Ends = append(reply.Ends, end)
	}
	if req.For > 0 {
		m.mu.Lock()
		defer m.mu.Unlock()
		m.number, m.paused = req.Number, paused
	}
	return reply, nil, nil
}

func (m *marker) mark(ctx context.Context, _ creds.Identity, req *cut.MarkRequest, _ []byte) (*wire.Empty, [][]byte, error) {
	paused := m.pausedFor(req.Number)
	var shards errgroup.Group
	for _, end := range req.Ends {
		shards.Go(func() error {
			o, err := m.host.owner(ctx, end.Shard)
			if err != nil {
				return err
			} else if o.epoch != end.Epoch {
				return notOwner(end.Shard, "")
			}
			record, err := o.commits.Submit(ctx, &commit.Proposal{
				Exempt: true, At: end.Last + 1,
				Build: func(t *namespace.Txn) error { return t.Mark(req.Number, req.Name) },
			})
			if resume := paused[o]; resume != nil {
				resume()
			}
			if err == nil {
				err = o.commits.Settle(ctx, record)
			}
			if err != nil || !RuleSettleMarks.Kept() {
				return err
			}
			return snapshotter{o}.settle(ctx)
		})
	}
	return &wire.Empty{}, nil, shards.Wait()
}

// snapshotter is an owner at work on snapshots.
type snapshotter struct{ *owner }

// settle waits until each change that the shard has made or promised is visible, or has been called off.
func (o snapshotter) settle(ctx context.Context) error {
	if err := o.awaitIntents(ctx); err != nil {
		return err
	}
	o.mu.Lock()
	pending := o.commits.Pending()
	o.mu.Unlock()
	return o.commits.AwaitVisible(ctx, pending)
}

// markSweep is an owner's progress in dropping marks.
type markSweep struct {
	running atomic.Bool
	// done describes the configuration and the marks that it last compared. The owner's mu guards it.
	done markSweepInput
	// resumed is set once it has looked for the chunks that an earlier owner left covered.
	resumed atomic.Bool
}

type markSweepInput struct {
	drops   uint64
	attempt ident.Epoch
}

// dropMarksIfDue starts to drop marks, if the configuration or a clone may be done with some. The caller holds o.mu.
func (o snapshotter) dropMarksIfDue() {
	snapshots, summary := &o.host.config.Load().Snapshots, o.commits.Summary()
	input := markSweepInput{snapshots.Drops, summary.Attempt}
	first, last := summary.CoveredFirst, summary.CoveredLast
	inherits := last != 0 && !o.markSweep.resumed.Load()
	if !inherits && (summary.LastMark == 0 || input == o.markSweep.done && summary.PrivateMarks == 0) {
		return
	}
	o.spawnUnlessRunning(&o.markSweep.running, "delete snapshots", func() error {
		covered := &coveredChunks{owner: o.owner, set: map[namespace.Address]bool{}}
		defer covered.finish()
		if covered.failed = o.markSweep.resumed.Swap(true) && last != 0; !covered.failed { // What has failed here is left to the next owner.
			defer covered.resume(first, last)
		}
		err := namespace.RemoveMarks(covered.update, func(m *namespace.Mark) bool {
			if m.IsPrivate() {
				return m.IsSpent(o.host.Clock.Wall())
			}
			return snapshots.IsDropped(m.Number)
		})
		if err == nil {
			o.mu.Lock()
			defer o.mu.Unlock()
			o.markSweep.done = input
		}
		return err
	})
}

// updateUnhurried logs a record once no checkpoint is due, or after a while. So a large deletion does not fill the overlay,
// which would hold clients up.
func (o snapshotter) updateUnhurried(build func(*namespace.Txn) error) error {
	const poll, longest = 20 * time.Millisecond, 5 * time.Second
	for waited := time.Duration(0); o.overlayTooLarge() && waited < longest && clock.Sleep(o.ctx, poll) == nil; {
		waited += poll
	}
	return o.commits.Update(o.ctx, build)
}
