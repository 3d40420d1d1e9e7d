package route

import (
	"math"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/shoal-fs/shoal/internal/base/limit"
	"github.com/shoal-fs/shoal/internal/proto/config"
)

// A client's circle is the nodes that it connects to unasked, and stays connected to: it greets them, times them, and turns
// to them for tables and detours. It connects to any other only for a call that needs that one.
//
// The circle has all the nodes, unless that would make too many pairs. It then has the first few, which run by day, and a
// sample of the rest. So each node is still in the circles of enough clients to be judged by them.
var dayNodes = limit.Declare("nodes that everyone stays connected to", 12, 3)

// InCircle reports whether an address is in the client's circle. While that has all nodes, it has any address.
func (r *Router) InCircle(addr string) bool {
	t := r.Table()
	return r.sampled(t, addr) || t.runsByDay(addr)
}

// Circle returns the nodes of the client's circle.
func (r *Router) Circle() (nodes []Node) {
	t := r.Table()
	for i, node := range t.Nodes {
		if r.encircles(t, i) {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

func (r *Router) encircles(t *Table, node int) bool {
	return !dayNodes.Reached(node) || r.sampled(t, t.Nodes[node].Addr)
}

func (r *Router) sampled(t *Table, addr string) bool {
	draw := float64(xxh3.HashStringSeed(addr, uint64(r.self()))) / math.MaxUint64
	return draw <= config.CircleShare(r.crowd.Load(), len(t.Nodes))
}

func (t *Table) runsByDay(addr string) bool {
	return slices.ContainsFunc(t.Nodes[:dayNodes.Cap(len(t.Nodes))], func(node Node) bool { return node.Addr == addr })
}

// SetCrowd tells a node's router how many clients the cluster has, of which only some may be connected to the node.
func (r *Router) SetCrowd(clients int) { r.crowd.Store(uint32(clients)) }

// hearCrowd lets a client's estimate fall only slowly, since a node that has just started knows of too few.
func (r *Router) hearCrowd(clients uint32) {
	if clients = max(clients, r.crowd.Load()*7/8); r.crowd.Swap(clients) != clients {
		select {
		case r.crowdChanged <- struct{}{}:
		default:
		}
	}
}

// Crowd returns about how many clients the cluster has.
func (r *Router) Crowd() int { return int(r.crowd.Load()) }

func (r *Router) clientsPerNode() int {
	return max(1, int(r.crowd.Load())/max(1, len(r.Table().Nodes)))
}
