package route

import (
	"slices"
	"time"

	"github.com/shoal-fs/shoal/internal/clock"
	"github.com/shoal-fs/shoal/internal/wire"
)

// Greet connects to each node that joins from now on, ahead of the first call to it, at a random moment within the
// given time, and then calls greeted, if that is set. A router with no table yet greets all the nodes of its first.
func (r *Router) Greet(within time.Duration, greeted func(addr string), lanes ...wire.Lane) {
	known := r.Table()
	r.goroutines.Go(func() {
		for {
			next, err := r.Next(r.ctx, known.Epoch)
			if err != nil {
				return
			}
			for _, node := range next.nodesSince(known) {
				r.goroutines.Go(func() {
					if clock.Sleep(r.ctx, time.Duration(r.random.Int64N(int64(within)))) == nil && r.Has(node.Addr) {
						if r.client.Connect(r.ctx, node.Addr, lanes...); greeted != nil {
							greeted(node.Addr)
						}
					}
				})
			}
			known = next
		}
	})
}

// nodesSince returns the nodes whose addresses an earlier table does not have.
func (t *Table) nodesSince(earlier *Table) []Node {
	if slices.Equal(t.Nodes, earlier.Nodes) {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(t.Nodes), func(node Node) bool { return earlier.Has(node.Addr) })
}
