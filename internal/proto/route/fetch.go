package route

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/level"
	"github.com/shoal-fs/shoal/internal/base/retry"
	"github.com/shoal-fs/shoal/internal/base/waits"
	"github.com/shoal-fs/shoal/internal/base/wire"
)

const (
	// hedgeAfter is how long one node may take to give its table before the next is asked too. From the third that is
	// awaited at once it grows, or a crowd would ask every node of a busy cluster.
	hedgeAfter = 50 * time.Millisecond
	// agreeingNodes is how many nodes with nothing newer end a refresh. One alone may be cut off from the rest.
	agreeingNodes = 2
	// refreshGap and pollGap bound the load that a client puts on the nodes.
	refreshGap = 100 * time.Millisecond
	pollGap    = 500 * time.Millisecond
	// The gap is at least refreshEach for each client of the cluster, and vainRefreshEach if there was no newer table, since all
	// may wait for the same slow node. They still hear of a new table by their long polls.
	refreshEach, vainRefreshEach = 500 * time.Microsecond, 2 * time.Millisecond
	// The gap is longer if nodes were slow to say that they have nothing newer, since each slow call asks for a refresh.
	slowRefreshFactor, longestRefreshGap = 16, waits.News
)

// Refresh has the router look for a newer table soon. It never blocks, and wishes are merged.
func (r *Router) Refresh() {
	select {
	case r.refreshWanted <- struct{}{}:
	default:
	}
}

func (r *Router) refreshWhenWanted() {
	for {
		select {
		case <-r.refreshWanted:
		case <-r.ctx.Done():
			return
		}
		had, each := r.Table(), refreshEach
		inVain, failure := r.refresh()
		if r.Table() == had {
			each = vainRefreshEach
		}
		if r.noteRefresh(failure); r.Table().Epoch == 0 {
			r.Refresh()
		}
		gap := min(max(refreshGap, slowRefreshFactor*inVain, each*time.Duration(r.Crowd())), longestRefreshGap)
		if clock.Sleep(r.ctx, retry.Jitter(r.random, gap)) != nil {
			return
		}
	}
}

// refresh asks one source after another, without waiting long for any, until it has a newer table or enough nodes
// have nothing newer. Failing that, it returns the most telling error, if there was any. inVain is how long the quickest
// of those nodes took.
func (r *Router) refresh() (inVain time.Duration, failure error) {
	ctx, cancel := context.WithCancel(r.ctx)
	defer cancel()
	done := make(chan struct{})
	defer close(done)
	have := r.Table()
	sources := r.sources(have)
	type answer struct {
		epoch ident.Epoch
		err   error
		took  time.Duration
		addrs []string // of a seed that is a name for several nodes, none of which has been asked
	}
	answers := make(chan answer)
	for asking, agreeing := 0, 0; len(sources)+asking > 0; {
		if len(sources) > 0 {
			addr := sources[0]
			sources, asking = sources[1:], asking+1
			r.goroutines.Go(func() {
				var a answer
				if slices.Contains(r.seeds, addr) && !have.Has(addr) {
					a.addrs, a.err = r.client.Resolve(ctx, addr)
				}
				if a.addrs == nil && a.err == nil {
					began := time.Now()
					a.epoch, a.err = r.fetch(ctx, addr, have, 0)
					a.took = time.Since(began)
				}
				select {
				case answers <- a:
				case <-done:
				}
			})
		}
		select {
		case a := <-answers:
			asking--
			if a.addrs != nil {
				sources = append(r.shuffled(a.addrs), sources...)
				continue
			}
			if fault, stranger := wire.Stranger(a.err); stranger && !r.proven {
				a.err = fault
			}
			if a.err != nil && !isRefusal(failure) {
				failure = a.err
			}
			if a.err == nil && a.epoch == have.Epoch {
				agreeing, inVain = agreeing+1, min(cmp.Or(inVain, a.took), a.took)
			}
			if a.epoch > have.Epoch || agreeing == agreeingNodes {
				return inVain, nil
			}
		case <-time.After(hedgeAfter * time.Duration(max(1, asking-1)*max(1, asking-1))):
			if len(sources) == 0 && agreeing > 0 {
				return inVain, nil
			}
		}
	}
	return inVain, failure
}

func isRefusal(err error) bool { return wire.Is(err, wire.Denied) || wire.Is(err, wire.Invalid) }

// noteRefresh keeps for Ready the reason why there is no table yet.
func (r *Router) noteRefresh(failure error) {
	if failure == nil {
		return
	}
	r.log.Debug("cannot refresh the routing table", "error", failure)
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.Table().Epoch > 0 || isRefusal(r.fetchFailure) {
		return
	}
	if r.fetchFailure = failure; isRefusal(failure) {
		close(r.refused)
	}
}

// sources lists the steady nodes of the circle, then the rest of them, and then the other seeds, each in random order.
func (r *Router) sources(table *Table) []string {
	var addrs, outside []string
	for _, i := range r.random.Perm(len(table.Nodes)) {
		switch node := &table.Nodes[i]; {
		case node.Spot:
		case r.encircles(table, i):
			addrs = append(addrs, node.Addr)
		default:
			outside = append(outside, node.Addr)
		}
	}
	addrs = append(addrs, outside...)
	for _, seed := range r.shuffled(r.seeds) {
		if !slices.Contains(addrs, seed) {
			addrs = append(addrs, seed)
		}
	}
	return addrs
}

func (r *Router) shuffled(addrs []string) (mixed []string) {
	for _, i := range r.random.Perm(len(addrs)) {
		mixed = append(mixed, addrs[i])
	}
	return mixed
}

// follow keeps one long poll open to some node, so that a client which meets no errors still learns of changes.
func (r *Router) follow() {
	have, err := r.Next(r.ctx, 0)
	for ; err == nil; have = r.Table() {
		if _, failure := r.fetch(r.ctx, r.sources(have)[0], have, longestPoll); failure != nil {
			r.Refresh()
		}
		err = clock.Sleep(r.ctx, retry.Jitter(r.random, pollGap))
	}
}

// fetch installs a node's table if that is newer than have, and returns its epoch.
func (r *Router) fetch(ctx context.Context, addr string, have *Table, wait time.Duration) (ident.Epoch, error) {
	req := &tableRequest{Have: have.Epoch, Wait: wait, CacheID: have.CacheID, Woken: uint16(len(r.view.Load().allWoken()))}
	d, _, err := getTable.Call(ctx, r.client, addr, req)
	if err != nil {
		return 0, err
	}
	if d.Epoch == 0 {
		return 0, wire.Errorf(wire.Busy, "%s has not yet read the configuration", addr)
	}
	if r.hearCrowd(d.Crowd); d.Epoch > have.Epoch {
		if d.Level < level.Previous {
			return 0, wire.Errorf(wire.Invalid, "%s serves the tree at level %v, and %v", addr, d.Level, level.ErrOutdated)
		}
		table, err := d.apply(have)
		if err != nil {
			return 0, err
		}
		r.Update(table)
	}
	r.learnWoken(d)
	return d.Epoch, nil
}
