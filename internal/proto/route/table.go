// Package route finds the node that serves a shard, and keeps that knowledge fresh while shards move.
package route

import (
	"slices"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/level"
	"github.com/shoal-fs/shoal/internal/proto/config"
)

// Table is the part of a configuration that clients need. Once published it is never changed.
type Table struct {
	Epoch   ident.Epoch
	CacheID ident.CacheID
	// Nodes are all that are not down, and any other that still has a shard.
	Nodes []Node
	// Revoked holds the serials of credentials that may not serve.
	Revoked []uint64
	// Level is the one that the cluster offers.
	Level  level.Level
	Policy config.Policy
	shards []owners
	lives  []config.Life // only on a node
}

// owners are the nodes that may be serving a shard.
type owners struct {
	serving nodeRef
	coming  nodeRef // during a handoff to another node
}

// nodeRef is an index into Table.Nodes plus one, or zero for no node.
type nodeRef uint16

// FromConfig derives the table of a configuration.
func FromConfig(c *config.Config) *Table {
	boots := make([][2]ident.Boot, len(c.Shards))
	owning := make(map[ident.Boot]bool)
	for i := range c.Shards {
		serving, coming := ownerBoots(c.Shards[i].Segments)
		boots[i] = [2]ident.Boot{serving, coming}
		owning[serving], owning[coming] = true, true
	}
	t := &Table{Epoch: c.Epoch, CacheID: c.CacheID, Revoked: c.Revoked, Level: c.Offered, Policy: c.Policy, lives: c.Lives, shards: make([]owners, len(c.Shards))}
	refs := make(map[ident.Boot]nodeRef)
	for _, node := range c.Nodes {
		if node.State != config.Down || owning[node.Boot] {
			t.Nodes = append(t.Nodes, Node{
				Name: node.Name, Zone: node.Zone, Addr: node.Addr,
				Caching: node.State == config.Active, Boot: node.Boot, Slow: node.Fault.SlowsReads(), Spot: node.Spot,
				Processors: node.Processors,
			})
			refs[node.Boot] = nodeRef(len(t.Nodes))
		}
	}
	delete(refs, 0)
	for i, pair := range boots {
		t.shards[i] = owners{serving: refs[pair[0]], coming: refs[pair[1]]}
		if t.shards[i].serving == 0 { // the old owner has restarted, perhaps after it handed the shard over
			t.shards[i] = owners{serving: t.shards[i].coming}
		}
	}
	return t
}

func ownerBoots(segments []config.Segment) (serving, coming ident.Boot) {
	if len(segments) == 0 {
		return 0, 0
	}
	newest := &segments[len(segments)-1]
	if newest.Handoff && len(segments) > 1 {
		if previous := &segments[len(segments)-2]; !previous.Closed && previous.Owner != newest.Owner {
			return previous.Owner, newest.Owner
		}
	}
	return newest.Owner, 0
}

// follows reports whether t comes after the table that a client has, and not after a copy of the bucket.
func (t *Table) follows(epoch ident.Epoch, cacheID ident.CacheID) bool {
	return cacheID == 0 || config.Lineage{Present: t.CacheID, Earlier: t.lives}.Includes(cacheID, epoch)
}

// Shards returns the number of shards.
func (t *Table) Shards() int { return len(t.shards) }

// Owners returns the address of the node that serves the shard, and that of the node to which it is handing the shard
// off. Either is empty if there is none.
func (t *Table) Owners(shard ident.Shard) (serving, coming string) {
	if int(shard) >= len(t.shards) {
		return "", ""
	}
	return t.addr(t.shards[shard].serving), t.addr(t.shards[shard].coming)
}

func (t *Table) addr(ref nodeRef) string {
	if ref == 0 {
		return ""
	}
	return t.Nodes[ref-1].Addr
}

func (t *Table) ref(addr string) nodeRef {
	return nodeRef(slices.IndexFunc(t.Nodes, func(node Node) bool { return node.Addr == addr }) + 1)
}

func (t *Table) mayServe(shard ident.Shard, addr string) bool {
	serving, coming := t.Owners(shard)
	return addr == serving || addr == coming
}

func (t *Table) sameOwners(other *Table, shard ident.Shard) bool {
	serving, coming := t.Owners(shard)
	otherServing, otherComing := other.Owners(shard)
	return serving == otherServing && coming == otherComing
}

// MovedSince reports whether any shard has changed owners since an earlier table, or is doing so.
func (t *Table) MovedSince(earlier *Table) bool {
	for shard := range min(t.Shards(), earlier.Shards()) {
		if !t.sameOwners(earlier, ident.Shard(shard)) {
			return true
		}
	}
	return false
}

// Has reports whether a node in the table has the address.
func (t *Table) Has(addr string) bool { return t.ref(addr) != 0 }

// HasZone reports whether any of the nodes is in a zone.
func (t *Table) HasZone(zone ident.Zone) bool {
	return slices.ContainsFunc(t.Nodes, func(n Node) bool { return n.Zone == zone })
}

// ActiveBut returns the addresses of the steady nodes that are neither joining nor leaving, except for one.
func (t *Table) ActiveBut(addr string) (addrs []string) {
	for _, node := range t.Nodes {
		if node.Caching && !node.Spot && node.Addr != addr {
			addrs = append(addrs, node.Addr)
		}
	}
	return addrs
}
