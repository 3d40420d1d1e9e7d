package lease

import (
	"cmp"
	"context"
	"log/slog"
	"math"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/shoal-fs/shoal/internal/clock"
	"github.com/shoal-fs/shoal/internal/ident"
	"github.com/shoal-fs/shoal/internal/wire"
)

const (
	defaultMaxLeases = 4 << 20
	// maxTableLeases bounds one shard's part, and with it what a handoff carries.
	maxTableLeases = 1 << 18
	maxHolders     = math.MaxUint16
	evictBatch     = 128

	// forgetAfter is the silence that ends a term.
	forgetAfter = 10 * time.Minute
	sweepEvery  = time.Minute
	// forwardFor is how long heartbeats are told where a shard went.
	forwardFor = 30 * time.Second
)

// GrantorOptions configures a Grantor.
type GrantorOptions struct {
	Server *wire.Server
	Clock  clock.Clock
	Random *rand.Rand
	// MaxLeases bounds the leased keys, at about 90 bytes each. A key with several holders counts for as much as its
	// holder set takes. Zero means about four million.
	MaxLeases int
	Log       *slog.Logger
}

// Stats describes a Grantor.
type Stats struct {
	Revocations uint64 // keys revoked, once for each holder, for changes and evictions alike
	Evictions   uint64 // keys revoked to make room
	Lapses      uint64 // terms ended by a missed revocation
	Leases      int    // as MaxLeases counts them
	Holders     int
}

// Grantor gives out the leases of all the shards that one node owns.
type Grantor struct {
	id        grantorID
	clock     clock.Clock
	random    *rand.Rand
	log       *slog.Logger
	maxLeases int
	closed    context.Context //nolint:containedctx // the grantor's lifetime
	close     context.CancelFunc
	sweeper   sync.WaitGroup

	// mu guards all below, and every Table, Recall, session and holding.
	mu         sync.Mutex
	tables     map[ident.Shard]*Table
	forwards   map[ident.Shard]forward
	sessions   map[ident.Client]*session
	heat       heat
	lastNotice noticeID
	evicting   int // keys whose eviction is not confirmed yet
	stats      Stats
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
		maxLeases: cmp.Or(opts.MaxLeases, defaultMaxLeases),
		tables:    map[ident.Shard]*Table{},
		forwards:  map[ident.Shard]forward{},
		sessions:  map[ident.Client]*session{},
	}
	g.closed, g.close = context.WithCancel(context.Background())
	pollMethod.Handle(opts.Server, g.servePoll)
	confirmMethod.Handle(opts.Server, g.serveConfirm)
	renewMethod.Handle(opts.Server, g.serveRenew)
	renewManyMethod.Handle(opts.Server, g.serveRenewMany)
	leaveMethod.Handle(opts.Server, g.serveLeave)
	g.sweeper.Go(func() {
		for clock.Sleep(g.closed, sweepEvery) == nil {
			g.sweep()
		}
	})
	return g
}

// Stats returns the counts so far.
func (g *Grantor) Stats() Stats {
	g.mu.Lock()
	defer g.mu.Unlock()
	stats := g.stats
	stats.Holders = len(g.sessions)
	return stats
}

// Close closes every table, and ends the polls.
func (g *Grantor) Close() {
	g.close()
	g.sweeper.Wait()
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, t := range g.tables {
		t.shut()
	}
}

// sweep forgets holders that have long been silent.
func (g *Grantor) sweep() {
	g.mu.Lock()
	defer g.mu.Unlock()
	now := g.clock.Now()
	for id, s := range g.sessions {
		for _, h := range s.holdings {
			if now.Sub(h.until) > forgetAfter {
				h.end()
			}
		}
		if len(s.holdings) == 0 && now.Sub(s.seen) > sweepEvery {
			delete(g.sessions, id)
		}
	}
}

// makeRoom starts to revoke old leases once the node or t is nearly full. It reports whether t may grant now.
func (g *Grantor) makeRoom(t *Table, now clock.Instant) bool {
	nearly := func(limit int) int { return limit - limit/8 }
	switch {
	case g.evicting > g.maxLeases/8:
	case t.sets.weight >= nearly(maxTableLeases):
		t.evict(now)
	case g.stats.Leases >= nearly(g.maxLeases):
		largest := t
		for _, other := range g.tables {
			if other.sets.weight > largest.sets.weight {
				largest = other
			}
		}
		largest.evict(now)
	}
	return !t.full()
}
