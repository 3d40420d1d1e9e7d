package planner

import (
	"time"

	"github.com/shoal-fs/shoal/internal/proto/config"
)

// Clients connect to a node that joins. Thousands of handshakes take seconds of its processors, so it stays
// Joining, without shards or chunks, until they have died down, and half of those who greet it have got through.
const (
	// clientsNotice is how long clients may take to hear of a node, and its reports to show that.
	clientsNotice  = time.Second
	clientsTimeout = 15 * time.Second
	// greetingTimeout takes its place while the clients that have yet to greet the node keep coming.
	greetingTimeout = time.Minute
)

// awaitsClients reports whether a node that is alive should stay Joining. One that a zone needs does not wait.
func (p *plan) awaitsClients(n *node) bool {
	age := p.age(n.Since)
	timeout := clientsTimeout
	if n.report.Greeting && n.report.Clients.Hellos < p.greeters() {
		timeout = greetingTimeout
	}
	// A crowd can make a node miss a few polls, and its zone does not then need the joiner.
	return age < timeout && p.zoneHas(n, func(o *node) bool { return !o.dead && o.State == config.Active }) &&
		(n.report.Greeting || age < clientsNotice || 2*n.report.Clients.Hellos < p.greeters())
}

// noteSizes records each node's processors. That is worth no epoch of its own, and goes with the one that admits the node.
func (p *plan) noteSizes() {
	for _, n := range p.nodesThat((*node).alive) {
		n.Processors = n.report.Processors
	}
}

// greeters is about how many clients have each node in their circles. All are connected to the first nodes.
func (p *plan) greeters() uint32 {
	var most uint32
	for _, n := range p.nodesThat((*node).alive) {
		most = max(most, n.report.Clients.Connected)
	}
	return uint32(float64(most) * config.CircleShare(most, len(p.Nodes)))
}

// unreached returns the subjects that most clients cannot reach, as they can the typical one.
func (p *plan) unreached(subjects []*node) []*node {
	detours := map[string]uint32{}
	for _, n := range those(p.everyNode(), (*node).alive) {
		for _, d := range n.report.Clients.Detours {
			detours[d.Addr] += d.Writers
		}
	}
	typical := median(p.openNodes(), func(n *node) uint32 { return detours[n.Addr] })
	least := max(p.greeters()/2, 2*typical) + 1
	return those(subjects, func(n *node) bool { return n.alive() && detours[n.Addr] >= max(least, n.report.Clients.Connected/2) })
}
