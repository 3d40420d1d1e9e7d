// Package journal replicates each shard's log. A Service is one node's part in that: it keeps the replicas on the
// node's volume, and gives the node a Log for each shard that it owns.
//
// Locks are taken in this order: route.ordering, route.building, Log.mu, then any one of route.mu, admission.mu and Service.mu.
package journal

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/stall"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/proto/config"
	"github.com/shoal-fs/shoal/internal/server/volume"
)

var errClosed = wire.Errorf(wire.NotOwner, "the journal is closed")

// Options are what a Service needs.
type Options struct {
	Self ident.Boot
	Zone ident.Zone
	// Volume stays the caller's to close, after the Service.
	Volume *volume.Volume
	Server *wire.Server
	Peers  *wire.Client
	Clock  clock.Clock
	Random *rand.Rand
	Log    *slog.Logger
	// Receipts, if set, lets the next process on this machine vouch for what this one has acknowledged.
	Receipts *Receipts
	// ScrubEvery is how often old records are verified. Zero means five minutes.
	ScrubEvery time.Duration
	// NewerEpoch, if set, is told that the node at addr has a newer configuration than this one. It is called often
	// until Configure catches up, and must not block.
	NewerEpoch func(epoch ident.Epoch, addr string)
	// Witness, if set, returns a position that a segment is known to have committed from something other than the volumes.
	Witness func(context.Context, ident.Shard, *config.Segment) (ident.Pos, error)
}

// Service is one boot of one node's journal.
type Service struct {
	options Options
	volume  *volume.Volume
	clock   clock.Clock
	booted  clock.Instant

	ctx     context.Context // ends at Close
	cancel  context.CancelCauseFunc
	life    sync.Mutex // orders spawn and Close
	running sync.WaitGroup

	view                                 atomic.Pointer[view]
	newest                               [ident.MaxShards]atomic.Pointer[Log] // to have started here; it stays when closed, for Payload
	serial                               atomic.Uint64                        // of the last batch sent
	keptBytes                            atomic.Int64                         // of the records that all logs have in memory
	writers                              atomic.Int64                         // as in room
	due                                  atomic.Int64                         // the clock.Instant of SetDue
	commitTime                           commitTime
	beatTime                             beatTime
	congestedUntil                       atomic.Int64 // a clock.Instant
	admission                            admission
	readAhead                            readAhead
	reads                                stall.Guard   // of the volume, by those who can ask another replica
	catchUpTurn, repairTurn, ownReadTurn chan struct{} // semaphores
	flushTurns                           flushTurns

	mu       sync.Mutex // guards the rest, and the replicas and senders
	replicas map[config.SegmentID]*replica
	senders  map[ident.Boot]*sender
	peers    map[ident.Volume]*peer
	logs     map[*Log]struct{}           // that have not ended
	written  map[ident.Shard]ident.Epoch // the newest segment that this boot has begun to write

	reopenedUntil clock.Instant // see room.Reopened
	waiting       map[config.SegmentID]string
	void          map[config.SegmentID]ident.Epoch // by the takeover of that epoch
	spoilt        map[config.SegmentID]bool        // as in config.Segment, until the configuration says so
	commitsHeard  bool                             // since the last note
	beats         uint64
	doubted       []*peer // that have yet to answer a heartbeat
}

// view is the newest configuration, and what follows from it.
type view struct {
	*config.Config
	nodes       map[ident.Volume]*config.Node
	neighbours  []*config.Node
	owners      int64               // as in room
	outnumbered map[ident.Zone]bool // as from Config.OutnumberedZones
	replaced    chan struct{}       // closed when there is a newer view
}

// New starts a node's journal and registers its handlers. It takes part in nothing until Configure.
func New(o Options) (*Service, error) {
	if o.Self == 0 || o.Volume == nil {
		return nil, errors.New("a journal needs a boot id and a volume")
	}
	s := &Service{
		options: o, volume: o.Volume, clock: o.Clock, booted: o.Clock.Now(),
		catchUpTurn: make(chan struct{}, maxCatchUps), repairTurn: make(chan struct{}, maxRepairs),
		flushTurns:  newFlushTurns(),
		ownReadTurn: make(chan struct{}, ownReadsAtOnce),
		senders:     map[ident.Boot]*sender{},
		peers:       map[ident.Volume]*peer{},
		logs:        map[*Log]struct{}{},
		written:     map[ident.Shard]ident.Epoch{},
		waiting:     map[config.SegmentID]string{},
		void:        map[config.SegmentID]ident.Epoch{},
		spoilt:      map[config.SegmentID]bool{},
	}
	s.ctx, s.cancel = context.WithCancelCause(context.Background())
	s.admission.clock = o.Clock
	s.view.Store(&view{Config: &config.Config{}, replaced: make(chan struct{})})
	appendMethod.HandleLater(o.Server, s.handleAppend)
	heartbeatMethod.Handle(o.Server, s.handleHeartbeat)
	sealMethod.Handle(o.Server, s.handleSeal)
	forsakenMethod.Handle(o.Server, s.handleForsaken)
	fetchMethod.Handle(o.Server, s.handleFetch)
	pickMethod.Handle(o.Server, s.handleFetch)
	inspectMethod.Handle(o.Server, s.handleInspect)
	extractMethod.Handle(o.Server, s.handleFetch)
	o.Peers.OnSilence(s.noteSilence)
	s.spawn(s.runHeartbeats)
	s.spawn(s.runMender)
	s.spawn(s.runScrubber)
	return s, nil
}

// Configure gives the journal a configuration, and never blocks. One that is not newer than the last is ignored.
// The first must be at least as new as any that an earlier boot had, since what it does not name is deleted.
func (s *Service) Configure(c *config.Config) {
	s.volume.KeepStamps()
	next := &view{Config: c, nodes: make(map[ident.Volume]*config.Node, len(c.Nodes)), outnumbered: c.OutnumberedZones(), replaced: make(chan struct{})}
	for i := range c.Nodes {
		next.nodes[c.Nodes[i].Volume] = &c.Nodes[i]
	}
	next.neighbours = c.Neighbours(s.options.Self, neighbours, func(n *config.Node) bool { return n.State != config.Down })

	s.mu.Lock()
	previous := s.view.Load()
	if c.Epoch <= previous.Epoch {
		s.mu.Unlock()
		return
	}
	next.owners = s.configureReplicas(c)
	s.view.Store(next)
	close(previous.replaced)
	for _, r := range s.replicas {
		r.sealed = r.sealed || c.Shards[r.id.Shard].Salvage != 0
		if r.segment.Closed {
			s.catchUp(r, r.segment.End)
		}
	}
	for id, p := range s.peers {
		if s.noteBoot(p, next.nodes[id]); next.nodes[id] == nil {
			p.stop()
			delete(s.peers, id)
		}
	}
	maps.DeleteFunc(s.senders, func(boot ident.Boot, _ *sender) bool { return c.NodeByBoot(boot) == nil })
	maps.DeleteFunc(s.void, func(id config.SegmentID, by ident.Epoch) bool {
		return c.Segment(id) == nil || c.Shards[id.Shard].Newest().Epoch != by
	})
	maps.DeleteFunc(s.spoilt, func(id config.SegmentID, _ bool) bool {
		segment := c.Segment(id)
		return segment == nil || segment.Closed || segment.Spoilt
	})
	s.mu.Unlock()

	for _, l := range s.openLogs() {
		if err := s.checkOwn(s.view.Load(), l.id); err != nil {
			l.fail(err)
		}
	}
}

// checkOwn fails unless the view, which must have reached its epoch, lets this boot write the segment.
func (s *Service) checkOwn(v *view, id config.SegmentID) error {
	if segment := v.Segment(id); segment == nil || segment.Closed || segment.Owner != s.options.Self || v.Shards[id.Shard].Salvage != 0 {
		return wire.Errorf(wire.NotOwner, "shard %d has no open segment at epoch %d for this node", id.Shard, id.Epoch)
	}
	return nil
}

// awaitEpoch returns a view that is at least as new as epoch.
func (s *Service) awaitEpoch(ctx context.Context, epoch ident.Epoch) (*view, error) {
	for {
		v := s.view.Load()
		if v.Epoch >= epoch {
			return v, nil
		}
		select {
		case <-v.replaced:
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		}
	}
}

func (s *Service) sawEpoch(epoch ident.Epoch, addr string) {
	if s.options.NewerEpoch != nil && addr != "" && epoch > s.view.Load().Epoch {
		s.options.NewerEpoch(epoch, addr)
	}
}

// address returns the envelope for a request to a volume, and where to send it.
func (s *Service) address(to ident.Volume) (e envelope, addr string, err error) {
	v := s.view.Load()
	node := v.nodes[to]
	if node == nil {
		return e, "", wire.Errorf(wire.Unreachable, "no node has volume %v", to)
	}
	e = envelope{To: to, From: s.options.Self, Epoch: v.Epoch}
	if self := v.nodes[s.volume.ID()]; self != nil {
		e.Addr = self.Addr
	}
	return e, node.Addr, nil
}

// receive checks that a request has come to the right node, and that the node can still answer.
func (s *Service) receive(e envelope) error {
	s.sawEpoch(e.Epoch, e.Addr)
	if e.To != s.volume.ID() || s.ctx.Err() != nil {
		return wire.Errorf(wire.Unreachable, "volume %v is not served at this address", e.To)
	}
	select {
	case <-s.volume.Failed():
		return s.volume.Err()
	default:
		return nil
	}
}

func (s *Service) openLogs() []*Log {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.sortedLogs()
}

// sortedLogs returns the open logs in an order that does not depend on their addresses. The caller holds mu.
func (s *Service) sortedLogs() []*Log {
	return slices.SortedFunc(maps.Keys(s.logs), func(a, b *Log) int {
		return cmp.Or(cmp.Compare(a.id.Shard, b.id.Shard), cmp.Compare(a.id.Epoch, b.id.Epoch))
	})
}

// Report returns what the planner should pass to Config.ApplyVolumeReport. It is empty when there is nothing new.
func (s *Service) Report() config.VolumeReport {
	report := config.VolumeReport{Volume: s.volume.ID(), Boot: s.options.Self}
	healthy := s.volume.Err() == nil
	s.mu.Lock()
	defer s.mu.Unlock()
	report.Spoilt = slices.Collect(maps.Keys(s.spoilt))
	for id, by := range s.void {
		report.Void, report.VoidBy = append(report.Void, id), append(report.VoidBy, by)
	}
	for id, r := range s.replicas {
		if !healthy || !r.segment.Closed || r.declared.CompleteIn == s.options.Self {
			continue
		}
		if _, durable := s.volume.State(r.stream()); durable.Last >= r.segment.End && len(s.damaged(id)) == 0 {
			report.Complete = append(report.Complete, config.Copy{Segment: id, Added: r.declared.Added})
		}
	}
	return report
}

// Stats describes a node's journal.
type Stats struct {
	Volume volume.Stats
	// Fill is how full the volume is, from 0 to 1. At 1 clients' changes wait.
	Fill float64
	// Replicas counts the segments on the volume, and CatchingUp those that are fetching records.
	Replicas, CatchingUp int
	// Logs counts the logs being written, and KeptBytes the records that they have in memory.
	Logs      int
	KeptBytes int64
	// HeldBack counts the changes that wait in Admit.
	HeldBack int
}

// Stats returns the journal's figures.
func (s *Service) Stats() Stats {
	stats := Stats{
		Volume: s.volume.Stats(), Fill: s.room().fill(),
		KeptBytes: s.keptBytes.Load(), HeldBack: int(s.admission.queued.Load()),
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	stats.Logs = len(s.logs)
	for _, r := range s.replicas {
		if !r.dormant {
			stats.Replicas++
		}
		if r.fetching {
			stats.CatchingUp++
		}
	}
	return stats
}

// spawn runs fn on a goroutine that Close waits for, unless the Service is closed.
func (s *Service) spawn(fn func()) {
	s.life.Lock()
	defer s.life.Unlock()
	if s.ctx.Err() == nil {
		s.running.Go(fn)
	}
}

// scope returns a context that also ends at Close.
func (s *Service) scope(ctx context.Context) (context.Context, func()) {
	ctx, cancel := context.WithCancelCause(ctx)
	stop := context.AfterFunc(s.ctx, func() { cancel(errClosed) })
	return ctx, func() {
		stop()
		cancel(nil)
	}
}

// Close ends every Log and stops the Service.
func (s *Service) Close() {
	s.life.Lock()
	s.cancel(errClosed)
	s.life.Unlock()
	for _, l := range s.openLogs() {
		l.Close()
	}
	s.running.Wait()
}
