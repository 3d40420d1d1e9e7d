package config

import "github.com/shoal-fs/shoal/internal/base/ident"

// OutnumberedZones returns the zones whose active nodes each get a third more copies than another zone's do.
func (c *Config) OutnumberedZones() map[ident.Zone]bool {
	active, most := map[ident.Zone]int{}, 0
	for _, n := range c.Nodes {
		if n.State == Active && !n.OnlyCaches() {
			active[n.Zone]++
			most = max(most, active[n.Zone])
		}
	}
	outnumbered := map[ident.Zone]bool{}
	for zone, nodes := range active {
		outnumbered[zone] = 3*most >= 4*nodes
	}
	return outnumbered
}
