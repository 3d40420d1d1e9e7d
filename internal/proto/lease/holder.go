package lease

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// leaveWithin is how long Close tries to tell the nodes.
const leaveWithin = 500 * time.Millisecond

// Observer keeps a second cache, the kernel's, under a holder's leases. Its methods are called concurrently, with no
// lock held.
type Observer interface {
	// Revoke drops whatever is held under keys. By now the holder's own cache has dropped them, and Until is zero for
	// every earlier Lease on them. It is called for every key that the owner revokes, cached by the holder or not, and
	// may be called again for the same change, though only once the earlier call has returned. It may block for about a second: the change waits, while
	// other revocations and renewals go on.
	Revoke(keys []fsop.Key)
	// Extended says that the lease on a shard now runs until the instant. Concurrent calls may arrive out of order.
	// It must not block.
	Extended(shard ident.Shard, until clock.Instant)
	// Ended says that revocations of a shard may have been missed, so all that was leased there is void. The lease has
	// already run out, unless the holder is closing or a new owner has granted one. That owner waits it out before any change. It must not block.
	Ended(shard ident.Shard)
}

// Routes knows where shards probably are.
type Routes interface {
	Addr(shard ident.Shard) string
	Hint(shard ident.Shard, addr string)
	Has(addr string) bool // is it a node's?
	// InCircle reports whether the holder may connect to a node though no program waits for that.
	InCircle(addr string) bool
}

// HolderOptions configures a Holder.
type HolderOptions struct {
	ID     ident.Client
	Client *wire.Client
	Routes Routes
	Clock  clock.Clock
	// Drop removes keys from the holder's own cache. It must not block. The cache checks Lease.Standing and inserts
	// under a lock that Drop also takes.
	Drop     func(keys []fsop.Key)
	Observer Observer // or nil
	// Behind, if set, reports whether the client is overdue in naming its open files to their owners.
	Behind func() bool
	// RoundTrip, if set, returns how far the client is from the cluster at best, or zero if it is near.
	RoundTrip func() time.Duration
	// Crowd, if set, returns about how many clients the cluster has.
	Crowd func() int
}

// Holder keeps one client's leases alive, and answers their revocation.
type Holder struct {
	HolderOptions
	life    context.Context //nolint:containedctx // the holder's lifetime
	stop    context.CancelFunc
	running sync.WaitGroup

	// revokedAt has, for each hash of a key, the mark of its latest revocation. Both are written under mu.
	mark      atomic.Uint64
	revokedAt [1 << revokedAtBits]atomic.Uint64
	// surrenders counts surrendered by hash, so that most leases are checked without the lock.
	surrenders [1 << revokedAtBits]atomic.Int32
	// relaysLate is set if the last parcel was.
	relaysLate atomic.Bool

	mu                    sync.Mutex // guards the maps, every link, and writes to every Tenure
	tenures               map[ident.Shard]*Tenure
	links                 map[string]*link
	surrendered           map[fsop.Key]int
	observing             map[fsop.Key]chan struct{} // closed when the latest call for it returns
	contacts              contacts
	gathering, lastParcel *parcel       // Either may be nil.
	direct                *rate.Limiter // of the heartbeats that a holder with many nodes sends past its relays
}

// NewHolder starts nothing until it has a grant or contacts.
func NewHolder(opts HolderOptions) *Holder {
	h := &Holder{HolderOptions: opts, tenures: map[ident.Shard]*Tenure{}, links: map[string]*link{}, observing: map[fsop.Key]chan struct{}{}}
	h.surrendered, h.contacts.shunned = map[fsop.Key]int{}, map[string]clock.Instant{}
	h.direct = rate.NewLimiter(directEachSecond, directAtOnce)
	h.life, h.stop = context.WithCancel(context.Background())
	return h
}

// Close voids every lease, and then tells the nodes, so that writers need not wait.
func (h *Holder) Close() {
	h.mu.Lock()
	h.stop()
	var ended, running []ident.Shard
	for shard, t := range h.tenures {
		if t.Until() > h.Clock.Now() {
			running = append(running, shard)
		}
		t.end()
		ended = append(ended, shard)
	}
	var addrs []string
	for addr, l := range h.links {
		if l.polling || l.renewing {
			addrs = append(addrs, addr)
		}
	}
	h.mu.Unlock()
	h.report(ended, nil)
	for _, shard := range running { // It may have moved since its last heartbeat.
		if addr := h.Routes.Addr(shard); addr != "" && !slices.Contains(addrs, addr) {
			addrs = append(addrs, addr)
		}
	}

	ctx, cancel := context.WithTimeout(context.Background(), leaveWithin)
	defer cancel()
	var leaving sync.WaitGroup
	for _, addr := range addrs {
		// A node that does not hear this waits for the lease to run out.
		leaving.Go(func() { _, _, _ = leaveMethod.Call(ctx, h.Client, addr, &leaveRequest{Holder: h.ID}) })
	}
	leaving.Wait()
	h.running.Wait()
}

// Ask is the moment before a request that may be answered with a grant.
type Ask struct {
	sent clock.Instant
	mark Mark
}

// Ask is called before each try of such a request.
func (h *Holder) Ask() Ask { return Ask{h.Clock.Now(), h.Mark()} }

// Follow polls a node, since it may come to count this holder among its own. Call it for a node that joins, and when
// such a try ends without a reply: the node may have granted something all the same, and would wait for its revocation.
func (h *Holder) Follow(addr string) { h.follow(addr, 0) }

// follow polls for longer than usual.
func (h *Holder) follow(addr string, longer time.Duration) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.link(addr).keepPolling(h.Clock.Now().Add(longer))
}

// Granted is the part of a grant that the holder may use.
type Granted struct {
	tenure *Tenure
	mark   Mark
	keys   []fsop.Key
	many   map[fsop.Key]bool // in place of a long list of keys
}

// Accept takes in the grant with which the node at addr answered.
func (h *Holder) Accept(ask Ask, shard ident.Shard, addr string, grant fsop.Grant) Granted {
	if grant.Term == 0 {
		return Granted{}
	}
	now, until := h.Clock.Now(), ask.sent.Add(grant.For-clock.DriftMargin)
	var ended []ident.Shard
	var extended []*Tenure

	h.mu.Lock()
	l := h.link(addr)
	l.pollForAWhile(now)
	t := h.tenures[shard]
	sameTerm := t != nil && t.term == grant.Term
	// In a takeover two owners' terms overlap, and a late reply of the old owner must not end the new one's.
	if h.life.Err() != nil || !sameTerm && (until <= now || t != nil && until < t.Until()) {
		h.mu.Unlock()
		return Granted{}
	}
	if !sameTerm {
		if t != nil {
			t.end()
			ended = append(ended, shard)
		}
		t = &Tenure{holder: h, shard: shard, term: grant.Term}
		h.tenures[shard] = t
	}
	if t.extend(until) && h.Observer != nil {
		extended = append(extended, t)
	}
	t.attach(l)
	l.keepRenewing(now)
	h.mu.Unlock()
	h.report(ended, extended)

	granted := Granted{tenure: t, mark: ask.mark, keys: grant.Keys}
	if len(grant.Keys) > 16 {
		granted.keys, granted.many = nil, make(map[fsop.Key]bool, len(grant.Keys))
		for _, key := range grant.Keys {
			granted.many[key] = true
		}
	}
	return granted
}

// Lease returns the lease on key, or the zero Lease if it was not granted.
func (g Granted) Lease(key fsop.Key) Lease {
	if !slices.Contains(g.keys, key) && !g.many[key] {
		return Lease{}
	}
	return Lease{Key: key, tenure: g.tenure, mark: g.mark}
}

func (h *Holder) report(ended []ident.Shard, extended []*Tenure) {
	if h.Observer == nil {
		return
	}
	for _, shard := range ended {
		h.Observer.Ended(shard)
	}
	for _, t := range extended {
		if until := t.until.Load(); until != 0 {
			h.Observer.Extended(t.shard, clock.Instant(until))
		}
	}
}

// revoke takes keys out of the holder's own cache. The first voiding keeps replies in flight from putting them back;
// the second ends the leases of those who read the cache meanwhile.
func (h *Holder) revoke(keys []fsop.Key) {
	h.void(keys)
	h.Drop(keys)
	h.void(keys)
}

// tellObserver passes a revocation on, after earlier ones of its keys. One that came by a forwarder may come again from
// the owner, and the second call could find nothing left to do while the first is still doing it.
func (h *Holder) tellObserver(r revocation) {
	done := make(chan struct{})
	var earlier []chan struct{}
	h.mu.Lock()
	for _, key := range r.Keys {
		if running := h.observing[key]; running != nil && running != done && RuleRepeatWaits.Kept() {
			earlier = append(earlier, running)
		}
		h.observing[key] = done
	}
	h.mu.Unlock()
	for _, running := range earlier {
		<-running
	}
	h.Observer.Revoke(r.Keys)
	close(done)
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, key := range r.Keys {
		if h.observing[key] == done {
			delete(h.observing, key)
		}
	}
}

func (h *Holder) void(keys []fsop.Key) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.voidLocked(keys)
}

func (h *Holder) voidLocked(keys []fsop.Key) Mark {
	mark := h.mark.Load() + 1
	for _, key := range keys {
		h.revocationOf(key).Store(mark)
	}
	h.mark.Store(mark)
	return Mark(mark)
}
