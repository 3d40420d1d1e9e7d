package member

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/shoal-fs/shoal/internal/clock"
	"github.com/shoal-fs/shoal/internal/config"
	"github.com/shoal-fs/shoal/internal/creds"
	"github.com/shoal-fs/shoal/internal/node/control"
	"github.com/shoal-fs/shoal/internal/planner"
	"github.com/shoal-fs/shoal/internal/wire"
)

const (
	petitionsQueued = 1024

	// The bucket is read only to find what was written past the nodes: by `node lost`, or by the last of a stop.
	troubledReadEvery = time.Second
	steadyReadEvery   = 30 * time.Second

	// A node that is out of touch says so after firstComplaint rounds of readLoop, and again every complainEvery.
	firstComplaint = 5
	complainEvery  = 60
)

// petition is a request that waits for the next epoch.
type petition struct {
	request *planner.Request
	verdict chan error // has room for one
}

// writeLoop makes every epoch that this node writes, so that it never races with itself.
func (m *Member) writeLoop() {
	for {
		select {
		case first := <-m.petitions:
			m.grant(m.batchWith(first))
		case <-m.planNow:
			if len(m.petitions) > 0 { // they go first, since one may call off what would be planned
				m.grant(m.batchWith(<-m.petitions))
			}
			m.plan()
		case <-m.ctx.Done():
			return
		}
	}
}

// batchWith takes the petitions that wait behind the first. Only writeLoop calls it.
func (m *Member) batchWith(first *petition) []*petition {
	batch := []*petition{first}
	for len(m.petitions) > 0 && len(batch) < petitionsQueued {
		batch = append(batch, <-m.petitions)
	}
	return batch
}

func (m *Member) plan() {
	base, view, planning := m.view()
	if !planning {
		return
	}
	if next := planner.Plan(base.Config, view); next != nil {
		if err := m.commit(base, next); err != nil && !errors.Is(err, config.ErrSuperseded) && m.ctx.Err() == nil {
			m.o.Log.Warn("the planned epoch was not stored", "epoch", next.Epoch, "error", err)
		}
	}
}

// grant puts a batch of requests into one epoch.
func (m *Member) grant(batch []*petition) {
	base, _ := m.current()
	draft := base.Draft()
	refusals, changed := make([]error, len(batch)), false
	for i, p := range batch {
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
	m.mu.Lock()
	m.writingSince = m.o.Clock.Now()
	next.RecordCounters(m.counters)
	m.mu.Unlock()
	stored, err := m.o.Store.Commit(m.ctx, base, next)
	m.mu.Lock()
	m.writingSince = 0
	if stored.Config == nil {
		m.writeFailedAt = m.o.Clock.Now()
	}
	m.mu.Unlock()
	m.tookFromBucket(stored, err)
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
		if was := before.NodeByBoot(n.Boot); was == nil || was.State != n.State {
			log.Info(fmt.Sprintf("node %s is %v", n.Name, n.State))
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
	var handoffs, takeovers int
	for i := range after.Shards {
		if newest := after.Shards[i].Newest(); newest != nil && newest.Epoch == after.Epoch {
			if newest.Handoff {
				handoffs++
			} else {
				takeovers++
			}
		}
	}
	if handoffs+takeovers > 0 {
		log.Info("segments declared", "handoffs", handoffs, "takeovers", takeovers)
	}
}

// read brings the configuration up to date from the bucket.
func (m *Member) read() error {
	stored, err := m.o.Store.Load(m.ctx)
	if err == nil && stored.Cluster != m.o.Loaded.Cluster {
		stored, err = config.Stored{}, fmt.Errorf("the bucket now holds another file system, %v", stored.Cluster)
	}
	m.tookFromBucket(stored, err)
	return err
}

// tookFromBucket takes the result of a read or a write, of which stored is zero if it failed outright.
func (m *Member) tookFromBucket(stored config.Stored, err error) {
	trouble := ""
	if stored.Config != nil {
		m.install(stored)
	} else {
		trouble = err.Error()
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.bucketTrouble = trouble
}

func (m *Member) readLoop() {
	last, outOfTouch := m.o.Clock.Now(), 0
	for clock.Sleep(m.ctx, troubledReadEvery) == nil {
		m.mu.Lock()
		anyDown := slices.ContainsFunc(m.stored.Nodes, func(n config.Node) bool { return n.State == config.Down })
		due := !m.connected() || m.bucketTrouble != "" ||
			m.planning() && (anyDown || m.o.Clock.Now().Sub(last) >= steadyReadEvery)
		if self := m.stored.NodeByBoot(m.o.Boot); m.connected() && (self == nil || self.State != config.Down) {
			outOfTouch = 0
		}
		m.mu.Unlock()
		if outOfTouch++; outOfTouch%complainEvery == firstComplaint {
			m.o.Log.Warn("out of touch with the cluster: check that nodes run in other zones, and can reach the advertised address", "addr", m.o.Addr)
		}
		if !due {
			continue
		}
		if err := m.read(); err != nil && m.ctx.Err() == nil {
			m.o.Log.Warn("reading the configuration failed", "error", err)
		}
		last = m.o.Clock.Now()
	}
}

// submit has this node write the request. It fails with a *wire.Error, config.ErrSuperseded or the end of ctx.
func (m *Member) submit(ctx context.Context, request *planner.Request) error {
	p := &petition{request: request, verdict: make(chan error, 1)}
	select {
	case m.petitions <- p:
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

func (m *Member) answerRequest(ctx context.Context, request *planner.Request) (*control.Known, [][]byte, error) {
	for {
		if err := m.submit(ctx, request); !errors.Is(err, config.ErrSuperseded) {
			return &control.Known{Epoch: m.Config().Epoch}, nil, err
		}
	}
}
