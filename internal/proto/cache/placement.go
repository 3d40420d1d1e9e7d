package cache

import (
	"cmp"
	"slices"
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/chunk"
	"github.com/shoal-fs/shoal/internal/proto/route"
)

// member is a node in the draw for chunks. Its score for a chunk depends only on their names, so all tables rank any
// two nodes alike, and a change of members moves only the chunks that it must.
type member struct {
	name ident.NodeName
	zone ident.Zone
	addr string
	spot bool
	seed uint64
}

func memberNamed(name ident.NodeName) member {
	return member{name: name, seed: xxh3.HashString(string(name))}
}

func (m *member) score(hash nameHash) uint64 {
	x := m.seed ^ uint64(hash)
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

func byName(a, b member) int { return cmp.Compare(a.name, b.name) }

type members []member

// best returns the eligible member with the highest score, or nil.
func (ms members) best(hash nameHash, eligible func(*member) bool) (best *member) {
	var highest uint64
	for i := range ms {
		if score := ms[i].score(hash); score >= highest && eligible(&ms[i]) {
			best, highest = &ms[i], score
		}
	}
	return best
}

func anyMember(*member) bool { return true }

// nearest is best among the members of a zone, or among all if none there is eligible.
func (ms members) nearest(hash nameHash, zone ident.Zone, eligible func(*member) bool) *member {
	if near := ms.best(hash, func(m *member) bool { return m.zone == zone && eligible(m) }); near != nil {
		return near
	}
	return ms.best(hash, eligible)
}

// holders returns the best member of each zone, the highest score first.
func (ms members) holders(hash nameHash) (holders []*member) {
	for {
		next := ms.best(hash, func(m *member) bool {
			return !slices.ContainsFunc(holders, func(holder *member) bool { return holder.zone == m.zone })
		})
		if next == nil {
			return holders
		}
		holders = append(holders, next)
	}
}

// named returns the members that have the names, in that order.
func (ms members) named(names []ident.NodeName) (found []*member) {
	for _, name := range names {
		if i := slices.IndexFunc(ms, func(m member) bool { return m.name == name }); i >= 0 {
			found = append(found, &ms[i])
		}
	}
	return found
}

// top returns up to count eligible members, the highest score first.
func (ms members) top(hash nameHash, count int, eligible func(*member) bool) []*member {
	ranked := make([]*member, 0, len(ms))
	for i := range ms {
		if eligible(&ms[i]) {
			ranked = append(ranked, &ms[i])
		}
	}
	slices.SortFunc(ranked, func(a, b *member) int { return cmp.Compare(b.score(hash), a.score(hash)) })
	return ranked[:min(count, len(ranked))]
}

// placement is a routing table as the cache sees it.
type placement struct {
	table   *route.Table
	caching members // sorted by name
	all     members // those, and the nodes that are joining or leaving
	zones   int     // of those; at least 1
	addrs   map[ident.NodeName]string
}

// placements follows a router.
type placements struct {
	router *route.Router
	last   atomic.Pointer[placement]
}

func (ps *placements) current() *placement {
	table := ps.router.Table()
	if last := ps.last.Load(); last != nil && last.table == table {
		return last
	}
	p := &placement{table: table, addrs: map[ident.NodeName]string{}}
	zones := map[ident.Zone]bool{}
	for _, node := range table.Nodes {
		if node.Slow {
			continue
		}
		p.addrs[node.Name] = node.Addr
		m := memberNamed(node.Name)
		m.zone, m.addr, m.spot = node.Zone, node.Addr, node.Spot
		if p.all = append(p.all, m); node.Caching {
			p.caching, zones[node.Zone] = append(p.caching, m), true
		}
	}
	slices.SortFunc(p.caching, byName)
	p.zones = max(1, len(zones))
	ps.last.Store(p)
	return p
}

// placeHash leaves the version out, so that a file's chunks stay with their nodes when it is rewritten.
func placeHash(name chunk.Name) nameHash {
	return hashName(chunk.Name{Ino: name.Ino, Index: name.Index})
}
