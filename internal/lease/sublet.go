package lease

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/shoal-fs/shoal/internal/clock"
	"github.com/shoal-fs/shoal/internal/creds"
	"github.com/shoal-fs/shoal/internal/fsop"
	"github.com/shoal-fs/shoal/internal/ident"
	"github.com/shoal-fs/shoal/internal/route"
	"github.com/shoal-fs/shoal/internal/rule"
	"github.com/shoal-fs/shoal/internal/wire"
)

// RuleSubletFirst makes a recall a tree.
var RuleSubletFirst = rule.Declare("a node confirms a revocation only after its own holders")

// The reads that a node answers for an owner. They fail with wire.Busy if the node has no lease on the answer.
var (
	SubletLookup = wire.Method[fsop.LookupRequest, fsop.LookupReply]{ID: 308, Name: "sublet-lookup", Role: creds.ReadOnly}
	SubletStat   = wire.Method[fsop.InodeRequest, fsop.StatReply]{ID: 309, Name: "sublet-stat", Role: creds.ReadOnly}
)

const (
	// defaultCrowd is how many clients an owner leases one key to itself.
	defaultCrowd = 128
	// subletMargin ends sub-leases before the node's own, so that one frozen client does not lapse the node.
	subletMargin = 400 * time.Millisecond
	maxAnswers   = 4096 // for one shard
	// subletterMask is clear in a Subletter's id. A client with such an id is merely never sent to a Subletter.
	subletterMask = 1<<20 - 1
)

// Sublet is the number under which a node leases a shard's keys on. Its terms are apart from the owner's.
func Sublet(shard ident.Shard) ident.Shard { return shard | ident.MaxShards }

func isSublet(shard ident.Shard) bool { return shard >= ident.MaxShards }

// Subletter caches answers under owners' leases, and leases them on through the node's Grantor.
type Subletter struct {
	holder  *Holder
	grantor *Grantor
	router  *route.Router

	// mu orders the check of an answer's leases and its grant against the passing on of a revocation.
	mu       sync.Mutex
	shards   map[ident.Shard]*subletShard
	fetching map[any]chan struct{}
	unpurged map[*Recall][]fsop.Key
}

type subletShard struct {
	tenure  *Tenure
	table   *Table
	answers map[any]*answer // by request, without its holder
}

type answer struct {
	reply  any
	keys   []fsop.Key
	leases Granted
}

// NewSubletter registers the handlers that clients call.
func NewSubletter(server *wire.Server, peers *wire.Client, router *route.Router, g *Grantor, random *rand.Rand) *Subletter {
	s := &Subletter{
		grantor: g, router: router,
		shards: map[ident.Shard]*subletShard{}, fetching: map[any]chan struct{}{}, unpurged: map[*Recall][]fsop.Key{},
	}
	s.holder = NewHolder(HolderOptions{
		ID: (ident.Mint[ident.Client](random) | (subletterMask + 1)) &^ subletterMask, Client: peers, Routes: router, Clock: g.clock,
		Drop: func([]fsop.Key) {}, Observer: s,
	})
	s.holder.sublets = true
	serveSublet(s, server, SubletLookup, fsop.Lookup,
		func(r *fsop.LookupRequest) (*ident.Client, ident.Shard) { return &r.Holder, r.Dir.Shard() },
		func(r *fsop.LookupReply) (*fsop.Grant, *fsop.Inode) { return &r.Grant, r.Inode })
	serveSublet(s, server, SubletStat, fsop.Stat,
		func(r *fsop.InodeRequest) (*ident.Client, ident.Shard) { return &r.Holder, r.Ino.Shard() },
		func(r *fsop.StatReply) (*fsop.Grant, *fsop.Inode) { return &r.Grant, &r.Inode })
	return s
}

// Close tells no owner, since sub-leases may still run.
func (s *Subletter) Close() { s.holder.Close() }

var errNotLeased = wire.Errorf(wire.Busy, "this node has no lease on the answer")

func serveSublet[Req comparable, Resp any](s *Subletter, server *wire.Server, method, atOwner wire.Method[Req, Resp],
	subject func(*Req) (*ident.Client, ident.Shard), parts func(*Resp) (*fsop.Grant, *fsop.Inode),
) {
	fetch := func(ctx context.Context, shard ident.Shard, req *Req) (got *answer) {
		_ = s.router.Do(ctx, shard, func(ctx context.Context, addr string) error { // the client asks the owner, and gets the error
			ask := s.holder.Ask()
			reply, _, err := atOwner.Call(ctx, s.holder.Client, addr, req)
			if err != nil {
				s.holder.Follow(addr)
				return err
			}
			grant, inode := parts(reply)
			for i := 0; inode != nil && i < len(inode.Chunks); i++ {
				inode.Chunks[i].Fresh = false
			}
			if leases := s.holder.Accept(ask, shard, addr, *grant); grant.Whole && leases.tenure != nil {
				got = &answer{reply, grant.Keys, leases}
			}
			return nil
		})
		return got
	}
	method.Handle(server, func(ctx context.Context, _ creds.Identity, req *Req, _ []byte) (*Resp, [][]byte, error) {
		holder, shard := subject(req)
		client := *holder
		*holder = s.holder.ID
		cached, grant := s.grant(shard, *req, client)
		if cached == nil {
			s.fill(ctx, shard, *req, func() *answer { return fetch(ctx, shard, req) })
			if cached, grant = s.grant(shard, *req, client); cached == nil {
				return nil, nil, errNotLeased
			}
		}
		reply := *cached.reply.(*Resp)
		into, _ := parts(&reply)
		*into = grant
		return &reply, nil, nil
	})
}

// grant returns the answer if all of it is still leased, and leases it on.
func (s *Subletter) grant(shard ident.Shard, question any, client ident.Client) (*answer, fsop.Grant) {
	s.mu.Lock()
	defer s.mu.Unlock()
	held := s.shards[shard]
	if held == nil || held.answers[question] == nil {
		return nil, fsop.Grant{}
	}
	a, now := held.answers[question], s.grantor.clock.Now()
	for _, key := range a.keys {
		if a.leases.Lease(key).Until() <= now {
			return nil, fsop.Grant{}
		}
	}
	return a, held.table.Grant(client, a.keys...)
}

// fill fetches an answer, or waits for the fetch that is running.
func (s *Subletter) fill(ctx context.Context, shard ident.Shard, question any, fetch func() *answer) {
	s.mu.Lock()
	if running := s.fetching[question]; running != nil {
		s.mu.Unlock()
		select {
		case <-running:
		case <-ctx.Done():
		}
		return
	}
	done := make(chan struct{})
	defer close(done)
	s.fetching[question] = done
	s.mu.Unlock()

	a := fetch()
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.fetching, question)
	if a == nil || a.leases.tenure.Ended() {
		return
	}
	held := s.shards[shard]
	if tenure := a.leases.tenure; held == nil || held.tenure != tenure {
		// The earlier term's lease has run out, and its sub-leases before it.
		table, err := s.grantor.Open(Sublet(shard), func() clock.Instant {
			tenure.used.Store(true)
			return clock.Instant(tenure.until.Load()).Add(-subletMargin)
		}, nil)
		if err != nil {
			return
		}
		held = &subletShard{tenure, table, map[any]*answer{}}
		s.shards[shard] = held
	}
	if len(held.answers) >= maxAnswers {
		clear(held.answers)
	}
	held.answers[question] = a
}

// Revoke implements Observer.
func (s *Subletter) Revoke(keys []fsop.Key) (pages bool) {
	var r *Recall
	s.mu.Lock()
	if held := s.shards[keys[0].Ino.Shard()]; held != nil && RuleSubletFirst.Kept() {
		r = held.table.Revoke(keys...)
	}
	s.mu.Unlock()
	if r == nil {
		return false
	}
	if r.Wait(context.Background()) != nil {
		time.Sleep(clock.LeaseTerm) // the table has closed, and its sub-leases must run out
		return false
	}
	r.table.mu.Lock()
	pages = len(r.pages) > 0 || slices.ContainsFunc(r.earlier, func(e *Recall) bool { return len(e.pages) > 0 })
	r.table.mu.Unlock()
	if !pages {
		_ = r.Purge(context.Background()) // there is nobody to purge
		return false
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.unpurged[r] = keys
	time.AfterFunc(2*clock.LeaseTerm, func() { s.purge(func(other *Recall, _ []fsop.Key) bool { return other == r }) })
	return true
}

// Purge implements Observer.
func (s *Subletter) Purge(keys []fsop.Key) {
	s.purge(func(_ *Recall, of []fsop.Key) bool {
		return slices.ContainsFunc(of, func(key fsop.Key) bool { return slices.Contains(keys, key) })
	})
}

func (s *Subletter) purge(due func(*Recall, []fsop.Key) bool) {
	var purging sync.WaitGroup
	s.mu.Lock()
	for r, keys := range s.unpurged {
		if due(r, keys) {
			delete(s.unpurged, r)
			purging.Go(func() { _ = r.Purge(context.Background()) }) // a closed table's holders lapse
		}
	}
	s.mu.Unlock()
	purging.Wait()
}

// Extended implements Observer. Each renewal of a sub-lease looks at the node's own.
func (*Subletter) Extended(ident.Shard, clock.Instant) {}

// Ended implements Observer. The next answer replaces the shard's table.
func (*Subletter) Ended(ident.Shard) {}
