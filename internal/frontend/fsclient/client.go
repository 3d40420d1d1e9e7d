// Package fsclient is a client of the file system by inode number. The mount and the public client both stand on it.
//
// Every call is linearizable, and is retried through moves and failures until it has an answer. Errors are bare
// syscall.Errno values: EINTR once ctx ends, ENOTCONN once the client is closed, ESTALE for an inode that is gone.
// Once a call has returned, its change has either happened or never will. If no owner answers, that takes fsop.OverAfter.
// Reads check no permissions. Slices in answers are shared with the cache and must not be changed.
package fsclient

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/level"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/frontend/diskcache"
	"github.com/shoal-fs/shoal/internal/frontend/sitecache"
	"github.com/shoal-fs/shoal/internal/proto/cache"
	"github.com/shoal-fs/shoal/internal/proto/config"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/proto/lease"
	"github.com/shoal-fs/shoal/internal/proto/route"
)

const (
	defaultCacheBytes = 512 << 20
	minMetadataBytes  = 1 << 20
	// nominalCapacity is 1 EiB and a little. Older programs count free space in 32 bits, where a power of two would be zero.
	// This leaves them a large positive count of bytes, blocks, KiB or MiB.
	nominalCapacity = 1<<60 + 1<<39 + 1<<30
)

// Options configures a Client. Only Addrs and Credential are required.
type Options struct {
	Addrs      []string // of any nodes
	Credential *creds.Credential
	Zone       ident.Zone
	Network    wire.Network
	Clock      clock.Clock
	Random     *rand.Rand // safe for concurrent use
	CacheBytes int64      // bounds cached file data, 512 MiB if zero; metadata may take a quarter as much again
	DiskCache  diskcache.Options
	// ReadOnly refuses changes, even if the credential allows them.
	ReadOnly bool
	// Via has the addresses of site caches, through which file data is read.
	Via      []string
	Observer Observer
	// LetGo is needed with an Observer, which is not told of the keys that this client's own changes outdate. It is called
	// before each change, when Until is already zero on those. It reports whether the second cache holds nothing under
	// them that the change makes wrong; otherwise they are revoked as usual. Their later revocations still come.
	LetGo func(keys []fsop.Key) bool
	// WriteObserver may be nil. A write lease is then released as soon as it is recalled.
	WriteObserver WriteObserver
	// AwaitCloses is for a user that hears of a close only a moment after it. It returns once every file of the shard
	// that had been closed before the call has had its File.UnlockAll. It may be nil.
	// It need not wait for reads, if it returns them.
	AwaitCloses func(context.Context, ident.Shard) ([]fsop.LingeringRead, error)
	Log         *slog.Logger
	// Secret, if set, lets a later process go on as the same client.
	Secret wire.Secret
	// FirstSerial is as in wire.ClientOptions.
	FirstSerial uint64
	// Life, if set, lets such a process keep to the same copy of the file system.
	Life *wire.Life
	// Trace, if set, keeps a trace for such a process until it is erased. It must not block.
	Trace func(Trace) (erase func())
	// Debt is the same for a debt.
	Debt func(Debt) (erase func())
	// Loss is the same for a lost write that its owner has yet to hear of.
	Loss func(fsop.WriteLease) (erase func())
	// Draft, if set, makes the record in which such a process finds a draft. It must not block.
	Draft func(Draft) DraftRecord
	// Witnessing, if set, keeps the positions that the client has seen for such a process.
	Witnessing Witnessing
	// Predecessor is set for such a process. Dial then returns at once, and calls wait for the cluster.
	Predecessor *Predecessor
	// GoOnAfter, if set, has Dial return a client after this long even if no node has answered. Calls then wait for the cluster.
	GoOnAfter time.Duration
	// Background is for a job that no program waits for. Its changes give way to other clients', and bring no leases.
	Background bool
	// CountJobs may be nil.
	CountJobs JobCounter
	// PID is the process that operators see, this one if zero.
	PID int
	// Release and WritableMappings are as in wire.Build. The former is level.Release by default.
	Release          string
	WritableMappings bool
}

// Client is safe for concurrent use.
type Client struct {
	files  sync.Map // of *File
	id     ident.Client
	facts  Facts
	clock  clock.Clock
	log    *slog.Logger
	wire   *wire.Client
	router *route.Router
	chunks *cache.Reader
	via    *sitecache.Client // or nil
	holder *lease.Holder
	letGo  func(keys []fsop.Key) bool
	// inDoubtUntil is, for each shard, when no change of a predecessor can still be logged.
	inDoubtUntil map[ident.Shard]clock.Instant
	// withdrawn has a channel for each shard on which a predecessor left traces.
	withdrawn map[ident.Shard]chan struct{}
	trace     func(Trace) (erase func())
	keepDebt  func(Debt) (erase func())

	meta    metadata
	data    dataCache
	flights flights
	tickets tickets
	early   earlyAnswers
	opened  openFiles
	locks   lockTable
	// namedAt is a clock.Instant: the start of the last round in which every open inode was named to its owner.
	namedAt atomic.Int64

	writeLeases writeLeases
	turns       inodeTurns

	forecast  forecast
	trees     smallTrees
	removals  removals
	drafts    drafts
	sequences sequences
	scout     scout
	distance  distance
	spaces    spaces
	slowings  slowings
	finality  finality
	refunds   refunds
	making    making
	closings  closings
	losses    losses

	requests, fetches, fetchedBytes, freshBytes, earlyAnswers atomic.Uint64

	background *background // or nil
	writeLanes writeLanes
	chains     chains

	life    context.Context //nolint:containedctx // the client's lifetime
	stop    context.CancelFunc
	spawnMu sync.RWMutex // orders begin and Close
	running sync.WaitGroup
	closed  chan struct{}
}

// Dial returns once a node has sent the routing table. Its errors are not errnos.
func Dial(ctx context.Context, opts Options) (*Client, error) {
	switch {
	case len(opts.Addrs) == 0:
		return nil, errors.New("no node address was given")
	case opts.Credential == nil:
		return nil, errors.New("no credential was given")
	case opts.CacheBytes < 0:
		return nil, fmt.Errorf("the cache size is negative: %d", opts.CacheBytes)
	}
	if err := errors.Join(opts.DiskCache.Validate(), sitecache.CheckAddrs(opts.Via)); err != nil {
		return nil, err
	}
	random := cmp.Or(opts.Random, ident.NewRandom())
	c := &Client{
		clock: cmp.Or[clock.Clock](opts.Clock, clock.System{}),
		log:   cmp.Or(opts.Log, slog.New(slog.DiscardHandler)),
		facts: Facts{
			ReadOnly:   opts.ReadOnly || opts.Credential.Identity().Role == creds.ReadOnly,
			SquashRoot: opts.Credential.Identity().SquashRoot,
			Root:       opts.Credential.Identity().Root(),
			Cluster:    opts.Credential.Cluster(),
			Capacity:   nominalCapacity,
		},
	}
	if opts.Background {
		c.background = newBackground()
	}
	c.closed = make(chan struct{})
	c.life, c.stop = context.WithCancel(context.Background())
	host, _ := os.Hostname() // the name is only a label
	var handshakes *wire.Handshakes
	if _, real := c.clock.(clock.System); real { // Simulated clients share a process, but stand for many.
		handshakes = wire.ProcessHandshakes()
	}
	c.wire = wire.NewClient(wire.ClientOptions{
		Handshakes: handshakes,
		Network:    cmp.Or[wire.Network](opts.Network, wire.TCP{}), Credential: opts.Credential, Clock: c.clock, Zone: opts.Zone,
		Name: fmt.Sprint(host, ":", cmp.Or(opts.PID, os.Getpid())), Secret: opts.Secret, FirstSerial: opts.FirstSerial,
		Life: cmp.Or(opts.Life, new(wire.Life)), OnNotice: c.noticeTaker(opts.CountJobs),
		Build: wire.Build{Release: cmp.Or(opts.Release, level.Release), WritableMappings: opts.WritableMappings},
	})
	c.id = c.wire.ID()
	c.slowings.host, c.slowings.buckets = host, map[config.Slowing]tokenBuckets{}
	c.router = route.NewRouter(route.Options{Client: c.wire, Seeds: opts.Addrs, Proven: opts.Predecessor != nil, Random: random, Log: c.log})
	c.chunks = cache.NewReader(cache.ReaderOptions{Router: c.router, Client: c.wire, Zone: opts.Zone, Random: random, Far: c.distance.isFar})
	c.via = sitecache.NewClient(opts.Via, wire.ClientOptions{
		Network: cmp.Or[wire.Network](opts.Network, wire.TCP{}), Credential: opts.Credential, Clock: c.clock, Name: c.wire.NameAtNodes(),
	}, c.router, c.log)
	c.namedAt.Store(int64(c.clock.Now()))
	c.holder = lease.NewHolder(lease.HolderOptions{
		ID: c.id, Client: c.wire, Routes: c.router, Clock: c.clock, Drop: c.drop, Observer: opts.Observer, Behind: c.behind,
		RoundTrip: c.distance.roundTrip, Crowd: c.router.Crowd,
	})
	if c.letGo = opts.LetGo; c.letGo == nil {
		c.letGo = func([]fsop.Key) bool { return opts.Observer == nil }
	}
	c.data.windows.limit, c.data.windows.left = cmp.Or(opts.CacheBytes, defaultCacheBytes), (*window).leaveCache
	c.data.disk = diskcache.Open(opts.DiskCache, c.log)
	c.meta.setLimit(max(c.data.windows.limit/4, minMetadataBytes))
	c.scout.init(c, opts.Observer != nil)
	c.locks.awaitCloses, c.locks.watched = opts.AwaitCloses, map[ident.Shard]bool{}
	c.writeLeases.observer, c.trace, c.keepDebt, c.losses.keep = opts.WriteObserver, opts.Trace, opts.Debt, opts.Loss
	c.turns.byInode = map[ident.Ino]*inodeTurn{}
	c.drafts.init(&opts, c.closings.owes)
	c.spaces.known, c.spaces.asking = map[ident.Project]knownSpace{}, map[ident.Ino]*spaceQuestion{}
	c.tickets.init(c.clock.Now())
	c.tickets.evidence.save = opts.Witnessing
	if opts.Predecessor != nil {
		c.resumeFromPredecessor(opts.Predecessor)
	} else if err := c.awaitTable(ctx, opts.GoOnAfter); err != nil {
		c.Close()
		return nil, fmt.Errorf("cannot reach the cluster at %s: %w", strings.Join(opts.Addrs, ", "), err)
	}
	c.meetNodes(random, opts.Addrs)
	c.spawn(c.followNodes)
	c.spawn(func() { c.router.FollowContacts(c.life, c.holder.SetContacts) })
	c.spawn(c.keep)
	c.router.PreconnectAsClient(c.holder.Follow)
	return c, nil
}

// awaitTable waits for the first routing table. With a limit, only a refusal or the end of ctx is an error.
func (c *Client) awaitTable(ctx context.Context, limit time.Duration) error {
	if limit <= 0 {
		return c.router.Ready(ctx)
	}
	silence := fmt.Errorf("no node has answered in %v", limit)
	ctx, cancel := context.WithTimeoutCause(ctx, limit, silence)
	defer cancel()
	err := c.router.Ready(ctx)
	if errors.Is(err, silence) {
		c.log.Warn("the cluster has not been reached yet, so calls will wait for it", "cause", err)
		return nil
	}
	return err
}

// Close gives up the client's leases, so that no writer waits for them. The Observer's cache must be out of use.
// File locks and write leases that are still held stay, for a successor, until a rival breaks them.
// It returns once every change that was under way is over.
func (c *Client) Close() {
	if c.trace == nil { // No successor takes the open files over.
		for _, ino := range c.opened.takeCharged() {
			c.refund(ino)
		}
		c.closeWritten()
		c.making.giveUpAll()
	}
	c.finishTelling()
	c.spawnMu.Lock()
	first := c.life.Err() == nil
	c.stop()
	c.spawnMu.Unlock()
	if first {
		c.router.Close()
		c.holder.Close()
		c.wire.Close()
		c.via.Close()
		c.running.Wait()
		c.data.disk.Close()
		close(c.closed)
	}
	<-c.closed
}

// spawn runs a task that ends with c.life. Once the client is closed, the task fails at once, so it runs in place.
func (c *Client) spawn(task func()) {
	if !c.begin() {
		task()
		return
	}
	go func() {
		defer c.running.Done()
		task()
	}()
}

// begin has Close wait for a call of c.running.Done, unless the client is closed already.
func (c *Client) begin() (open bool) {
	c.spawnMu.RLock()
	defer c.spawnMu.RUnlock()
	if open = c.life.Err() == nil; open {
		c.running.Add(1)
	}
	return open
}

// Facts is what statfs shows, and what the credential allows.
type Facts struct {
	ReadOnly   bool      // the credential or the options allow no changes
	SquashRoot bool      // owners take user and group 0 for nobody
	Capacity   uint64    // in bytes, all free: nominal, since a bucket has no end
	Root       ident.Ino // of the tree, or of the one project that the credential reaches
	Cluster    ident.Cluster
}

// Facts needs no message.
func (c *Client) Facts() Facts { return c.facts }

// ID returns what owners know the client by.
func (c *Client) ID() ident.Client { return c.id }

// Stats counts what the client's caches could not answer.
type Stats struct {
	Requests     uint64 // reads and changes sent to owners, not counting retries
	Fetches      uint64 // pieces of files asked of the nodes' caches or logs, not counting retries and hedges
	FetchedBytes uint64 // into the cache, read-ahead included
	FreshBytes   uint64 // those of them that came straight from an owner's log
	EarlyAnswers uint64 // changes whose replicas answered before the owner did
}

// DiskCacheStats returns zeros if there is no such cache.
func (c *Client) DiskCacheStats() diskcache.Stats { return c.data.disk.Stats() }

// SiteCacheStats returns zeros if there is no such cache.
func (c *Client) SiteCacheStats() sitecache.ClientStats { return c.via.Stats() }

// Stats returns the counts so far.
func (c *Client) Stats() Stats {
	return Stats{c.requests.Load(), c.fetches.Load(), c.fetchedBytes.Load(), c.freshBytes.Load(), c.earlyAnswers.Load()}
}

type providedKey struct{}

// Provide returns a context with which the public client.Dial takes over c, and connects to nothing itself.
// That is how a client.FS gets a simulated network and clock.
func Provide(ctx context.Context, c *Client) context.Context {
	return context.WithValue(ctx, providedKey{}, c)
}

// Provided returns the client given to Provide, or nil.
func Provided(ctx context.Context) *Client {
	c, _ := ctx.Value(providedKey{}).(*Client)
	return c
}
