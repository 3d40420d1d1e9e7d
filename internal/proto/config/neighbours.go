package config

import (
	"cmp"
	"slices"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/limit"
)

// Neighbours returns at most count of the other nodes that fit: those whose boots follow self's in a ring. Boots are
// random, so the neighbours are a fair sample that seldom changes, and each node is the neighbour of about as many.
func (c *Config) Neighbours(self ident.Boot, count int, fits func(*Node) bool) (nodes []*Node) {
	for i := range c.Nodes {
		if n := &c.Nodes[i]; n.Boot != self && n.Addr != "" && fits(n) {
			nodes = append(nodes, n)
		}
	}
	if len(nodes) > count {
		slices.SortFunc(nodes, func(a, b *Node) int { return cmp.Compare(a.Boot-self, b.Boot-self) })
	}
	return nodes[:min(len(nodes), count)]
}

// A pair costs two handshakes, and about 60 KB at each end. This many allow for 4,000 clients on 60 nodes.
var mostPairs = limit.Declare("pairs of client and node that stay connected", 1<<18, 4)

// CircleShare returns the least share of the clients that stay connected to any one node. Past mostPairs it falls
// quickly, since a sample spares few calls their handshakes, but never below the 128 clients that judge a node.
func CircleShare(clients uint32, nodes int) float64 {
	over, judges := max(1, mostPairs.Multiples(float64(clients)*float64(nodes))), float64(mostPairs.Value())/2048
	return min(1, max(1/(over*over), judges/float64(max(1, clients))))
}
