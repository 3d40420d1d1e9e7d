package route

import (
	"context"
	"maps"
	"sync"
	"time"

	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/wire"
)

// While the bucket is down there is no new table, but a dormant successor may wake and serve. Its node then tells every other,
// and those tell the clients that ask for a table. The news holds for one epoch's table, in which it can only grow.

const announceTimeout = time.Second

var announceMethod = wire.Method[delta, wire.Empty]{ID: 109, Name: "announce-woken", Role: creds.Node}

// woken has the nodes that have taken shards over from the table's owners. Once published it is never changed.
type woken map[ident.Shard]nodeRef

// AnnounceWoken tells each node, once, that the one at addr has taken shards over from their owners of an epoch.
func (r *Router) AnnounceWoken(ctx context.Context, epoch ident.Epoch, addr string, shards []ident.Shard) {
	table, news := r.Table(), &delta{Epoch: epoch}
	if table.Epoch != epoch {
		return
	}
	for _, shard := range shards {
		news.Woken = append(news.Woken, move{Shard: shard, Serving: uint16(table.ref(addr))})
	}
	ctx, cancel := context.WithTimeout(ctx, announceTimeout)
	defer cancel()
	var calls sync.WaitGroup
	for _, node := range table.Nodes {
		calls.Go(func() { _, _, _ = announceMethod.Call(ctx, r.client, node.Addr, news) }) // The caller repeats it.
	}
	calls.Wait()
}

func (r *Router) answerAnnouncement(_ context.Context, _ creds.Identity, news *delta, _ []byte) (*wire.Empty, [][]byte, error) {
	r.learnWoken(news)
	return &wire.Empty{}, nil, nil
}

// learnWoken sends the calls for some shards to their successors, also those that hang at the old owners.
func (r *Router) learnWoken(news *delta) {
	if len(news.Woken) == 0 {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	v, all := r.view.Load(), woken{}
	if v.table.Epoch != news.Epoch {
		return
	}
	maps.Copy(all, v.allWoken())
	for _, m := range news.Woken {
		if int(m.Shard) < v.table.Shards() && m.Serving != 0 && int(m.Serving) <= len(v.table.Nodes) && all[m.Shard] == 0 {
			all[m.Shard] = nodeRef(m.Serving)
			v.hints[m.Shard].Store(nil)
		}
	}
	v.woken.Store(&all)
	r.tries.abandonMoved()
}

func (v *view) allWoken() woken {
	if all := v.woken.Load(); all != nil {
		return *all
	}
	return nil
}

// wokenBeyond returns all the moves, unless the asker knows of as many.
func (v *view) wokenBeyond(known int) (moves []move) {
	if all := v.allWoken(); len(all) > known {
		for shard, node := range all {
			moves = append(moves, move{Shard: shard, Serving: uint16(node)})
		}
	}
	return moves
}

// mayServe is that of the table, except for a shard whose successor has woken.
func (v *view) mayServe(shard ident.Shard, addr string) bool {
	if node := v.allWoken()[shard]; node != 0 {
		return addr == v.table.addr(node)
	}
	return v.table.mayServe(shard, addr)
}
