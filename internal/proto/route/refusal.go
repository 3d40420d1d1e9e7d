package route

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shoal-fs/shoal/internal/base/wire"
)

// refusalWithin is how long Refusal waits for a node that is silent.
const refusalWithin = 2 * time.Second

// Refusal asks every steady node, and returns the answer of one that refuses this client. One node's welcome proves little,
// since it may not have heard of a revocation yet.
func (r *Router) Refusal(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, refusalWithin)
	defer cancel()
	asking, ctx := errgroup.WithContext(ctx)
	table := r.Table()
	for _, node := range table.Nodes {
		if node.Spot {
			continue
		}
		asking.Go(func() error {
			_, err := r.fetch(ctx, node.Addr, table, 0)
			if _, stranger := wire.Stranger(err); stranger || !wire.Is(err, wire.Denied) {
				return nil
			}
			return err
		})
	}
	return asking.Wait()
}
