package planner

import (
	"time"

	"github.com/shoal-fs/shoal/internal/config"
)

// Every client connects to a node that joins. Thousands of handshakes take seconds of its processors, so it stays
// Joining, without shards or chunks, until they have died down.
const (
	// clientsNotice is how long clients may take to hear of a node, and its reports to show that.
	clientsNotice   = time.Second
	clientsPatience = 15 * time.Second
)

// awaitsClients reports whether a node that is alive should stay Joining. One that a zone needs does not wait.
func (p *plan) awaitsClients(n *node) bool {
	if n.State != config.Joining || p.Shards[0].Newest() == nil || p.age(n.Since) >= clientsPatience {
		return false
	}
	for _, other := range p.nodes {
		if other.Zone == n.Zone && other.open() && !other.Leaving {
			return n.report.Greeting || p.age(n.Since) < clientsNotice
		}
	}
	return false
}
