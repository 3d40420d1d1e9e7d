package project

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/proto/route"
)

const (
	// nodeTimeout is how long a node has to answer for all its shards, before each is followed apart.
	nodeTimeout = time.Second
	// CallsAtOnce bounds the calls of one round over the shards.
	CallsAtOnce = 128
)

// Shards reaches the owners of a tree's shards.
type Shards struct {
	Router *route.Router
	Client *wire.Client // with an operator's or a node's credential
}

// Survey adds up the usage of one project, or with zero of all. It counts each shard once, as it is at some moment of the call.
// That takes one call for each node, and one more for each shard that is moving.
func (s Shards) Survey(ctx context.Context, only ident.Project) (*Totals, error) {
	if err := s.Router.Ready(ctx); err != nil {
		return nil, err
	}
	table, byNode := s.Router.Table(), map[string][]ident.Shard{}
	for shard := range ident.Shard(table.Shards()) {
		addr, _ := table.Owners(shard)
		byNode[addr] = append(byNode[addr], shard)
	}
	var (
		mu       sync.Mutex // It guards the next two.
		sum      Totals
		answered = make([]bool, table.Shards())
		nodes    sync.WaitGroup
	)
	take := func(reply *SumReply, err error) error {
		if err == nil {
			mu.Lock()
			defer mu.Unlock()
			sum.Add(&reply.Totals)
			for _, shard := range reply.Shards {
				answered[shard] = true
			}
		}
		return err
	}
	brief, cancel := context.WithTimeout(ctx, nodeTimeout)
	defer cancel()
	delete(byNode, "")
	for _, addr := range slices.Sorted(maps.Keys(byNode)) {
		nodes.Go(func() {
			reply, _, err := Sum.Call(brief, s.Client, addr, &SumRequest{Shards: byNode[addr], Only: only})
			_ = take(reply, err) // what is missing is asked for below
		})
	}
	nodes.Wait()
	rest, ctx := errgroup.WithContext(ctx)
	rest.SetLimit(CallsAtOnce)
	for shard, has := range slices.Clone(answered) {
		if request := (&SumRequest{Shards: []ident.Shard{ident.Shard(shard)}, Only: only}); !has {
			rest.Go(func() error { return take(route.Call(ctx, s.Router, s.Client, Sum, request.Shards[0], request)) })
		}
	}
	return &sum, rest.Wait()
}

// Add adds other shards' totals to t.
func (t *Totals) Add(other *Totals) {
	t.Tree, t.Uncounted = t.Tree.Plus(other.Tree), t.Uncounted+other.Uncounted
	for _, part := range other.Accounts {
		i, found := t.find(part.Project)
		if !found {
			t.Accounts = slices.Insert(t.Accounts, i, Account{Project: part.Project})
		}
		a := &t.Accounts[i]
		a.Used, a.Limit = a.Used.Plus(part.Used), a.Limit.Plus(part.Limit)
		a.Queued, a.Visited, a.Shared = a.Queued+part.Queued, a.Visited+part.Visited, a.Shared+part.Shared
		a.Exists, a.Adopting = a.Exists || part.Exists, a.Adopting || part.Adopting
	}
}

func (t *Totals) find(id ident.Project) (int, bool) {
	return slices.BinarySearchFunc(t.Accounts, id, func(a Account, id ident.Project) int { return cmp.Compare(a.Project, id) })
}

// Of returns a project's account, which is zero if there is none.
func (t *Totals) Of(id ident.Project) Account {
	if i, found := t.find(id); found {
		return t.Accounts[i]
	}
	return Account{}
}

// Existing returns the accounts of the projects whose top folders have not been removed.
func (t *Totals) Existing() []Account {
	return slices.DeleteFunc(slices.Clone(t.Accounts), func(a Account) bool { return !a.Exists })
}
