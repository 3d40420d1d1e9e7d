// Package node wires a bucket, a volume, the journal, leases, the tier, the cache and the shards into one server.
package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shoal-fs/shoal/internal/base/bucket"
	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/level"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/proto/cache"
	"github.com/shoal-fs/shoal/internal/proto/config"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/proto/lease"
	"github.com/shoal-fs/shoal/internal/proto/route"
	"github.com/shoal-fs/shoal/internal/proto/treejob"
	"github.com/shoal-fs/shoal/internal/server/auditlog"
	"github.com/shoal-fs/shoal/internal/server/control"
	"github.com/shoal-fs/shoal/internal/server/journal"
	"github.com/shoal-fs/shoal/internal/server/member"
	"github.com/shoal-fs/shoal/internal/server/planner"
	"github.com/shoal-fs/shoal/internal/server/probe"
	"github.com/shoal-fs/shoal/internal/server/shard"
	"github.com/shoal-fs/shoal/internal/server/tier"
	"github.com/shoal-fs/shoal/internal/server/volume"
	"github.com/shoal-fs/shoal/internal/server/watermark"
)

// glanceTimeout is how long a restart waits for the bucket before it says that it listens.
const glanceTimeout = 2 * time.Second

// HeapBallast is what a node's process allocates and never touches. It has the collector wait for at least as much
// garbage, where a small heap would be collected after every few megabytes of payloads.
const HeapBallast = 64 << 20

// ErrClosed is what Wait returns after Close, unless the node had already finished.
var ErrClosed = member.ErrClosed

// ErrRestart is what Wait returns after Restart.
var ErrRestart = member.ErrRestart

// Options describes one node.
type Options struct {
	Name       ident.NodeName
	Zone       ident.Zone
	Credential *creds.Credential // with the node role
	Bucket     bucket.Bucket
	Listen     string // port 0 picks a free one
	// Advertise is where others reach the node. By default it is the address that it listens on.
	Advertise string
	Release   string // of the program, for the status; level.Release by default

	Journal volume.Disk // volume.Dir for a real folder
	// Receipts, if set, returns the volume's receipts, or nil.
	Receipts     func(ident.Volume) *journal.Receipts
	JournalBytes int64 // zero is volume.DefaultLimit
	Cache        cache.LocalOptions
	// MetadataBytes, RunBytes, MaxLeases, ForwarderShare and FlushAfter are as in tier.Options, lease.GrantorOptions
	// and shard.Options.
	MetadataBytes  int64
	RunBytes       int
	MaxLeases      int
	ForwarderShare int
	FlushAfter     time.Duration
	// BacklogBytes, unless it is zero, bounds each of the things that pile up while the bucket or a peer is slow: metadata
	// that awaits a checkpoint, packs, merges of runs, and chunks on their way to the caches.
	BacklogBytes int64
	// AuditBytes is as in shard.Options, and JobBytes bounds all clones and removals together. Zero is a large node's.
	AuditBytes, JobBytes int64
	// Notice is how long the machine lasts after Quit. Zero is DefaultNotice.
	Notice time.Duration
	// Spot and Passing are as in config.Node.
	Spot, Passing bool

	// Listening, if set, is told the advertised address once the node listens and has its folders, before it joins.
	Listening func(addr string)
	// Fenced, if set, is called when Start begins to wait for an operator to undo a stop or a drain.
	Fenced func()
	// NewJobRunner is trees.NewRunner, which needs a client and so cannot be imported here. It is given the node's address.
	NewJobRunner func(o Options, addr string) treejob.Runner
	// Observe, if set, is as in wire.ServerOptions.
	Observe func(method string) wire.Observer
	// Turnstile is the same. It needs a real network.
	Turnstile *wire.Turnstile

	// These default to those of a real machine.
	Network wire.Network
	Clock   clock.Clock
	Random  *rand.Rand // safe for concurrent use
	Log     *slog.Logger
}

// Node is a running server.
type Node struct {
	addr     string
	member   *member.Member
	parts    parts
	calendar *clock.Calendar
	log      *slog.Logger
	notice   time.Duration
	quits    atomic.Int32 // calls of Quit that are under way

	closers []func() // run last first
	closing sync.Once
	broken  chan error    // the listener's failure
	ended   chan struct{} // closed once outcome is set and everything is closed
	outcome error
}

// Start returns once the node has joined its cluster. ctx bounds only that. A node that has been part of the cluster
// waits out a bucket that does not answer; a new one fails, since its settings are the likelier cause.
func Start(ctx context.Context, o Options) (*Node, error) {
	if err := o.complete(); err != nil {
		return nil, err
	}
	return start(ctx, o)
}

func start(ctx context.Context, o Options) (*Node, error) {
	n := &Node{log: o.Log, notice: cmp.Or(o.Notice, DefaultNotice), broken: make(chan error, 1), ended: make(chan struct{})}
	if err := n.start(ctx, o); err != nil {
		if n.closeParts(); errors.Is(err, member.ErrOtherLife) {
			o.Log.Warn("the bucket has been replaced by another copy while the node waited to join, so it starts afresh")
			return start(ctx, o)
		}
		return nil, fmt.Errorf("node %s cannot start: %w", o.Name, err)
	}
	go n.supervise()
	return n, nil
}

func (o *Options) complete() error {
	if err := planner.CheckNames(o.Name, o.Zone); err != nil {
		return err
	}
	if o.Credential == nil || o.Bucket == nil || o.Journal == nil {
		return errors.New("a node needs a credential, a bucket and a journal folder")
	}
	if role := o.Credential.Identity().Role; role != creds.Node {
		return fmt.Errorf("the credential has the role %v: a node needs one with the role %v", role, creds.Node)
	}
	if o.Network == nil {
		o.Network = wire.TCP{}
	}
	if o.Clock == nil {
		o.Clock = clock.System{}
	}
	o.Release = cmp.Or(o.Release, level.Release)
	o.Random = cmp.Or(o.Random, ident.NewRandom())
	o.Log = cmp.Or(o.Log, slog.Default()).With("node", o.Name)
	return nil
}

func (n *Node) onClose(closer func()) { n.closers = append(n.closers, closer) }

func (n *Node) closeParts() {
	n.closing.Do(func() {
		for _, closer := range slices.Backward(n.closers) {
			closer()
		}
	})
}

func (n *Node) start(ctx context.Context, o Options) error {
	listener, err := o.Network.Listen(o.Listen)
	if err != nil {
		return fmt.Errorf("%w: stop what listens there, or choose another --listen", err)
	}
	n.onClose(func() { _ = listener.Close() })
	if n.addr, err = advertised(o.Advertise, listener.Addr()); err != nil {
		return err
	}

	// A new volume is stamped with the credential's cluster, so the bucket must confirm that first.
	store := config.NewStore(o.Bucket, o.Random)
	old := oldNodes{&o, n.addr, store}
	var loaded config.Stored
	var storeTime clock.Setting
	dated := bucket.WithDates(ctx, func(date time.Time) { storeTime = clock.SettingOf(o.Clock, date) })
	used, older, err := volume.Peek(o.Journal)
	if err == nil && (!used || older) {
		if loaded, err = load(dated, store, o, used); err == nil {
			err = old.refuseAnswering(ctx, loaded.Config)
		}
	}
	if err != nil {
		return err
	}
	if err := n.openFolders(o); err != nil {
		return err
	}
	if loaded.Config == nil {
		// If the bucket answers, whoever waits for Listening hears of a refusal first.
		glance, cancel := context.WithTimeout(dated, glanceTimeout)
		loaded, err = load(glance, store, o, false)
		if cancel(); err == nil {
			err = old.refuseAnswering(ctx, loaded.Config)
		}
		if err != nil && !errors.Is(err, config.ErrUnreachable) && !errors.Is(err, context.DeadlineExceeded) {
			return err
		}
	}
	if loaded.Config != nil {
		if err := n.checkVolume(o, loaded.Config); err != nil {
			return err
		}
	}
	if o.Listening != nil {
		o.Listening(n.addr)
	}
	if loaded.Config == nil {
		if loaded, err = load(dated, store, o, true); err != nil {
			return err
		}
		if err := n.checkVolume(o, loaded.Config); err != nil {
			return err
		}
	}

	n.calendar = clock.NewCalendar(o.Clock, storeTime)
	boot := ident.Mint[ident.Boot](o.Random)
	peers, err := n.connectParts(o, boot)
	if err != nil {
		return err
	}
	n.parts.refuse(loaded.Config)
	n.member = member.New(member.Options{
		Name: o.Name, Zone: o.Zone, Addr: n.addr, Volume: n.parts.volume.ID(), Boot: boot, Spot: o.Spot, Passing: o.Passing,
		Store: store, Loaded: loaded, Fenced: o.Fenced, Refuse: n.parts.refuse, MayRaise: old.refuseAny, Work: &n.parts,
		CopyAccess: func(ctx context.Context, c *config.Config) error { return watermark.CopyAccess(ctx, o.Bucket, c) },
		Server:     n.parts.server, Peers: peers, Clock: o.Clock, Calendar: n.calendar, Random: o.Random, Log: o.Log,
	})
	n.onClose(n.member.Close)
	n.startCutter(&o)
	n.parts.prober.Start(probe.Options{
		Self: boot, Config: n.member.Config, Sync: n.parts.journal.Probe, Echo: n.parts.router.Probe,
		CacheLatency: n.parts.local.DiskLatency, Bucket: o.Bucket, Grid: o.Clock.Grid(), Random: o.Random, Log: o.Log,
		Name: o.Name, Ask: n.parts.askTrial, FailingPut: n.parts.tier.FailingPut, ThrottledPut: n.parts.tier.ThrottledPut, Overdue: n.parts.tier.Overdue,
		Passed: n.parts.tier.RetryOvertaken, Retransmissions: n.parts.peers.Retransmissions,
	})
	control.Try.Handle(n.parts.server, n.parts.answerTrial)
	n.onClose(n.parts.prober.Close)
	var serving sync.WaitGroup
	serving.Go(func() {
		if err := n.parts.server.Serve(listener); err != nil {
			n.broken <- fmt.Errorf("listening at %s: %w", n.addr, err)
		}
	})
	// The connections go first, so that closing the parts says nothing to anyone, and no handler outlives its part.
	n.onClose(func() {
		peers.Close()
		n.parts.server.Close()
		serving.Wait()
	})
	if err := n.member.Join(ctx); err != nil {
		return err
	}
	n.keepWatermarks(o)
	o.Log.Info("joined", "addr", n.addr, "zone", o.Zone, "volume", n.parts.volume.ID(), "boot", boot)
	return nil
}

func (n *Node) checkVolume(o Options, c *config.Config) error {
	return cmp.Or(planner.CheckVolume(c, o.Name, o.Zone, n.parts.volume.ID()), checkLife(n.parts.volume, c))
}

func advertised(given string, listening net.Addr) (string, error) {
	addr := cmp.Or(given, listening.String())
	host, _, err := net.SplitHostPort(addr)
	if err != nil {
		return "", fmt.Errorf("the advertised address must be host:port: %w", err)
	}
	if ip, err := netip.ParseAddr(host); host == "" || err == nil && ip.IsUnspecified() {
		return "", fmt.Errorf("others cannot reach the node at %s: advertise one of this machine's addresses, with --advertise", addr)
	}
	return addr, nil
}

func load(ctx context.Context, store *config.Store, o Options, patient bool) (config.Stored, error) {
	loaded, err := store.Load(ctx)
	for patient && errors.Is(err, config.ErrUnreachable) {
		o.Log.Warn("waiting for the bucket", "error", err)
		loaded, err = store.Load(ctx)
	}
	if err == nil && loaded.Cluster != o.Credential.Cluster() {
		err = fmt.Errorf("the bucket holds cluster %v, but the credential is for cluster %v: use those that one `shoal format` made",
			loaded.Cluster, o.Credential.Cluster())
	}
	return loaded, err
}

func (n *Node) openFolders(o Options) (err error) {
	p := &n.parts
	p.volume, err = volume.Open(volume.Options{Disk: o.Journal, Cluster: o.Credential.Cluster(), Limit: o.JournalBytes, Random: o.Random, Log: o.Log})
	if err != nil {
		return err
	}
	n.onClose(func() { _ = p.volume.Close() }) // whatever was acknowledged has been synced
	o.Cache.Log = o.Log
	if p.local, err = cache.OpenLocal(o.Cache); err != nil {
		return err
	}
	n.onClose(p.local.Close)
	return nil
}

func (n *Node) connectParts(o Options, boot ident.Boot) (peers *wire.Client, err error) {
	p := &n.parts
	p.clock, p.release, p.serial = o.Clock, o.Release, o.Credential.Identity().Serial
	p.unreadable.clock = o.Clock
	kin := wire.Kin{Self: boot, Shares: func(ctx context.Context, peer ident.Boot) (bool, error) { return n.member.Shares(ctx, peer) }}
	p.audit = auditlog.NewWriter(auditlog.Options{Node: o.Name, Bucket: o.Bucket, Clock: o.Clock, Random: o.Random, Log: o.Log})
	p.server = wire.NewServer(wire.ServerOptions{Witness: p.audit, Credential: o.Credential, Log: o.Log, Observe: p.unreadable.observing(o.Observe), Kin: kin, Turnstile: o.Turnstile, Zone: o.Zone, Clock: o.Clock})
	peers = wire.NewClient(wire.ClientOptions{Network: o.Network, Credential: o.Credential, Self: p.server, SelfAddr: n.addr, Kin: kin, Zone: o.Zone, Clock: o.Clock})
	p.peers = peers
	var receipts *journal.Receipts
	if o.Receipts != nil {
		receipts = o.Receipts(p.volume.ID())
	}
	p.journal, err = journal.New(journal.Options{
		Receipts: receipts,
		Self:     boot, Zone: o.Zone, Volume: p.volume, Server: p.server, Peers: peers, Clock: o.Clock, Random: o.Random, Log: o.Log,
		NewerEpoch: func(epoch ident.Epoch, addr string) { n.member.HeardOf(epoch, addr) },
		Witness:    watermark.NewWitness(o.Bucket, o.Credential.Cluster()).Committed,
	})
	if err != nil {
		return nil, err
	}
	n.onClose(p.journal.Close)
	p.router = route.NewRouter(route.Options{Client: peers, Random: o.Random, Log: o.Log})
	p.router.Serve(p.server)
	cache.AnswerSiteCaches(p.server)
	p.router.PreconnectAsNode()
	p.server.AllowTunnels(o.Network, p.router.Has)
	n.onClose(p.router.Close)
	p.grantor = lease.NewGrantor(lease.GrantorOptions{
		Server: p.server, Clock: o.Clock, Random: o.Random, MaxLeases: o.MaxLeases, Log: o.Log,
		Attending: p.router.SetCrowd, Addr: n.addr, Nodes: func() []string { return p.router.Table().MayOwn() },
		Peers: peers, ForwarderShare: o.ForwarderShare, Forwarders: func() []string { return p.router.Table().ActiveBut(n.addr) },
	})
	n.onClose(p.grantor.Close)
	n.onClose(lease.NewRelay(p.server, peers, p.router.Has).Close)
	p.tier = tier.New(tier.Options{
		Bucket: shard.FenceDeletes(o.Bucket), Blocks: p.local, Random: o.Random, Log: o.Log, MemoryBytes: o.MetadataBytes, RunBytes: o.RunBytes, MergeBytes: o.BacklogBytes,
		LinkBusy: p.journal.Congested,
	})
	p.cache = cache.NewService(cache.Options{
		Self: o.Name, Zone: o.Zone, Local: p.local, Tier: p.tier, Router: p.router, Server: p.server, Peers: peers, Log: o.Log, InsertBytes: o.BacklogBytes,
		ClientsQueued: func() bool { return p.server.QueuedWithin(time.Second) },
		WithoutBucket: func() bool { return n.member.WithoutBucket() }, Bucket: o.Bucket, Cluster: o.Credential.Cluster(),
	})
	n.onClose(p.cache.Close)
	p.life = watermark.NewLifeRecorder(o.Bucket)
	var runJob treejob.Runner
	if o.NewJobRunner != nil {
		runJob = o.NewJobRunner(o, n.addr)
	}
	p.host = shard.NewHost(shard.Options{
		Self: boot, Journal: p.journal, Grantor: p.grantor, Tier: p.tier, Cache: p.cache, Router: p.router,
		OverlayBytes: o.BacklogBytes, PackBytes: o.BacklogBytes, WatchBytes: 3 * o.BacklogBytes, AuditBytes: o.AuditBytes,
		Server: p.server, Peers: peers, Clock: o.Clock, Calendar: n.calendar, Random: o.Random, Log: o.Log, FlushAfter: o.FlushAfter,
		RecordLife: p.life.Record, RunJob: runJob,
		BucketFails: func() bool { return p.outage.bucketFails(o.Clock.Now(), p.tier) || n.member.WithoutBucket() },
		ReadConfig: func(ctx context.Context) (*config.Config, error) {
			stored, err := config.NewStore(o.Bucket, o.Random).Load(ctx)
			return stored.Config, err
		},
	})
	n.onClose(p.host.Close)
	p.audit.Serve(p.server, p.host.ShipEvents)
	control.Observe.Handle(p.server, n.observe)
	fsop.ReportJobs.Handle(p.server, p.jobs.take)
	control.ListSlowCalls.Handle(p.server, p.listSlowCalls)
	return peers, nil
}

// supervise closes the node once it has finished or cannot go on.
func (n *Node) supervise() {
	select {
	case <-n.member.Finished():
		n.outcome = n.member.Outcome()
	case n.outcome = <-n.broken:
	case <-n.parts.volume.Failed():
		n.outcome = fmt.Errorf("the journal volume has failed: %w", n.parts.volume.Err())
	}
	n.closeParts()
	close(n.ended)
}

// Addr returns the advertised address.
func (n *Node) Addr() string { return n.addr }

// Config returns the latest configuration that the node knows.
func (n *Node) Config() *config.Config { return n.member.Config() }

// Wait returns once the node has stopped and freed its folders. It returns nil only if the configuration no longer
// names the node's volume, because the node has drained or the cluster has stopped cleanly.
func (n *Node) Wait() error {
	<-n.ended
	return n.outcome
}

// Drain hands off all that the node has, and then returns as Wait does. If the step would leave one zone, or is
// undone, it fails and the node goes on serving. If ctx ends the drain goes on.
func (n *Node) Drain(ctx context.Context) error { return n.afterLeaving(n.member.Drain(ctx)) }

// Restart is like Drain, but keeps the volume in the cluster, and gives ErrRestart once nothing waits for this process.
func (n *Node) Restart(ctx context.Context) error { return n.afterLeaving(n.member.Restart(ctx)) }

// RestartInTurn is Restart, but waits for a step that would leave one zone to become possible.
func (n *Node) RestartInTurn(ctx context.Context) error {
	return n.afterLeaving(n.member.RestartInTurn(ctx))
}

func (n *Node) afterLeaving(err error) error {
	select {
	case <-n.member.Finished():
		return n.Wait()
	default:
		return err
	}
}

// Close stops the node abruptly, as a crash would, and waits for its goroutines.
func (n *Node) Close() {
	n.member.Abandon()
	<-n.ended
}

// Stats holds a node's figures. Counts are since it started.
type Stats struct {
	Member  member.Stats
	Volume  volume.Stats
	Journal journal.Stats
	Leases  lease.Stats
	Tier    tier.Stats
	Cache   cache.Stats
	Reads   wire.ReadTraffic
}

// Stats returns the node's figures. It is cheap enough for every scrape.
func (n *Node) Stats() Stats {
	p := &n.parts
	return Stats{n.member.Stats(), p.volume.Stats(), p.journal.Stats(), p.grantor.Stats(), p.tier.Stats(), p.cache.Stats(), p.server.ReadTraffic()}
}

// Syncs returns how many writes the journal has made. It costs less than Stats.
func (n *Node) Syncs() int64 { return n.parts.volume.Syncs() }
