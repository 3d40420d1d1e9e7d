package lease

import (
	"cmp"
	"context"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/limit"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

const (
	defaultMaxLeases = 4 << 20
	maxHolders       = 1 << 18 // A farm of 100,000 may crash and come back before its dead are forgotten.
	evictBatch       = 128

	// forgetAfter is the silence that ends a term.
	forgetAfter = 10 * time.Minute
	sweepEvery  = time.Minute
	// forwardFor is how long heartbeats are told where a shard went.
	forwardFor = 30 * time.Second
)

// maxTableLeases bounds one shard's part, and with it what a handoff carries.
var maxTableLeases = limit.Declare[int64]("leases of a shard", 1<<18, 16)

// GrantorOptions configures a Grantor.
type GrantorOptions struct {
	Server *wire.Server
	Clock  clock.Clock
	Random *rand.Rand
	// MaxLeases bounds the leased keys, at about 90 bytes each. A key with several holders counts for as much as its
	// holder set takes. Zero means about four million.
	MaxLeases int
	// Nodes, if set, returns those that can have shards, in an order on which all agree. It is needed for holders with contacts.
	Nodes func() []string
	// Attending, if set, is told every few seconds how many holders the cluster has.
	Attending func(holders int)
	// Addr is this node's own.
	Addr string
	// Forwarders, if set, returns a new list of the other nodes that may carry revocations. Peers calls them.
	Forwarders func() []string
	Peers      *wire.Client
	// ForwarderShare is the fewest holders for which a forwarder is called. Zero means the measured default.
	ForwarderShare int
	Log            *slog.Logger
}

// Stats describes a Grantor.
type Stats struct {
	Revocations uint64 // keys revoked, once for each holder, for changes and evictions alike
	Evictions   uint64 // keys revoked to make room
	Lapses      uint64 // terms ended by a missed revocation
	Carried     uint64 // confirmations that came by way of a forwarder
	Leases      int    // as MaxLeases counts them
	Holders     int
}

// Grantor gives out the leases of all the shards that one node owns. A heartbeat locks only its holder's session, and a
// grant, a recall or a handoff only its table and one session at a time. The order is Table.mu, censusTaker.mu, Grantor.mu, session.mu.
type Grantor struct {
	id        grantorID
	clock     clock.Clock
	random    *rand.Rand
	log       *slog.Logger
	maxLeases int64
	closed    context.Context //nolint:containedctx // the grantor's lifetime
	close     context.CancelFunc
	running   sync.WaitGroup

	peers             *wire.Client
	addr              string
	nodes, forwarders func() []string
	register          register
	forwarderShare    int

	places     [ident.MaxShards]place
	lastNotice atomic.Uint64 // raised under the lock of the session that the notice is for
	leases     atomic.Int64  // the weight of all holder sets
	evicting   atomic.Int64  // keys whose eviction is not confirmed yet

	informed atomic.Bool
	census   censusTaker

	revocations, evictions, lapses, carried atomic.Uint64
	slow                                    suspensions

	mu       sync.RWMutex
	sessions map[ident.Client]*session
	seats    []*Table // the tables that may have terms, by Table.seat; nil where free
}

// place is where heartbeats find a shard.
type place struct {
	table   atomic.Pointer[Table]
	forward atomic.Pointer[forward]
}

// forward records a handoff.
type forward struct {
	addr string
	at   clock.Instant
}

// NewGrantor registers the handlers that holders call.
func NewGrantor(opts GrantorOptions) *Grantor {
	g := &Grantor{
		id:        ident.Mint[grantorID](opts.Random),
		clock:     opts.Clock,
		random:    opts.Random,
		log:       cmp.Or(opts.Log, slog.New(slog.DiscardHandler)),
		maxLeases: int64(cmp.Or(opts.MaxLeases, defaultMaxLeases)),
		sessions:  map[ident.Client]*session{},

		addr: opts.Addr, nodes: opts.Nodes, register: register{lists: map[grantorID]datedAttendance{}},
		peers: opts.Peers, forwarders: opts.Forwarders, forwarderShare: cmp.Or(opts.ForwarderShare, defaultForwarderShare),
	}
	g.census.sent, g.census.got = map[string]sentCensus{}, map[string]gotCensus{}
	g.closed, g.close = context.WithCancel(context.Background())
	pollMethod.Handle(opts.Server, g.servePoll)
	confirmMethod.Handle(opts.Server, g.serveConfirm)
	renewMethod.Handle(opts.Server, g.serveRenew)
	renewManyMethod.Handle(opts.Server, g.serveRenewMany)
	carryMethod.Handle(opts.Server, g.serveCarry)
	reachMethod.Handle(opts.Server, g.serveReach)
	restMethod.Handle(opts.Server, g.serveRest)
	leaveMethod.Handle(opts.Server, g.serveLeave)
	giveBackMethod.Handle(opts.Server, g.serveGiveBack)
	attendanceMethod.Handle(opts.Server, g.serveAttendance)
	if g.nodes != nil {
		g.running.Go(func() { g.shareAttendance(opts.Attending) })
	}
	g.running.Go(func() {
		for clock.Sleep(g.closed, sweepEvery) == nil {
			g.sweep()
		}
	})
	return g
}

// Stats returns the counts so far.
func (g *Grantor) Stats() Stats {
	g.mu.RLock()
	defer g.mu.RUnlock()
	return Stats{g.revocations.Load(), g.evictions.Load(), g.lapses.Load(), g.carried.Load(), int(g.leases.Load()), len(g.sessions)}
}

// Close closes every table, and ends the polls.
func (g *Grantor) Close() {
	g.close()
	for _, t := range g.tables() {
		t.Close()
	}
	g.running.Wait()
	g.mu.RLock()
	defer g.mu.RUnlock()
	for _, s := range g.sessions {
		s.endPoll()
	}
}

func (g *Grantor) tables() []*Table {
	g.mu.RLock()
	defer g.mu.RUnlock()
	return slices.DeleteFunc(slices.Clone(g.seats), func(t *Table) bool { return t == nil })
}

// sweep forgets holders that have long been silent.
func (g *Grantor) sweep() {
	now := g.clock.Now()
	longestSilence := fsop.KeepSilentFor
	if g.Stats().Holders > maxHolders/2 { // the dead must leave room for the living
		longestSilence = forgetAfter
	}
	for _, t := range g.tables() {
		t.sweep(now, longestSilence)
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	for id, s := range g.sessions {
		s.mu.Lock()
		unseen := now.Sub(s.seen)
		if s.forgotten = s.held == 0 && unseen > sweepEvery && !s.awaited(now, longestSilence) && (!s.asked || unseen > forgetAfter); s.forgotten {
			delete(g.sessions, id)
		}
		s.mu.Unlock()
	}
}

// makeRoom starts to revoke old leases once the node or t is nearly full. The caller holds no table's lock.
func (g *Grantor) makeRoom(t *Table, now clock.Instant) {
	nearly := func(limit int64) int64 { return limit - limit/8 }
	switch {
	case g.evicting.Load() > g.maxLeases/8:
	case t.weight.Load() >= nearly(maxTableLeases.Value()):
		t.evict(now)
	case g.leases.Load() >= nearly(g.maxLeases):
		largest := t
		for _, other := range g.tables() {
			if other.weight.Load() > largest.weight.Load() {
				largest = other
			}
		}
		largest.evict(now)
	}
}
