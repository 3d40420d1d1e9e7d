// Package member is a node's part in the cluster: it joins, follows the configuration, watches its peers, and runs
// the planner when no senior node does. What the node does for clients is behind Work.
package member

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/proto/config"
	"github.com/shoal-fs/shoal/internal/server/control"
	"github.com/shoal-fs/shoal/internal/server/planner"
)

const (
	// callTimeout bounds a call to a peer that does not wait for the bucket.
	callTimeout = 2 * time.Second
	// arrivalsKept bounds the memory of when epochs arrived. Older epochs count as being as old as the oldest kept.
	arrivalsKept = 4096
)

// ErrClosed is the outcome of a member that was closed before the cluster had let it go.
var ErrClosed = errors.New("the node was closed without draining")

// ErrRestart is the outcome of a member that has handed off its shards, and whose volume the cluster expects back.
var ErrRestart = errors.New("the node has handed off its shards for a restart")

// ErrOtherLife is the outcome of a member whose bucket has been replaced by another copy.
var ErrOtherLife = errors.New("another copy of the file system has been put in the bucket while this node ran: keep its journal folder")

// Work is the rest of the node. Configure, Report and Resume are called from one goroutine.
type Work interface {
	// Configure is given ever later configurations that name this boot. It does not block.
	Configure(*config.Config)
	// Report fills in all but Boot, Serial, Epoch, Knows, WithoutBucket, RegainedBucket and the steps of a drain or a stop.
	Report() planner.Report
	// PushCache passes the hottest chunks on to the nodes that stay. A node that is unhurried will lend the others for a while.
	PushCache(ctx context.Context, unhurried bool)

	// These are as in shard.Host.
	Flush(ctx context.Context) error
	Quiesce(ctx context.Context) error
	Stop(ctx context.Context) (map[ident.Shard]config.Checkpoint, error)
	Resume()
}

// Options says who the member is and what it uses.
type Options struct {
	Name   ident.NodeName
	Zone   ident.Zone
	Addr   string
	Volume ident.Volume
	Boot   ident.Boot
	// Spot and Passing are as in config.Node.
	Spot, Passing bool

	Store *config.Store
	// Loaded is a configuration that has just been read from the Store.
	Loaded config.Stored
	// Fenced, if set, is called when Join begins to wait for an operator.
	Fenced func()
	// Refuse, if set, is given the configurations from before the node has joined, since it answers commands meanwhile.
	Refuse func(*config.Config)
	// MayRaise, if set, is asked before a join that would raise an outdated tree. Its refusal ends the Join.
	MayRaise func(context.Context, *config.Config) error
	// CopyAccess, if set, is as watermark.CopyAccess.
	CopyAccess func(context.Context, *config.Config) error
	Work       Work
	Server     *wire.Server
	Peers      *wire.Client
	Clock      clock.Clock
	Calendar   *clock.Calendar
	Random     *rand.Rand
	Log        *slog.Logger
}

// Member is one boot of one node.
type Member struct {
	o      Options
	ctx    context.Context // ends at Close
	cancel context.CancelFunc
	loops  sync.WaitGroup

	finished chan struct{} // closed once outcome is set
	finish   func(outcome error)
	outcome  error

	behind     chan string        // the address of a peer that has a later epoch
	refresh    chan chan struct{} // asks for a new report, and is closed once there is one
	proposals  chan *proposal
	planNow    chan struct{}
	hungUp     chan string  // the address of a peer whose connection has ended
	quitting   atomic.Int32 // calls of Quit
	epochPacer epochPacer

	mu       sync.Mutex // guards all below
	stored   config.Stored
	ranks    map[ident.Boot]rank // of the nodes in stored
	replaced chan struct{}       // closed when stored is
	arrivals []arrival           // in order of epoch

	report     planner.Report // never changed in place
	reportedAt clock.Instant
	polledBy   map[ident.Boot]poller // only nodes in stored
	watch      watcher
	counters   map[ident.Boot]config.Counters // the latest heard; pruned to the Tallies of stored
	bucket     bucketLink
	fence      error // what Join waits for, if anything
}

// rank is a node's place by seniority, and its zone.
type rank struct {
	place int
	zone  ident.Zone
}

type arrival struct {
	epoch ident.Epoch
	at    clock.Instant
}

// New registers the member's handlers. Call Join once the server is serving.
func New(o Options) *Member {
	m := &Member{
		o:         o,
		finished:  make(chan struct{}),
		behind:    make(chan string, 1),
		refresh:   make(chan chan struct{}),
		proposals: make(chan *proposal, proposalsQueued),
		planNow:   make(chan struct{}, 1),
		hungUp:    make(chan string, hangUpsQueued),
		replaced:  make(chan struct{}),
		report:    planner.Report{Boot: o.Boot},
		polledBy:  map[ident.Boot]poller{},
		counters:  map[ident.Boot]config.Counters{},
		watch:     watcher{peers: map[ident.Boot]*peer{}},
	}
	m.ctx, m.cancel = context.WithCancel(context.Background())
	var once sync.Once
	m.finish = func(outcome error) {
		once.Do(func() {
			m.outcome = outcome
			close(m.finished)
		})
	}
	m.install(o.Loaded)
	o.Peers.OnHangUp(m.noteHangUp)

	control.Poll.Handle(o.Server, m.answerPoll)
	control.Fetch.Handle(o.Server, m.answerFetch)
	control.Tell.Handle(o.Server, m.answerTell)
	control.Ask.Handle(o.Server, m.answerAsk)
	control.Join.Handle(o.Server, m.answerJoin)
	control.Finalize.Handle(o.Server, m.answerFinalize)
	control.ChangePolicy.Handle(o.Server, m.answerPolicy)
	control.Look.Handle(o.Server, m.answerLookIfCurrent)
	control.Flush.Handle(o.Server, m.answerFlush)
	control.Reread.Handle(o.Server, m.answerReread)
	control.Witness.Handle(o.Server, m.answerWitness)
	control.Identify.Handle(o.Server, m.answerIdentify)
	for _, loop := range []func(){m.followLoop, m.fetchLoop, m.watchLoop, m.writeLoop, m.readLoop, m.pulseLoop} {
		m.loops.Go(loop)
	}
	return m
}

// Finished is closed once the node has no more part in the cluster.
func (m *Member) Finished() <-chan struct{} { return m.finished }

// Outcome waits for Finished. It is nil if the node has drained, or the cluster has stopped cleanly.
func (m *Member) Outcome() error {
	<-m.finished
	return m.outcome
}

// Abandon finishes the member with ErrClosed, unless it has finished already.
func (m *Member) Abandon() { m.finish(ErrClosed) }

// Close stops the member without a word to anyone.
func (m *Member) Close() {
	m.Abandon()
	m.cancel()
	m.loops.Wait()
}

// Config returns the latest configuration that the member knows.
func (m *Member) Config() *config.Config {
	stored, _ := m.current()
	return stored.Config
}

// current also returns a channel that is closed once there is a later configuration.
func (m *Member) current() (config.Stored, <-chan struct{}) {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.stored, m.replaced
}

// install adopts a configuration if it is later than the one in use.
func (m *Member) install(next config.Stored) {
	// These come first, so that a finalized configuration is never passed to the previous release.
	m.o.Server.SetLevel(next.Floor())
	m.o.Peers.SetLevel(next.Floor())
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.stored.Config != nil && (next.Epoch <= m.stored.Epoch || next.Cluster != m.stored.Cluster) {
		return
	}
	if m.stored.Config != nil && !next.Lineage().Includes(m.stored.CacheID, m.stored.Epoch) {
		m.finish(ErrOtherLife)
		return
	}
	m.stored = next
	m.ranks = make(map[ident.Boot]rank, len(next.Nodes))
	for place, n := range next.BySeniority() {
		m.ranks[n.Boot] = rank{place, n.Zone}
	}
	for boot := range m.polledBy {
		if _, named := m.ranks[boot]; !named {
			delete(m.polledBy, boot)
		}
	}
	counters := make(map[ident.Boot]config.Counters, len(m.counters))
	for _, tally := range next.Tallies {
		if heard, ok := m.counters[tally.Boot]; ok {
			counters[tally.Boot] = heard
		}
	}
	m.counters = counters
	m.arrivals = append(m.arrivals[max(0, len(m.arrivals)-arrivalsKept+1):], arrival{next.Epoch, m.o.Clock.Now()})
	close(m.replaced)
	m.replaced = make(chan struct{})
}

// ages returns the Age of a planner.View. mu is held.
func (m *Member) ages() func(ident.Epoch) time.Duration {
	arrivals, now := slices.Clip(m.arrivals), m.o.Clock.Now()
	return func(epoch ident.Epoch) time.Duration {
		first := sort.Search(len(arrivals), func(i int) bool { return arrivals[i].epoch >= epoch })
		if first == len(arrivals) {
			return 0
		}
		return now.Sub(arrivals[first].at)
	}
}

// HeardOf has the member fetch an epoch from the node at addr, unless it has it already. It does not block.
func (m *Member) HeardOf(epoch ident.Epoch, addr string) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.heardOf(epoch, addr)
}

// heardOf is HeardOf with mu held.
func (m *Member) heardOf(epoch ident.Epoch, addr string) {
	if epoch > m.stored.Epoch {
		select {
		case m.behind <- addr:
		default:
		}
	}
}

func (m *Member) fetchLoop() {
	for {
		select {
		case addr := <-m.behind:
			if err := m.fetchFrom(m.ctx, addr); err != nil {
				m.o.Log.Debug("fetching the configuration failed", "from", addr, "error", err)
			}
		case <-m.ctx.Done():
			return
		}
	}
}

func (m *Member) fetchFrom(ctx context.Context, addr string) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	delta, _, err := control.Fetch.Call(ctx, m.o.Peers, addr, &control.Known{Epoch: m.Config().Epoch})
	if err != nil {
		return err
	}
	return m.applyDelta(delta)
}

func (m *Member) applyDelta(delta *config.Delta) error {
	have, _ := m.current()
	next, err := delta.Apply(have)
	if err == nil {
		m.install(next)
	}
	return err
}

func (m *Member) answerFetch(_ context.Context, _ creds.Identity, has *control.Known, _ []byte) (*config.Delta, [][]byte, error) {
	stored, _ := m.current()
	return stored.Since(has.Epoch), nil, nil
}

func (m *Member) answerTell(_ context.Context, _ creds.Identity, delta *config.Delta, _ []byte) (*wire.Empty, [][]byte, error) {
	return &wire.Empty{}, nil, m.applyDelta(delta)
}

func (m *Member) answerIdentify(_ context.Context, _ creds.Identity, _ *wire.Empty, padding []byte) (*control.Identity, [][]byte, error) {
	joined, _ := m.knows(m.o.Boot)
	m.mu.Lock()
	defer m.mu.Unlock()
	self := m.stored.NodeByBoot(m.o.Boot)
	connected := m.connected() && (self == nil || !self.CutOff) || m.stored.Run == config.Stopped && (joined || m.bucket.answering(m.o.Clock.Now()))
	return &control.Identity{Boot: m.o.Boot, Epoch: m.stored.Epoch, Connected: connected}, [][]byte{padding}, nil
}

func (m *Member) answerFlush(ctx context.Context, _ creds.Identity, meant *control.Identity, _ []byte) (*wire.Empty, [][]byte, error) {
	if meant.Boot != m.o.Boot {
		return nil, nil, wire.Errorf(wire.Stale, "node %s has restarted", m.o.Name)
	}
	return &wire.Empty{}, nil, m.o.Work.Flush(ctx)
}

// Stats describes a member at one moment.
type Stats struct {
	Epoch ident.Epoch
	// State is zero while the configuration does not name this boot.
	State                         config.NodeState
	Fault                         config.Fault
	Connected, Watching, Planning bool
	// Report is the node's latest.
	Report planner.Report
}

// Stats returns the member's figures.
func (m *Member) Stats() Stats {
	m.mu.Lock()
	defer m.mu.Unlock()
	stats := Stats{Epoch: m.stored.Epoch, Connected: m.connected(), Watching: m.watch.watching, Planning: m.planning(), Report: m.report}
	if self := m.stored.NodeByBoot(m.o.Boot); self != nil {
		stats.State, stats.Fault = self.State, self.Fault
	}
	return stats
}
