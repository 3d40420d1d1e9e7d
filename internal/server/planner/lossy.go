package planner

import (
	"slices"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/config"
	"github.com/shoal-fs/shoal/internal/server/probe"
)

// TCP turns lost packets into stalls of any length. They come at random, to both ends of a link alike, so times and silences
// are slow to show which end is at fault. The counts of repeated packets show it: a node that loses packets does so with every
// other zone, while those lose few between them. That holds of all the nodes of a zone at once, too.
const (
	// A link that is merely full loses lossyShare only for moments. A node that has more to carry than the others must lose
	// fullLinksShare.
	lossyShare, fullLinksShare = 1.0 / 8, 1.0 / 6
	// The other zones must lose cleanerBy times less between them.
	cleanerBy = 4

	// The way from one node to another counts for at most heaviestWay packets, so that one full link does not speak for a zone.
	heaviestWay  = 50
	leastPackets = 20
)

// packets counts those that were sent, and the repeats among them.
type packets struct{ sent, resent float64 }

func counted(sent, resent uint32) packets { return packets{float64(sent), float64(min(resent, sent))} }

// A span gives the packets that a node has sent to each peer in some time.
type span func(*probe.Report) map[ident.Boot]packets

// recent returns the span that is made of some of probe.LossSpans.
func recent(parts ...int) span {
	return func(r *probe.Report) map[ident.Boot]packets {
		to := map[ident.Boot]packets{}
		for _, way := range r.Ways {
			for _, part := range parts {
				to[way.Peer] = to[way.Peer].plus(counted(way.Sent[part], way.Resent[part]))
			}
		}
		return to
	}
}

// wholeWindow is the span of all the samples.
func wholeWindow(r *probe.Report) map[ident.Boot]packets {
	to := map[ident.Boot]packets{}
	for _, sample := range r.Samples {
		to[sample.Peer] = to[sample.Peer].plus(counted(sample.Sent, sample.Resent))
	}
	return to
}

func (p packets) plus(more packets) packets {
	return packets{p.sent + more.sent, p.resent + more.resent}
}

func (p packets) lost() float64 { return p.resent / max(p.sent, leastPackets) }

// losses is what the probes of one span say of the packets between zones.
type losses struct {
	// These count only the packets whose other end is a witness.
	to, from map[nodeAndZone]packets
	between  map[[2]ident.Zone]packets
	zones    map[ident.Zone]bool // that have a witness
}

type nodeAndZone struct {
	node *node
	zone ident.Zone
}

func (p *plan) countLosses(in span) *losses {
	l := &losses{map[nodeAndZone]packets{}, map[nodeAndZone]packets{}, map[[2]ident.Zone]packets{}, map[ident.Zone]bool{}}
	for _, n := range those(p.everyNode(), func(n *node) bool { return n.report != nil }) {
		for boot, way := range in(&n.report.Probes) {
			if peer := p.byBoot[boot]; peer != nil && peer.Zone != n.Zone && way.sent > 0 {
				weight := min(1, heaviestWay/way.sent)
				l.add(n, peer, packets{way.sent * weight, way.resent * weight})
			}
		}
	}
	return l
}

func (l *losses) add(from, to *node, way packets) {
	if key := (nodeAndZone{from, to.Zone}); to.InService() {
		l.to[key], l.zones[to.Zone] = l.to[key].plus(way), true
	}
	if key := (nodeAndZone{to, from.Zone}); from.InService() {
		l.from[key], l.zones[from.Zone] = l.from[key].plus(way), true
	}
	if key := [2]ident.Zone{from.Zone, to.Zone}; from.InService() && to.InService() {
		l.between[key] = l.between[key].plus(way)
	}
}

// of returns the share of its packets that a node loses with each other zone, or zero if that may not be its own fault.
func (l *losses) of(n *node) float64 {
	share, witnesses := 1.0, 0
	for zone := range l.zones {
		if key := (nodeAndZone{n, zone}); zone != n.Zone {
			share, witnesses = min(share, max(l.to[key].lost(), l.from[key].lost())), witnesses+1
		}
	}
	var others packets
	for zones, way := range l.between {
		if zones[0] != n.Zone && zones[1] != n.Zone {
			others = others.plus(way)
		}
	}
	if witnesses < config.CommitZones || others.lost()*cleanerBy > share {
		return 0
	}
	return share
}

// LosesToAll reports whether a node's own counts show it losing many packets to each other zone. It needs nobody's report, which
// such a node may not get.
func LosesToAll(c *config.Config, own *Report) bool {
	self, to := c.NodeByBoot(own.Boot), map[ident.Zone]packets{}
	for boot, way := range recent(0, 1)(&own.Probes) {
		if peer := c.NodeByBoot(boot); self != nil && peer != nil && peer.InService() && peer.Zone != self.Zone {
			to[peer.Zone] = to[peer.Zone].plus(way)
		}
	}
	for _, way := range to {
		if way.lost() < fullLinksShare {
			return false
		}
	}
	return len(to) >= config.CommitZones
}

// lossiness is what the counts of packets say of a node.
type lossiness struct {
	// share is what it has lost in the last few seconds, if that is its own fault.
	share float64
	// now is set if that is too many, and lasting if so it was in each of probe.LossSpans. lately is also for the probes' window.
	now, lasting, lately bool
}

// suspect is enough to tell which end of a silent link is at fault.
func (l lossiness) suspect() bool { return l.share >= lossyShare/2 }

// tooLossyToHandOff reports whether the shard's owner has been relieved while it loses packets. A handoff takes a dozen
// messages in turn, so most would be given up, and only put off the takeover.
func (p *plan) tooLossyToHandOff(shard ident.Shard) bool {
	owner := p.byBoot[p.Shards[shard].Newest().Owner]
	return owner.ailing() && owner.loss.lasting && p.servingZones(owner) >= config.CommitZones && p.beyondReach(shard) == nil
}

// findLosses fills in each node's lossiness.
func (p *plan) findLosses() {
	repeats := func(s probe.Sample) bool { return s.Resent > 0 }
	if !slices.ContainsFunc(p.everyNode(), func(n *node) bool { return n.report != nil && slices.ContainsFunc(n.report.Probes.Samples, repeats) }) {
		return
	}
	typical := median(p.nodesThat(func(n *node) bool { return n.alive() && n.InService() }), (*node).linkTraffic)
	outnumbered := p.OutnumberedZones()
	first, now, window := p.countLosses(recent(0)), p.countLosses(recent(0, 1)), p.countLosses(wholeWindow)
	spans := []*losses{first, p.countLosses(recent(1)), p.countLosses(recent(2))}
	for _, n := range p.everyNode() {
		allowed := lossyShare
		if traffic := n.linkTraffic(); clearlyMore(traffic, typical) || outnumbered[n.Zone] && n.doesItsShare(traffic, typical) {
			allowed = fullLinksShare
		}
		n.loss.share = max(first.of(n), now.of(n))
		n.loss.now = n.loss.share >= allowed
		n.loss.lasting = !slices.ContainsFunc(spans, func(l *losses) bool { return l.of(n) < allowed })
		n.loss.lately = n.loss.now || window.of(n) >= allowed
	}
	for _, n := range p.nodes { // Otherwise the first of a zone would leave its shards to the next.
		n.loss.lasting = n.loss.now && p.zoneHas(n, func(other *node) bool { return other.loss.lasting })
	}
}

func (n *node) linkTraffic() uint64 {
	if n.report == nil {
		return 0
	}
	return n.carries(config.SlowNetwork)
}
