package planner

import (
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/config"
	"github.com/shoal-fs/shoal/internal/server/probe"
)

// TCP turns lost packets into stalls of any length. They come at random, to both ends of a link alike, so times and silences
// are slow to show which end is at fault. The counts of repeated packets show it: a node that loses packets does so with every
// other zone, while those lose few between them. That holds of all the nodes of a zone at once, too.
const (
	// lossyShare is above what a link loses that is merely full. A node whose link may well be full must lose twice that.
	lossyShare = 1.0 / 8
	// lossySpan is long enough to hear from most peers. A verdict takes two in a row, so that a short cut makes none.
	lossySpan = probe.Window / 6
	// The other zones must lose cleanerBy times less between them, and twice that for a verdict.
	cleanerBy = 4

	// The way from one node to another counts for at most heaviestWay packets, so that one full link does not speak for a zone.
	heaviestWay  = 50
	leastPackets = 20
)

// packets counts those that were sent, and the repeats among them.
type packets struct{ sent, resent float64 }

func packetsOf(s probe.Sample) packets {
	return packets{float64(s.Sent), float64(min(s.Resent, s.Sent))}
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

// countLosses takes the probes that were due from newest to lossySpan before that.
func (p *plan) countLosses(newest time.Duration) *losses {
	l := &losses{map[nodeAndZone]packets{}, map[nodeAndZone]packets{}, map[[2]ident.Zone]packets{}, map[ident.Zone]bool{}}
	for _, n := range those(p.everyNode(), func(n *node) bool { return n.report != nil }) {
		ways := map[*node]packets{}
		for _, sample := range n.report.Probes.Samples {
			age, peer := sample.Age.Duration(), p.byBoot[sample.Peer]
			if age >= newest && age < newest+lossySpan && sample.Sent > 0 && peer != nil && peer.Zone != n.Zone {
				ways[peer] = ways[peer].plus(packetsOf(sample))
			}
		}
		for peer, way := range ways {
			weight := min(1, heaviestWay/way.sent)
			l.add(n, peer, packets{way.sent * weight, way.resent * weight})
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
// The control is the share that those zones lose between them.
func (l *losses) of(n *node) (share, control float64) {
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
		return 0, 0
	}
	return share, others.lost()
}

// LosesToAll reports whether a node's own counts show it losing many packets to each other zone. It needs nobody's report, which
// such a node may not get.
func LosesToAll(c *config.Config, own *Report) bool {
	self, to := c.NodeByBoot(own.Boot), map[ident.Zone]packets{}
	for _, sample := range own.Probes.Samples {
		if sample.Age.Duration() >= lossySpan || self == nil {
			break
		}
		if peer := c.NodeByBoot(sample.Peer); peer != nil && peer.InService() && peer.Zone != self.Zone {
			to[peer.Zone] = to[peer.Zone].plus(packetsOf(sample))
		}
	}
	for _, way := range to {
		if way.lost() < lossyShare*3/2 {
			return false
		}
	}
	return len(to) >= config.CommitZones
}

// lossiness is what the counts of packets say of a node.
type lossiness struct {
	// share is what it has lost in the newest span, if that is its own fault.
	share float64
	// now is set if it has lost too many in that span, lasting if in the one before too, and lately if in any.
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
	typical := median(p.nodesThat(func(n *node) bool { return n.alive() && n.InService() }), (*node).linkTraffic)
	outnumbered, saturated := p.OutnumberedZones(), p.saturated()
	for newest := time.Duration(0); newest < probe.Window; newest += lossySpan {
		l := p.countLosses(newest)
		for _, n := range p.everyNode() {
			share, control := l.of(n)
			allowed := lossyShare
			if traffic := n.linkTraffic(); clearlyMore(traffic, typical) || (saturated || outnumbered[n.Zone]) && n.doesItsShare(traffic, typical) {
				allowed *= 2
			}
			tooMany := share >= max(allowed, 2*cleanerBy*control)
			switch n.loss.lately = n.loss.lately || tooMany; newest {
			case 0:
				n.loss.share, n.loss.now = share, tooMany
			case lossySpan:
				n.loss.lasting = n.loss.now && tooMany
			}
		}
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
