package route

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shoal-fs/shoal/internal/base/calltrace"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/wire"
)

// Options configures a Router.
type Options struct {
	Client *wire.Client
	// Seeds are addresses from which to fetch the first table, and later ones if no known node answers. A router
	// without them is fed by Update alone.
	Seeds []string
	// Proven says that the seeds have led to this cluster before, so a stranger among them is no sign of a mistake.
	Proven bool
	Random *rand.Rand // safe for concurrent use
	Log    *slog.Logger
}

// Router sends work to the owners of shards. It only guesses: an owner checks for itself that it serves a shard.
type Router struct {
	client *wire.Client
	self   func() ident.Client
	seeds  []string
	proven bool
	random *rand.Rand
	log    *slog.Logger

	ctx           context.Context // ended by Close
	cancel        context.CancelCauseFunc
	goroutines    sync.WaitGroup
	refreshWanted chan struct{} // holds at most one wish
	crowdChanged  chan struct{} // holds at most one signal, for FollowContacts
	tries         tries
	detours       detours
	complaints    complaints
	timings       timings
	untold, told  calltrace.Log        // a client's own slow calls; those that a node has heard of
	crowd, hellos atomic.Uint32        // as in delta, and in Hellos
	smallEchoes   atomic.Int64         // that may be sent before the next large one
	view          atomic.Pointer[view] // replaced under mu

	mu           sync.Mutex
	server       *wire.Server  // set once, by Serve
	history      []*Table      // if serving: the latest tables, oldest first
	fetchFailure error         // of the latest refresh
	refused      chan struct{} // closed when the seeds refuse to give the first table
}

// view is a table, and what has been learnt beside it.
type view struct {
	table    *Table
	hints    []atomic.Pointer[string] // by shard: an address to prefer to the table's
	woken    atomic.Pointer[woken]
	replaced chan struct{}
}

func newView(table *Table) *view {
	return &view{table: table, hints: make([]atomic.Pointer[string], table.Shards()), replaced: make(chan struct{})}
}

var errClosed = wire.Errorf(wire.Failed, "the router is closed")

// NewRouter makes a router. Given seeds, it starts to fetch the table and to follow its changes.
func NewRouter(options Options) *Router {
	r := &Router{
		client:        options.Client,
		self:          sync.OnceValue(options.Client.ID),
		seeds:         options.Seeds,
		proven:        options.Proven,
		random:        options.Random,
		log:           options.Log,
		refreshWanted: make(chan struct{}, 1),
		crowdChanged:  make(chan struct{}, 1),
		refused:       make(chan struct{}),
		detours:       detours{troubled: map[string]bool{}},
		complaints:    complaints{last: map[complaint]time.Time{}},
	}
	if r.log == nil {
		r.log = slog.New(slog.DiscardHandler)
	}
	r.ctx, r.cancel = context.WithCancelCause(context.Background())
	r.view.Store(newView(new(Table)))
	r.tries.init(r) // last, since its timer reads the view
	if len(r.seeds) > 0 {
		r.Refresh()
		r.goroutines.Go(r.refreshWhenWanted)
		r.goroutines.Go(r.follow)
	}
	return r
}

// Close makes every running and later Do fail.
func (r *Router) Close() {
	r.detours.mu.Lock()
	r.cancel(errClosed)
	r.detours.mu.Unlock()
	r.tries.close()
	r.goroutines.Wait()
}

// Table returns the newest table known. Until the router is ready that is an empty one, of epoch zero.
func (r *Router) Table() *Table { return r.view.Load().table }

// Update installs a table, unless one as new is known, and has the client refuse the servers that it revokes.
func (r *Router) Update(table *Table) {
	r.mu.Lock()
	defer r.mu.Unlock()
	old := r.view.Load()
	if table.Epoch <= old.table.Epoch {
		return
	}
	r.client.SetLevel(table.Level) // an old node that wakes would refuse the new level's methods for good
	v := newView(table)
	for i := range min(len(old.hints), len(v.hints)) {
		// A hint may be ahead of the table, so it stands until the table says something new and different.
		shard, hint := ident.Shard(i), old.hints[i].Load()
		if hint == nil {
			continue
		}
		if _, coming := table.Owners(shard); *hint == coming || table.sameOwners(old.table, shard) {
			v.hints[i].Store(hint)
		}
	}
	r.view.Store(v)
	r.remember(table)
	if !slices.Equal(table.Revoked, old.table.Revoked) {
		r.client.SetRevoked(table.Revoked)
	}
	close(old.replaced)
	r.tries.abandonMoved()
}

// Next waits for a table newer than the epoch.
func (r *Router) Next(ctx context.Context, after ident.Epoch) (*Table, error) {
	for {
		v := r.view.Load()
		if v.table.Epoch > after {
			return v.table, nil
		}
		select {
		case <-v.replaced:
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		case <-r.ctx.Done():
			return nil, errClosed
		}
	}
}

// Ready waits for the first table. It gives up early if the seeds refuse this client.
func (r *Router) Ready(ctx context.Context) error {
	v := r.view.Load()
	if v.table.Epoch > 0 {
		return nil
	}
	select {
	case <-v.replaced:
		return nil
	case <-r.ctx.Done():
		return errClosed
	case <-r.refused:
	case <-ctx.Done():
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	switch {
	case ctx.Err() == nil:
		return r.fetchFailure
	case r.fetchFailure != nil:
		return fmt.Errorf("%w, with no routing table yet: %s", context.Cause(ctx), r.fetchFailure.Error())
	default:
		return context.Cause(ctx)
	}
}

// Addr returns the best guess at where the shard is served, or nothing if it has no owner.
func (r *Router) Addr(shard ident.Shard) string { return r.view.Load().addr(shard) }

func (v *view) addr(shard ident.Shard) string {
	if int(shard) >= len(v.hints) {
		return ""
	}
	if hint := v.hints[shard].Load(); hint != nil {
		return *hint
	}
	return v.table.addr(cmp.Or(v.allWoken()[shard], v.table.shards[shard].serving))
}

// Has reports whether a node in the newest table has the address.
func (r *Router) Has(addr string) bool { return r.Table().Has(addr) }

// Hint corrects Addr, until the address fails or a new table moves the shard elsewhere.
func (r *Router) Hint(shard ident.Shard, addr string) {
	v := r.view.Load()
	if int(shard) >= len(v.hints) || addr == "" {
		return
	}
	v.hints[shard].Store(&addr)
	if !v.mayServe(shard, addr) {
		r.Refresh()
	}
}

func (v *view) dropHint(shard ident.Shard, addr string) {
	if int(shard) < len(v.hints) {
		if hint := v.hints[shard].Load(); hint != nil && *hint == addr {
			v.hints[shard].CompareAndSwap(hint, nil)
		}
	}
}
