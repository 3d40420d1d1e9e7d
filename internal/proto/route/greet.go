package route

import (
	"context"
	"slices"
	"time"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/wire"
)

const (
	// Thousands of clients spread their handshakes with a new node over some seconds. The planner gives the node no work
	// until they have died down, so no call waits behind them.
	greetingGap     = 2500 * time.Microsecond
	longestGreeting = 10 * time.Second
	helloTimeout    = 3 * time.Second
)

// PreconnectAsNode connects within a second to each of the first few nodes in the table, which are those that run by day.
// All other connections between nodes last only while they are needed, or there would be the square of their number.
func (r *Router) PreconnectAsNode() {
	r.greet(func(addr string) bool { return r.Table().runsByDay(addr) }, func() time.Duration { return time.Second }, func(addr string) {
		r.client.Connect(r.ctx, addr, wire.Control, wire.Bulk, wire.Background)
	})
}

// PreconnectAsClient connects to each node of the circle ahead of the first call to it, proves that large messages pass both ways,
// and then calls greeted. From now on the client also times those nodes, and goes through one to any that it cannot reach.
func (r *Router) PreconnectAsClient(greeted func(addr string)) {
	r.client.OnFailure(r.noteFailure)
	r.goroutines.Go(r.timeEchoes)
	spread := func() time.Duration { return min(time.Duration(1+r.crowd.Load())*greetingGap, longestGreeting) }
	r.greet(func(addr string) bool { return r.InCircle(addr) && r.Has(addr) }, spread, func(addr string) {
		hello := helloMethod
		if !r.readsFrom(addr) {
			hello.Lane = wire.Control
		}
		r.client.Connect(r.ctx, addr, slices.Compact([]wire.Lane{wire.Control, hello.Lane})...)
		ctx, cancel := context.WithTimeout(r.ctx, helloTimeout)
		defer cancel()
		if _, _, err := hello.Call(ctx, r.client, addr, &wire.Empty{}, Large); err != nil {
			r.noteFailure(addr)
		}
		greeted(addr)
	})
}

// readsFrom reports whether a node may be among the client's caches, and so is worth a second connection ahead.
func (r *Router) readsFrom(addr string) bool {
	t, zone := r.Table(), r.client.Zone()
	inZone := func(node Node) bool { return node.Zone == zone }
	ref := t.ref(addr)
	return ref == 0 || inZone(t.Nodes[ref-1]) || !slices.ContainsFunc(t.Nodes, inZone)
}

// greet calls hello for each wanted boot that joins from now on, at a random moment within the spread. A router with no table
// yet takes all the nodes of its first for joiners. Connections to those that are not wanted are closed once they are idle.
func (r *Router) greet(wanted func(addr string) bool, spread func() time.Duration, hello func(addr string)) {
	r.client.CloseIdle(wanted)
	known := r.Table()
	r.goroutines.Go(func() {
		for {
			next, err := r.Next(r.ctx, known.Epoch)
			if err != nil {
				return
			}
			for _, node := range next.nodesSince(known) {
				if !wanted(node.Addr) {
					continue
				}
				r.goroutines.Go(func() {
					if clock.Sleep(r.ctx, time.Duration(r.random.Int64N(int64(spread())))) == nil && wanted(node.Addr) {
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
	known := make(map[ident.Boot]string, len(earlier.Nodes))
	for _, node := range earlier.Nodes {
		known[node.Boot] = node.Addr
	}
	return slices.DeleteFunc(slices.Clone(t.Nodes), func(node Node) bool { return known[node.Boot] == node.Addr })
}
