package planner

import (
	"slices"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/config"
)

// A probe waits in the queues that the node's own traffic makes, and nobody knows how much a disk or a link should carry.
// So a node that carries clearly more than the typical one is compared only with those that carry about as much.

// lightTraffic, in bytes a second, makes no queue on anything that is fit to serve.
const lightTraffic = 1 << 20

// carries returns a living node's traffic through the part that a fault is about.
func (n *node) carries(fault config.Fault) uint64 {
	switch fault {
	case config.SlowJournal:
		return n.report.Traffic.Journal
	case config.SlowNetwork, config.UnreachedByClients:
		return n.report.Traffic.Link
	default:
		return 0
	}
}

func clearlyMore(traffic, than uint64) bool { return traffic > max(lightTraffic, than+than/3) }

// laden reports whether a living node carries clearly more than the typical one in service.
func (c *comparison) laden(n *node, part int) bool {
	return clearlyMore(n.carries(measured[part]), c.typicalTraffic[part])
}

// explainedByTraffic returns how long a part of a living node's probes may take because of its own queues. If no other
// node carries as much, that is anything short of failing.
func (c *comparison) explainedByTraffic(n *node, part int) time.Duration {
	if !c.laden(n, part) {
		return 0
	}
	fault := measured[part]
	equals := those(c.inService, func(other *node) bool { return other != n && !clearlyMore(n.carries(fault), other.carries(fault)) })
	if len(equals) == 0 {
		return failingLatency
	}
	return min(failingLatency, outlierFactor*median(equals, func(other *node) time.Duration { return c.of[other][part] }))
}

// saturated reports whether the commits of most nodes in service are late. No one slow node does that, since a commit needs
// only two replicas of three. With a zone out of service it needs both that are left, so late commits then prove nothing.
func (p *plan) saturated() bool {
	inService := p.nodesThat(func(n *node) bool { return n.alive() && n.InService() })
	zones := map[ident.Zone]bool{}
	for _, n := range inService {
		zones[n.Zone] = true
	}
	return len(zones) > 2 && 2*len(those(inService, func(n *node) bool { return n.report.Shrink.Congested })) > len(inService)
}

// doesItsShare reports whether a node in service carries about as much as the typical one, and that is more than a little.
// Near its limit, a disk or a link that is a tenth slower than the rest has many times their queue. To relieve it in a saturated
// cluster would only lengthen theirs.
func (n *node) doesItsShare(traffic, typical uint64) bool {
	return n.InService() && typical > lightTraffic && !clearlyMore(typical, traffic)
}

// A node that moves heavyTraffic over its link, and does its share, must be as slow as busyFloors to lose its place. Its work and
// its cache would go to nodes that are as busy. A commit passes over one journal of three, and one stall lifts a mean over floors.
const heavyTraffic = 32 << 20

var busyFloors = map[config.Fault]time.Duration{
	config.SlowJournal: 250 * time.Millisecond, config.SlowNetwork: 100 * time.Millisecond, config.UnreachedByClients: 100 * time.Millisecond,
}

// floorWhileBusy returns the least time of a part that counts against a living node because of its traffic, or zero.
func (c *comparison) floorWhileBusy(n *node, fault config.Fault) time.Duration {
	link := n.carries(config.SlowNetwork)
	if link < heavyTraffic || !n.doesItsShare(link, c.typicalTraffic[slices.Index(measured[:], config.SlowNetwork)]) {
		return 0
	}
	return busyFloors[fault]
}
