package route

import (
	"cmp"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/shoal-fs/shoal/internal/base/ident"
)

// Clients agree on a few nodes of each zone as their contacts. Fewer would be too busy, and more would send small batches.
const leastContactsInZone, nodesPerContact = 3, 12

// MayOwn returns the addresses of the nodes that can have shards, with the active ones first. Every caller gets the same order.
func (t *Table) MayOwn() []string {
	addrs := t.ActiveBut("")
	for _, node := range t.Nodes {
		if !node.Spot && !node.Caching {
			addrs = append(addrs, node.Addr)
		}
	}
	return addrs
}

// ContactsFor returns the same nodes in the order in which a client should turn to them. The zones take turns, and a change
// of membership moves few clients.
func (t *Table) ContactsFor(client ident.Client) (addrs []string) {
	byHash := func(seed uint64) func(a, b string) int {
		return func(a, b string) int { return cmp.Compare(xxh3.HashStringSeed(a, seed), xxh3.HashStringSeed(b, seed)) }
	}
	zones := map[ident.Zone][]string{}
	for _, node := range t.Nodes {
		if !node.Spot && node.Caching {
			zones[node.Zone] = append(zones[node.Zone], node.Addr)
		}
	}
	var turns [][]string
	for _, zone := range zones {
		slices.SortFunc(zone, byHash(0))
		agreed := zone[:min(len(zone), max(leastContactsInZone, len(zone)/nodesPerContact))]
		slices.SortFunc(agreed, byHash(uint64(client)))
		for i, addr := range zone {
			if i == len(turns) {
				turns = append(turns, nil)
			}
			turns[i] = append(turns[i], addr)
		}
	}
	for _, turn := range turns {
		slices.SortFunc(turn, byHash(^uint64(client)))
		addrs = append(addrs, turn...)
	}
	return append(addrs, t.MayOwn()[len(addrs):]...)
}
