package route

import (
	"context"
	"slices"
	"time"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/wire"
)

const (
	// Thousands of clients spread their handshakes with a new node over some seconds. The planner gives the node no work
	// until they have died down, so no call waits behind them.
	greetingGap     = 2500 * time.Microsecond
	longestGreeting = 10 * time.Second
	helloTimeout    = 3 * time.Second

	preconnected = 12
)

// PreconnectAsNode connects within a second to each of the first few nodes in the table, which are those that run by day.
// All other connections between nodes are made when they are needed, or there would be the square of their number.
func (r *Router) PreconnectAsNode() {
	r.greet(func() time.Duration { return time.Second }, func(addr string) {
		if r.Table().ref(addr) <= preconnected {
			r.client.Connect(r.ctx, addr, wire.Control, wire.Bulk, wire.Background)
		}
	})
}

// PreconnectAsClient connects to each node ahead of the first call to it, proves that large messages pass both ways, and then
// calls greeted. From now on the client also times the nodes, and goes through another node to any that it cannot reach.
func (r *Router) PreconnectAsClient(greeted func(addr string)) {
	r.client.OnFailure(r.noteFailure)
	r.goroutines.Go(r.timeEchoes)
	spread := func() time.Duration { return min(time.Duration(1+r.crowd.Load())*greetingGap, longestGreeting) }
	r.greet(spread, func(addr string) {
		r.client.Connect(r.ctx, addr, wire.Control, wire.Bulk)
		ctx, cancel := context.WithTimeout(r.ctx, helloTimeout)
		defer cancel()
		if _, _, err := helloMethod.Call(ctx, r.client, addr, &wire.Empty{}, Large); err != nil {
			r.noteFailure(addr)
		}
		greeted(addr)
	})
}

// greet calls hello for each boot that joins from now on, at a random moment within the spread. A router with no table
// yet greets all the nodes of its first.
func (r *Router) greet(spread func() time.Duration, hello func(addr string)) {
	known := r.Table()
	r.goroutines.Go(func() {
		for {
			next, err := r.Next(r.ctx, known.Epoch)
			if err != nil {
				return
			}
			for _, node := range next.nodesSince(known) {
				r.goroutines.Go(func() {
					if clock.Sleep(r.ctx, time.Duration(r.random.Int64N(int64(spread())))) == nil && r.Has(node.Addr) {
						hello(node.Addr)
					}
				})
			}
			known = next
		}
	})
}

// nodesSince returns the nodes whose boots an earlier table does not have.
func (t *Table) nodesSince(earlier *Table) []Node {
	if slices.Equal(t.Nodes, earlier.Nodes) {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(t.Nodes), func(node Node) bool {
		return slices.ContainsFunc(earlier.Nodes, func(known Node) bool { return known.Addr == node.Addr && known.Boot == node.Boot })
	})
}
