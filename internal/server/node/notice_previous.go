package node

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/level"
	"github.com/shoal-fs/shoal/internal/proto/config"
	"github.com/shoal-fs/shoal/internal/server/control"
)

// hurryEvery is the rest between two flushes that a quitting node asks of one owner. Shards reach that owner in waves.
const hurryEvery = 2 * time.Second

// hurryOldOwners has the nodes that may run release 0.3.0 flush again and again while a volume departs, until ctx ends.
// Those know of no notice and would pace the drain past it, but they do not pace a flush that is asked for.
// This file goes with the gates of level 4.
func hurryOldOwners(ctx context.Context, leaver ident.Volume, latest func() *config.Config, flush func(context.Context, config.Node)) {
	var calls sync.WaitGroup
	defer calls.Wait()
	var busy sync.Map // of the boots that have yet to answer, so that a silent one holds up no other
	for {
		c := latest()
		departing := slices.ContainsFunc(c.Nodes, func(n config.Node) bool { return n.Volume == leaver && n.Departing() })
		for _, owner := range c.Nodes {
			if !departing || c.Level >= level.Four || owner.Knows >= level.Four || !owner.InService() {
				continue
			}
			if _, asked := busy.LoadOrStore(owner.Boot, true); !asked {
				calls.Go(func() {
					defer busy.Delete(owner.Boot)
					flush(ctx, owner)
				})
			}
		}
		if clock.Sleep(ctx, hurryEvery) != nil {
			return
		}
	}
}

// flushOn asks a node to flush its shards. A failure needs no report, since the drain does not rest on the answer.
func (n *Node) flushOn(ctx context.Context, owner config.Node) {
	_, _, _ = control.Flush.Call(ctx, n.parts.peers, owner.Addr, &control.Identity{Boot: owner.Boot})
}
