package route

import (
	"cmp"
	"context"
	"math"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/shoal-fs/shoal/internal/base/ident"
)

// Clients agree on a few nodes of each zone as their contacts: the largest, and as many of them as the crowd needs.
// Fewer would be too busy, and more would send small batches.
const (
	clientsPerProcessor = 100
	// A zone has so many contacts even for a few clients, unless the next node is smaller.
	leastContactsInZone = 3
	// A node whose size is not known counts as a small one.
	unknownProcessors = 2
)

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

// Contacts returns the nodes of MayOwn in the order in which this client should turn to them.
func (r *Router) Contacts() []string { return r.Table().contactsFor(r.self(), r.Crowd()) }

// contactsFor lets the zones take turns. A change of membership, or of the crowd, moves few clients.
func (t *Table) contactsFor(client ident.Client, crowd int) (addrs []string) {
	zones := map[ident.Zone][]*Node{}
	for i := range t.Nodes {
		if node := &t.Nodes[i]; !node.Spot && node.Caching {
			zones[node.Zone] = append(zones[node.Zone], node)
		}
	}
	var turns [][]*Node
	for _, zone := range zones {
		slices.SortFunc(zone, func(a, b *Node) int { return cmp.Or(b.size()-a.size(), cmp.Compare(a.hash(0), b.hash(0))) })
		agreed := zone[:enoughFor(crowd/len(zones), zone)]
		slices.SortFunc(agreed, func(a, b *Node) int { return cmp.Compare(a.lot(client), b.lot(client)) })
		for i, node := range zone {
			if i == len(turns) {
				turns = append(turns, nil)
			}
			turns[i] = append(turns[i], node)
		}
	}
	for _, turn := range turns {
		slices.SortFunc(turn, func(a, b *Node) int { return cmp.Compare(a.hash(^client), b.hash(^client)) })
		for _, node := range turn {
			addrs = append(addrs, node.Addr)
		}
	}
	return append(addrs, t.MayOwn()[len(addrs):]...)
}

// enoughFor returns how many of a zone's nodes, which come largest first, are the contacts of its share of the clients.
func enoughFor(clients int, zone []*Node) int {
	for i, node := range zone {
		if clients <= 0 && (i >= leastContactsInZone || node.size() < zone[0].size()) {
			return i
		}
		clients -= node.size() * clientsPerProcessor
	}
	return len(zone)
}

func (n *Node) size() int { return int(cmp.Or(n.Processors, unknownProcessors)) }

func (n *Node) hash(seed ident.Client) uint64 { return xxh3.HashStringSeed(n.Addr, uint64(seed)) }

// lot is lowest for each node with a chance that is in proportion to its size.
func (n *Node) lot(client ident.Client) float64 {
	return -math.Log(float64(n.hash(client))/math.MaxUint64) / float64(n.size())
}

// FollowContacts calls set with the Contacts at first, and again whenever the nodes have changed, or the crowd has by a
// quarter. It returns once ctx or the router has ended.
func (r *Router) FollowContacts(ctx context.Context, set func(ranked []string)) {
	var nodes []Node
	for crowd := 0; ; {
		v := r.view.Load()
		if now := r.Crowd(); !slices.Equal(nodes, v.table.Nodes) || max(now-crowd, crowd-now) > max(crowd/4, clientsPerProcessor) {
			nodes, crowd = v.table.Nodes, now
			set(v.table.contactsFor(r.self(), crowd))
		}
		select {
		case <-v.replaced:
		case <-r.crowdChanged:
		case <-ctx.Done():
			return
		case <-r.ctx.Done():
			return
		}
	}
}
