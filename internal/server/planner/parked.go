package planner

import (
	"slices"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/config"
)

// keepZonesLastNodes calls off an autoscaler's drain of one node in each zone whose staying nodes have all gone down since.
func (p *plan) keepZonesLastNodes() {
	for _, n := range p.nodes {
		if p.mayBeZonesLast(n, func(other *node) bool { return !other.dead }) && undrain(p.Config, []ident.NodeName{n.Name}) == nil {
			p.changed = true
		}
	}
}

// mayBeZonesLast reports whether an autoscaler is draining the node, and none of those that were to stay in its zone is fit.
// An operator may empty a zone on purpose, and a node that quits has no choice.
func (p *plan) mayBeZonesLast(n *node, fit func(*node) bool) bool {
	if p.Run != config.Running || n.Spot || !n.Departing() || !n.alive() || n.report.Quitting || !slices.Contains(p.Parked, n.Name) {
		return false
	}
	staying := p.nodesThat(func(other *node) bool { return other.Zone == n.Zone && !other.Departing() && other.Former == "" })
	return len(staying) > 0 && !slices.ContainsFunc(staying, fit)
}
