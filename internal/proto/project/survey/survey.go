// Package survey adds up usage over the shards of a tree, and finds the paths of projects.
package survey

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/proto/project"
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
func (s Shards) Survey(ctx context.Context, only ident.Project) (*project.Totals, error) {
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
		sum      project.Totals
		answered = make([]bool, table.Shards())
		nodes    sync.WaitGroup
	)
	take := func(reply *project.SumReply, err error) error {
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
			reply, _, err := project.Sum.Call(brief, s.Client, addr, &project.SumRequest{Shards: byNode[addr], Only: only})
			_ = take(reply, err) // what is missing is asked for below
		})
	}
	nodes.Wait()
	rest, ctx := errgroup.WithContext(ctx)
	rest.SetLimit(CallsAtOnce)
	for shard, has := range slices.Clone(answered) {
		if request := (&project.SumRequest{Shards: []ident.Shard{ident.Shard(shard)}, Only: only}); !has {
			rest.Go(func() error {
				return take(route.Call(ctx, s.Router, s.Client, project.Sum, request.Shards[0], request))
			})
		}
	}
	return &sum, rest.Wait()
}
