package lease

import (
	"context"
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/testkit/wiretest"
)

const testShard ident.Shard = 7

func testKey(n int) fsop.Key { return fsop.AttrKey(ident.NewIno(testShard, ident.Pos(n))) }

// world is one shard whose keys each have a version. Grants reach readers by a direct call; polls and heartbeats cross
// a simulated network.
type world struct {
	*testing.T
	*wiretest.Cluster
	maxLeases  int
	seeds      atomic.Uint64
	forwarders []string

	mu       sync.Mutex // plays the shard's lock
	versions map[fsop.Key]int
	pending  map[fsop.Key]int
}

func inWorld(t *testing.T, run func(w *world)) {
	synctest.Test(t, func(t *testing.T) {
		run(&world{T: t, Cluster: wiretest.New(t, 1), versions: map[fsop.Key]int{}, pending: map[fsop.Key]int{}})
	})
}

type node struct {
	*wiretest.Node
	*Grantor
}

func (w *world) node(name string) node { return w.nodeBehind(name, nil) }

func (w *world) nodeBehind(name string, turnstile *wire.Turnstile) node {
	n := w.NodeBehind(name, turnstile)
	g := NewGrantor(GrantorOptions{
		Server: n.Server, Clock: clock.Virtual{}, Random: ident.SeededRandom(w.seeds.Add(1)), MaxLeases: w.maxLeases,
		Addr: n.Addr, Nodes: func() []string { return threeNodes },
		Peers: n.Peers, ForwarderShare: 1, Forwarders: func() []string { return slices.Clone(w.forwarders) },
	})
	w.Cleanup(g.Close)
	return node{n, g}
}

type owner struct {
	*Table
	w        *world
	node     node
	leaseEnd atomic.Int64 // once set, the owner's lease is renewed no more
}

func (w *world) open(n node, inherited []byte) *owner {
	o := &owner{w: w, node: n}
	o.leaseEnd.Store(math.MaxInt64)
	var err error
	o.Table, err = n.Open(testShard, func() clock.Instant {
		return min(clock.Virtual{}.Now().Add(clock.LeaseTerm), clock.Instant(o.leaseEnd.Load()))
	}, inherited)
	if err != nil {
		w.Fatal(err)
	}
	return o
}

func (o *owner) read(holder ident.Client, key fsop.Key) (version int, grant fsop.Grant) {
	o.w.mu.Lock()
	defer o.w.mu.Unlock()
	if o.w.pending[key] == 0 {
		grant = o.Grant(holder, key)
	}
	return o.w.versions[key], grant
}

func (o *owner) begin(key fsop.Key) *Recall {
	o.w.mu.Lock()
	defer o.w.mu.Unlock()
	o.w.pending[key]++
	return o.Revoke(key)
}

func (w *world) show(key fsop.Key) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.versions[key]++
	w.pending[key]--
}

func (w *world) version(key fsop.Key) int {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.versions[key]
}

func (o *owner) finish(key fsop.Key, recall *Recall) {
	if err := recall.Wait(context.Background()); err != nil {
		o.w.Error(err)
	}
	o.w.show(key)
	if err := recall.Close(); err != nil {
		o.w.Error(err)
	}
}

// change returns how long the change took.
func (o *owner) change(key fsop.Key) time.Duration {
	start := time.Now()
	o.finish(key, o.begin(key))
	return time.Since(start)
}

func (o *owner) handOff(to node) *owner {
	for {
		o.w.mu.Lock()
		if o.Quiet() {
			defer o.w.mu.Unlock()
			return o.w.open(to, o.Export(Successor{Addr: to.Addr, Pollers: to.Pollers()}))
		}
		o.w.mu.Unlock()
		time.Sleep(time.Millisecond)
	}
}

type cachedVersion struct {
	version int
	tenure  *Tenure
}

type reader struct {
	*Holder
	w         *world
	name      string
	crowdSize atomic.Int64

	mu    sync.Mutex
	cache map[fsop.Key]cachedVersion
	hint  string
}

func (w *world) reader(name string, observer Observer) *reader {
	client := w.Client(name, creds.ReadOnly)
	return w.readerOn(name, client, client.ID(), observer)
}

func (w *world) readerOn(name string, client *wire.Client, id ident.Client, observer Observer) *reader {
	r := &reader{w: w, name: name, cache: map[fsop.Key]cachedVersion{}}
	r.Holder = NewHolder(HolderOptions{
		ID: id, Client: client, Routes: r, Clock: clock.Virtual{}, Drop: r.drop, Observer: observer,
		Crowd: func() int { return int(r.crowdSize.Load()) },
	})
	w.Cleanup(r.Close)
	return r
}

func (r *reader) Addr(ident.Shard) string {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.hint
}

func (r *reader) Hint(_ ident.Shard, addr string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.hint = addr
}

func (r *reader) Has(string) bool { return true }

func (r *reader) InCircle(string) bool { return true }

func (r *reader) drop(keys []fsop.Key) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, key := range keys {
		delete(r.cache, key)
	}
}

// ask has the owner answer now, and returns the function that delivers the answer.
func (r *reader) ask(o *owner, key fsop.Key) (deliver func() Lease) {
	ask := r.Ask()
	version, grant := o.read(r.ID, key)
	return func() Lease {
		held := r.Accept(ask, testShard, o.node.Addr, grant).Lease(key)
		r.mu.Lock()
		defer r.mu.Unlock()
		if tenure := held.Standing(); tenure != nil {
			r.cache[key] = cachedVersion{version, tenure}
		}
		return held
	}
}

func (r *reader) fetch(o *owner, key fsop.Key) Lease { return r.ask(o, key)() }

func (r *reader) cached(key fsop.Key) (version int, hit bool) {
	mark := r.Mark()
	r.mu.Lock()
	found, hit := r.cache[key]
	r.mu.Unlock()
	if hit {
		_, hit = found.tenure.Use(key, mark)
	}
	return found.version, hit
}

func (r *reader) stale(key fsop.Key) bool {
	shown := r.w.version(key)
	version, hit := r.cached(key)
	return hit && version < shown
}

func (r *reader) mustHit(key fsop.Key, when string) {
	r.w.Helper()
	if _, hit := r.cached(key); !hit {
		r.w.Fatalf("%s misses its cache %s", r.name, when)
	}
}

// keepHitting checks that the cache answers without a break.
func (r *reader) keepHitting(key fsop.Key, d time.Duration) {
	r.w.Helper()
	for passed := time.Duration(0); passed < d; passed += 50 * time.Millisecond {
		r.mustHit(key, fmt.Sprint("after ", passed))
		time.Sleep(50 * time.Millisecond)
	}
}

// kernel is an Observer.
type kernel struct {
	delay             func(fsop.Key) time.Duration
	revokes, extended atomic.Int64
	ended             atomic.Int64
}

func (k *kernel) Revoke(keys []fsop.Key) {
	if k.delay != nil {
		time.Sleep(k.delay(keys[0]))
	}
	k.revokes.Add(1)
}

func (k *kernel) Extended(ident.Shard, clock.Instant) { k.extended.Add(1) }
func (k *kernel) Ended(ident.Shard)                   { k.ended.Add(1) }
