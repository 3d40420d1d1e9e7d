// Package shard is the owner's side of the file system. An owner runs the namespace of one shard on top of its log:
// it serves reads under leases, commits changes, flushes to the bucket, and hands the shard on.
package shard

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

	"golang.org/x/sync/semaphore"

	"github.com/shoal-fs/shoal/internal/base/calltrace"
	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/proto/cache"
	"github.com/shoal-fs/shoal/internal/proto/chunk"
	"github.com/shoal-fs/shoal/internal/proto/config"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/proto/lease"
	"github.com/shoal-fs/shoal/internal/proto/route"
	"github.com/shoal-fs/shoal/internal/proto/treejob"
	"github.com/shoal-fs/shoal/internal/server/journal"
	"github.com/shoal-fs/shoal/internal/server/tier"
)

// arrivalTimeout is how long a request waits for a shard that is about to be served here.
const arrivalTimeout = time.Second

// A write of over leastPatientWrite waits out a whole takeover, since on a full link it would take seconds to come again.
const leastPatientWrite = 16 << 10

// errSuperseded ends an owner whose segment is no longer the one that may serve.
var errSuperseded = errors.New("a later segment has been declared")

// Options connects a Host to the rest of its node.
type Options struct {
	Self     ident.Boot
	Journal  *journal.Service
	Grantor  *lease.Grantor
	Tier     *tier.Tier
	Cache    *cache.Service
	Router   *route.Router
	Server   *wire.Server
	Peers    *wire.Client
	Clock    clock.Clock
	Calendar *clock.Calendar
	Random   *rand.Rand
	Log      *slog.Logger
	// FlushAfter is how long written data may stay out of the bucket when nothing presses. Zero means two minutes.
	FlushAfter time.Duration
	// OverlayBytes and PackBytes lower the memory for metadata that awaits a checkpoint, and for packs under way. Zero does not.
	OverlayBytes, PackBytes int64
	// WatchBytes bounds the memory for watches, apart from their inodes and notes. Zero means 1 GiB.
	WatchBytes int64
	// AuditBytes bounds the tables of all audits together. A report may take twice as much. Zero means 512 MiB.
	AuditBytes int64
	// RecordLife is watermark.LifeRecorder.Record.
	RecordLife func(context.Context, *config.Config) error
	// RunJob runs clones and removals. Without it they wait for another owner.
	RunJob treejob.Runner
	// ReadConfig reads the configuration from the bucket.
	ReadConfig func(context.Context) (*config.Config, error)
	// BucketFails, if set, reports whether a new configuration could probably not be stored now.
	BucketFails func() bool
}

// Host runs the owners of one node.
type Host struct {
	Options
	ctx        context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup
	packMemory *packBudget         // It counts the bytes of packs that are being built or sent.
	copying    *semaphore.Weighted // It counts the states that are being copied ahead to this node.
	pace       *pace
	config     atomic.Pointer[config.Config]
	quiesced   atomic.Bool
	// namesInDoubt is as in config.Config. Nothing is purged meanwhile.
	namesInDoubt  atomic.Bool
	folders       folderCounts
	listings      sharedPages
	overlayBytes  atomic.Int64 // It is the sum over all owners.
	fenceReads    fenceReads
	totalOps      atomic.Uint64
	foreground    foreground
	createLimiter createLimiter
	prefetches    prefetches
	walks         *semaphore.Weighted // It counts the shards that are counting or tagging inodes.
	projectTerms  projectTerms
	admitting     *semaphore.Weighted // It is held while a new project is checked and begun.
	totals        treeTotals
	invited       invitations
	homecoming    homecoming
	serving       [ident.MaxShards]atomic.Pointer[owner]

	stalledWrites atomic.Int64
	watched       watchLoad

	mu sync.Mutex
	// assignments has, for each shard, the newest segment that this node has been given, while that one may serve.
	assignments map[ident.Shard]*assignment
	// claimedIn keeps a segment from being taken up twice, and wokenIn a dormant one, whose epoch may be below a handoff's.
	claimedIn, wokenIn [ident.MaxShards]ident.Epoch
	pauses             config.Pauses
}

// assignment is this node's claim to one segment of a shard, from its declaration until it is superseded.
type assignment struct {
	epoch  ident.Epoch
	cancel context.CancelCauseFunc
	// settled is closed once the owner serves or has given up; owner and err are set before.
	settled chan struct{}
	owner   *owner
	err     error
	// begun is set once a takeover has committed its start record.
	begun atomic.Bool
	// readable is closed if a takeover lets earlyReads in before that; reader is set before.
	readable chan struct{}
	reader   *owner
	// balked is set while the owner, which has the log, repeats a read of the bucket that has failed so.
	balked atomic.Pointer[error]
	// previous is the address of the node that still serves while a handoff warms up. Whoever clears it decides
	// whether the handoff goes on.
	previous atomic.Pointer[string]
}

// giveUp ends a handoff that has not yet asked the old owner to stop. It reports whether the segment will never serve.
func (a *assignment) giveUp() bool {
	if a.previous.Swap(nil) != nil {
		a.cancel(errSuperseded)
		return true
	}
	select {
	case <-a.settled:
		return a.err != nil
	default:
		return false
	}
}

// NewHost registers the owner's handlers. Shards arrive with Configure.
func NewHost(options Options) *Host {
	options.PackBytes = min(max(cmp.Or(options.PackBytes, packMemory), packBytes+chunk.Size), packMemory)
	options.AuditBytes = cmp.Or(options.AuditBytes, 512<<20)
	h := &Host{Options: options, packMemory: &packBudget{Weighted: semaphore.NewWeighted(options.PackBytes)}, assignments: map[ident.Shard]*assignment{}}
	h.copying = semaphore.NewWeighted(copiesAtOnce)
	h.pace = newPace(h.Journal.TimeLeft)
	h.Cache.YieldTo(h.drainNeedsLink)
	if h.FlushAfter == 0 {
		h.FlushAfter = 2 * time.Minute
	}
	h.ctx, h.cancel = context.WithCancel(context.Background())
	// A handler stays with a change that it has appended for as long as the owner lives.
	h.goroutines.Go(func() {
		select {
		case <-h.Server.Closing():
			h.cancel()
		case <-h.ctx.Done():
		}
	})
	h.serveClients()
	h.serveSnapshots()
	h.servePeers()
	startStandby(h)
	h.goroutines.Go(h.freeDeparted)
	return h
}

// Configure starts the segments that a configuration gives this node, and ends those that it takes away.
// Configurations come in order of epoch, and not concurrently.
func (h *Host) Configure(cfg *config.Config) {
	h.namesInDoubt.Store(cfg.NamesInDoubt())
	h.mu.Lock()
	defer h.mu.Unlock()
	h.config.Store(cfg)
	if h.ctx.Err() != nil {
		return
	}
	for i := range cfg.Shards {
		id, segments := ident.Shard(i), cfg.Shards[i].Segments
		if o := h.serving[id].Load(); o != nil {
			if mayServe(cfg.Shards[i].Including(o.epoch), o.epoch) {
				o.configure(cfg)
			} else {
				o.cancel(errSuperseded)
			}
		}
		if s := h.assignments[id]; s != nil && !mayServe(cfg.Shards[i].Including(s.epoch), s.epoch) {
			s.cancel(errSuperseded)
			delete(h.assignments, id)
			h.homecoming.leftIn[id] = cfg.Epoch
		}
		last := len(segments) - 1
		if last >= 0 && segments[last].Owner == h.Self && !segments[last].Closed &&
			(h.assignments[id] == nil || h.assignments[id].epoch < segments[last].Epoch) {
			h.assignments[id] = h.claim(cfg, id, segments[last].Epoch)
		}
	}
	h.homecoming.follow(h, cfg)
	self := cfg.NodeByBoot(h.Self)
	h.pace.eager.Store(cfg.Shrink.Stage != config.NoShrink && self != nil && self.Departing())
}

// mayServe reports whether the segment of an epoch is the newest, or is followed only by its handoff.
func mayServe(segments []config.Segment, epoch ident.Epoch) bool {
	i := slices.IndexFunc(segments, func(s config.Segment) bool { return s.Epoch == epoch })
	if i < 0 || segments[i].Closed {
		return false
	}
	return i == len(segments)-1 || i == len(segments)-2 && segments[i+1].Handoff
}

// claim starts to take up the shard's segment of an epoch, which is the newest or the dormant one.
func (h *Host) claim(cfg *config.Config, id ident.Shard, epoch ident.Epoch) *assignment {
	segments := cfg.Shards[id].Segments
	segment := cmp.Or(cfg.Shards[id].Segment(epoch), cfg.Shards[id].Dormant(epoch))
	o := h.newOwner(id, segment.Epoch)
	s := &assignment{epoch: segment.Epoch, cancel: o.cancel, settled: make(chan struct{}), readable: make(chan struct{})}
	again := segment.Epoch <= h.claimedIn[id]
	if cfg.Shards[id].IsDormant(epoch) {
		again, h.wokenIn[id] = epoch <= h.wokenIn[id], max(h.wokenIn[id], epoch)
	}
	h.claimedIn[id] = max(h.claimedIn[id], segment.Epoch)
	h.goroutines.Go(func() {
		switch {
		case again:
			s.err = errSuperseded
		case segment.Handoff && len(segments) > 1:
			if s.err = o.transferIn(s, cfg, segments[len(segments)-2]); s.err == nil {
				s.err = o.load(s)
			}
		default:
			s.err = takeover{o, s}.run()
		}
		if s.err == nil {
			s.err = o.start()
		}
		if s.err == nil {
			s.owner = o
			if former := h.serving[id].Swap(o); former != nil { // The node has handed the shard to itself.
				former.cancel(errSuperseded)
			}
			o.configure(h.config.Load())
			if o.incoming.yielded != nil {
				o.notePause()
			}
		} else {
			if o.ctx.Err() == nil {
				o.logger.Warn("cannot take up the shard", "error", s.err)
			}
			o.cancel(s.err)
		}
		close(s.settled)
		<-o.ctx.Done()
		h.serving[id].CompareAndSwap(o, nil)
		o.close()
	})
	return s
}

// owner returns the shard's owner on this node, waiting briefly for one that is about to serve.
func (h *Host) owner(ctx context.Context, id ident.Shard) (*owner, error) {
	return h.ownerFor(ctx, id, 0)
}

// ownerFor is owner for one method, which may be among the earlyReads, or a patient write.
func (h *Host) ownerFor(ctx context.Context, id ident.Shard, method wire.MethodID) (*owner, error) {
	if int(id) >= len(h.serving) {
		return nil, wire.Errorf(wire.Invalid, "there is no shard %d", id)
	}
	o := h.serving[id].Load()
	if o != nil && !o.life.hasStopped() {
		return o, nil
	}
	h.mu.Lock()
	s := h.assignments[id]
	h.mu.Unlock()
	if s == nil || o != nil && o.epoch == s.epoch {
		return nil, h.elsewhere(id, o)
	}
	if previous := s.previous.Load(); previous != nil {
		return nil, notOwner(id, *previous)
	}
	defer calltrace.From(ctx).Mark(calltrace.Shard)
	var readable <-chan struct{}
	if earlyReads[method] {
		readable = s.readable
	}
	timeout := arrivalTimeout
	if method == fsop.ApplyWrite.ID {
		timeout = 2 * clock.LeaseTerm
	}
	select {
	case <-readable:
		return s.reader, nil
	case <-s.settled:
		if s.owner != nil {
			return s.owner, nil
		}
	case <-time.After(timeout):
	case <-ctx.Done():
	}
	return nil, notOwner(id, "")
}

// elsewhere is the refusal of a shard that has left, with the best guess at where it is.
func (h *Host) elsewhere(id ident.Shard, former *owner) error {
	if former != nil {
		return former.notOwnerError()
	}
	cfg := h.config.Load()
	if cfg == nil {
		return notOwner(id, "")
	}
	if int(id) >= len(cfg.Shards) {
		return wire.Errorf(wire.Invalid, "there is no shard %d", id)
	}
	if segments := cfg.Shards[id].Segments; len(segments) > 0 {
		if node := cfg.NodeByBoot(segments[len(segments)-1].Owner); node != nil && node.Boot != h.Self {
			return notOwner(id, node.Addr)
		}
	}
	return notOwner(id, "")
}

func notOwner(id ident.Shard, addr string) error {
	err := wire.Errorf(wire.NotOwner, "shard %d is not served here now", id)
	err.Addr = addr
	return err
}

// owners returns those that serve now.
func (h *Host) owners() (owners []*owner) {
	for i := range h.serving {
		if o := h.serving[i].Load(); o != nil {
			owners = append(owners, o)
		}
	}
	return owners
}

func (h *Host) claimed() map[ident.Shard]*assignment {
	h.mu.Lock()
	defer h.mu.Unlock()
	return maps.Clone(h.assignments)
}

// Close stops every owner at once, as a crash would.
func (h *Host) Close() {
	h.mu.Lock()
	h.cancel()
	h.mu.Unlock()
	h.goroutines.Wait()
}
