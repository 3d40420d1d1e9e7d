package planner

import "time"

// Every client connects to a node that joins. Thousands of handshakes take seconds of its processors, so it stays
// Joining, without shards or chunks, until they have died down.
const (
	// clientsNotice is how long clients may take to hear of a node, and its reports to show that.
	clientsNotice   = time.Second
	clientsPatience = 15 * time.Second
)

// awaitsClients reports whether a node that is alive should stay Joining. One that a zone needs does not wait.
func (p *plan) awaitsClients(n *node) bool {
	age := p.age(n.Since)
	return age < clientsPatience && p.zoneHas(n, (*node).open) && (n.report.Greeting || age < clientsNotice)
}
