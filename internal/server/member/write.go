package member

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/proto/config"
	"github.com/shoal-fs/shoal/internal/server/control"
	"github.com/shoal-fs/shoal/internal/server/planner"
	"github.com/shoal-fs/shoal/internal/server/watermark"
)

const proposalsQueued = 1024

// proposal is a request that waits for the next epoch.
type proposal struct {
	request *planner.Request
	// abandoned is closed once its maker has left, and may have asked for the opposite.
	abandoned <-chan struct{}
	verdict   chan error // has room for one
}

// writeLoop makes every epoch that this node writes, so that it never races with itself.
func (m *Member) writeLoop() {
	for {
		select {
		case first := <-m.proposals:
			m.grant(m.batchWith(first))
		case <-m.planNow:
			if len(m.proposals) > 0 { // they go first, since one may call off what would be planned
				m.grant(m.batchWith(<-m.proposals))
			}
			m.plan()
		case <-m.ctx.Done():
			return
		}
	}
}

// batchWith takes the proposals that wait behind the first. Only writeLoop calls it.
func (m *Member) batchWith(first *proposal) []*proposal {
	batch := []*proposal{first}
	for len(m.proposals) > 0 && len(batch) < proposalsQueued {
		batch = append(batch, <-m.proposals)
	}
	return batch
}

func (m *Member) plan() {
	base, view, planning := m.view()
	if !planning {
		return
	}
	view.Sparing = m.epochPacer.sparing(m.o.Clock.Now(), m.o.Store.ThrottledPuts())
	if next := planner.Plan(base.Config, view); next != nil {
		defer m.awaitBucket()()
		next.DeclareSuccessorsOfHandoffs()
		if err := m.commit(base, next); err == nil && !view.Sparing {
			m.epochPacer.tidiedAt = m.o.Clock.Now()
		} else if err != nil && !errors.Is(err, config.ErrSuperseded) && m.ctx.Err() == nil {
			m.o.Log.Warn("the planned epoch was not stored", "epoch", next.Epoch, "error", err)
		}
	}
}

// grant puts a batch of requests into one epoch.
func (m *Member) grant(batch []*proposal) {
	defer m.awaitBucket()()
	base, _ := m.current()
	draft := base.Draft()
	refusals, changed := make([]error, len(batch)), false
	for i, p := range batch {
		select {
		case <-p.abandoned:
			refusals[i] = planner.ErrOutdated
			continue
		default:
		}
		var did bool
		did, refusals[i] = p.request.Apply(draft)
		changed = changed || did
	}
	// Each verdict holds only if base was current. A commit proves that, and so does reading it back.
	var failure error
	if changed {
		failure = m.commit(base, draft)
	} else if failure = m.read(); failure == nil && m.Config().Epoch != base.Epoch {
		failure = config.ErrSuperseded
	}
	for i, p := range batch {
		switch {
		case errors.Is(failure, config.ErrSuperseded):
			p.verdict <- failure
		case failure != nil:
			p.verdict <- wire.Errorf(wire.Busy, "node %s cannot change the configuration: %v", m.o.Name, failure)
		case errors.Is(refusals[i], planner.ErrOutdated):
			p.verdict <- wire.Errorf(wire.Stale, "%v", refusals[i])
		case refusals[i] != nil:
			p.verdict <- wire.Errorf(wire.Failed, "%v", refusals[i])
		default:
			p.verdict <- nil
		}
	}
}

// commit stores an epoch, and tells every node that it names or has just let go.
func (m *Member) commit(base config.Stored, next *config.Config) error {
	began := m.o.Clock.Now()
	m.mu.Lock()
	next.RecordCounters(m.counters)
	m.mu.Unlock()
	stored, err := m.o.Store.Commit(m.ctx, base, next)
	if stored.Config == nil {
		m.mu.Lock()
		m.bucket.writeFailedAt = m.o.Clock.Now()
		m.mu.Unlock()
	}
	m.tookFromBucket(began, stored, err)
	if errors.Is(err, config.ErrOutrun) {
		return config.ErrSuperseded // every change is harmless to repeat
	}
	if err != nil {
		return err
	}
	m.logChanges(base.Config, next)
	delta := stored.Since(base.Epoch)
	told := map[string]bool{"": true, m.o.Addr: true}
	for _, n := range slices.Concat(stored.Nodes, base.Nodes) {
		if !told[n.Addr] {
			told[n.Addr] = true
			m.loops.Go(func() {
				ctx, cancel := context.WithTimeout(m.ctx, callTimeout)
				defer cancel()
				_, _ = control.Reach(ctx, control.Tell, m.o.Peers, n.Addr, delta) // polls catch up whoever misses it
			})
		}
	}
	return nil
}

func (m *Member) logChanges(before, after *config.Config) {
	log := m.o.Log.With("epoch", after.Epoch)
	for _, n := range after.Nodes {
		was := before.NodeByBoot(n.Boot)
		if was == nil || was.State != n.State {
			log.Info(fmt.Sprintf("node %s is %v", n.Name, n.State))
		}
		if was != nil && was.Fault != n.Fault && n.Fault != config.Sound {
			log.Warn(fmt.Sprintf("node %s is kept out of service, because %s", n.Name, n.Fault.Explain()), "strikes", n.Strikes)
		}
	}
	for _, n := range before.Nodes {
		if after.NodeByVolume(n.Volume) == nil {
			log.Info(fmt.Sprintf("node %s has left", n.Name))
		}
	}
	if before.Run != after.Run {
		log.Info(fmt.Sprintf("the cluster is %v", after.Run))
	}
	if before.Outdated() && !after.Outdated() {
		log.Info("the tree of an earlier release is raised", "from", before.Level.Number(), "level", after.Level.Number())
	} else if before.Level != after.Level {
		log.Info("the upgrade is finalized", "level", after.Level.Number())
	}
	if before.EnteringLevel() && !after.EnteringLevel() {
		log.Info("every shard has entered the new level", "level", after.Offered.Number())
	}
	if handoffs, takeovers := after.DeclaredAfter(before.Epoch); handoffs+takeovers > 0 {
		log.Info("segments declared", "handoffs", handoffs, "takeovers", takeovers)
	}
}

// submit has this node write the request. It fails with a *wire.Error, config.ErrSuperseded or the end of ctx.
func (m *Member) submit(ctx context.Context, request *planner.Request) error {
	p := &proposal{request: request, abandoned: ctx.Done(), verdict: make(chan error, 1)}
	select {
	case m.proposals <- p:
	default:
		return wire.Errorf(wire.Busy, "node %s has too many requests waiting for the bucket", m.o.Name)
	}
	select {
	case err := <-p.verdict:
		return err
	case <-ctx.Done():
		return context.Cause(ctx)
	case <-m.ctx.Done():
		return wire.Errorf(wire.Unreachable, "node %s is closing", m.o.Name)
	}
}

func (m *Member) answerAsk(ctx context.Context, _ creds.Identity, request *planner.Request, _ []byte) (*control.Known, [][]byte, error) {
	if request.Join != nil {
		return nil, nil, wire.Errorf(wire.Denied, "only a node may announce a join")
	}
	return m.answerRequest(ctx, request)
}

func (m *Member) answerJoin(ctx context.Context, _ creds.Identity, join *planner.Join, _ []byte) (*control.Known, [][]byte, error) {
	return m.answerRequest(ctx, &planner.Request{Join: join})
}

func (m *Member) answerFinalize(ctx context.Context, _ creds.Identity, finalizing *planner.Finalizing, _ []byte) (*control.Known, [][]byte, error) {
	return m.answerRequest(ctx, &planner.Request{Finalize: finalizing})
}

func (m *Member) answerPolicy(ctx context.Context, _ creds.Identity, change *config.PolicyChange, _ []byte) (*control.Known, [][]byte, error) {
	return m.answerRequest(ctx, &planner.Request{Policy: change})
}

func (m *Member) answerRequest(ctx context.Context, request *planner.Request) (*control.Known, [][]byte, error) {
	err, schedule := config.ErrSuperseded, m.Config().Snapshots.Schedule
	for errors.Is(err, config.ErrSuperseded) {
		if err := request.CheckBucket(ctx, m.o.Store, m.Config()); errors.Is(err, watermark.ErrCopiedOver) {
			return nil, nil, wire.Errorf(wire.Failed, "%v", err)
		} else if err != nil {
			return nil, nil, wire.Errorf(wire.Busy, "node %s: %v", m.o.Name, err)
		}
		err = m.submit(ctx, request)
	}
	if err == nil && (request.ChangesAccess() || !m.Config().Snapshots.HasSchedule(schedule)) && m.o.CopyAccess != nil {
		if err := m.o.CopyAccess(ctx, m.Config()); err != nil {
			return nil, nil, wire.Errorf(wire.Busy, "node %s: %v", m.o.Name, err)
		}
	}
	return &control.Known{Epoch: m.Config().Epoch}, nil, err
}
