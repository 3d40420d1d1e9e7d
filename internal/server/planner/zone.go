package planner

import (
	"fmt"
	"slices"
	"strings"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/rule"
	"github.com/shoal-fs/shoal/internal/proto/config"
)

// RuleReplicasKeepTheirZone keeps two replicas of a segment from coming to be in one zone.
var RuleReplicasKeepTheirZone = rule.Declare("a volume changes its zone only while no segment has a replica on it")

// checkZone says why a node cannot join in a zone, if it cannot. known is the configuration's entry for its volume, or nil.
//
// A volume that no segment needs is as free as a new one, so nodes that were all given one zone can be dealt to three.
// The zone that they are leaving does not count meanwhile, unless it holds a replica. See journal/one-machine-room.md.
func checkZone(c *config.Config, known *config.Node, zone ident.Zone) error {
	zones := c.Zones()
	if known == nil {
		return checkSpelling(zones, zone)
	} else if known.Zone == zone {
		return nil
	}
	holdings := Holdings(c)
	needed := func(n config.Node) bool { return holdings[n.Volume] != (Holding{}) }
	if needed(*known) && RuleReplicasKeepTheirZone.Kept() {
		return fmt.Errorf("this journal folder holds replicas for zone %s, not %s: start the node in zone %[1]s. "+
			"To move it, then stop it with `systemctl stop` or SIGTERM, which drains it", known.Zone, zone)
	}
	if !slices.ContainsFunc(c.Nodes, func(n config.Node) bool { return n.Zone == known.Zone && needed(n) }) {
		zones = slices.DeleteFunc(zones, func(z ident.Zone) bool { return z == known.Zone })
	}
	return checkSpelling(zones, zone)
}

// vacate forgets the rest of the zone that a node has just left, if the move has made one zone too many. checkZone has seen
// that no segment needs those nodes. Each is then checked as a new one, so none comes back in the old zone.
func vacate(draft *config.Config, left ident.Zone, zonesBefore int) {
	if len(draft.Zones()) <= max(fullZones, zonesBefore) {
		return
	}
	for _, n := range slices.Clone(draft.Nodes) {
		if n.Zone == left {
			forget(draft, n.Volume)
		}
	}
}

// checkSpelling refuses a zone that is probably a misspelling. It would count as a second zone for a write that is in one.
func checkSpelling(zones []ident.Zone, zone ident.Zone) error {
	if slices.Contains(zones, zone) {
		return nil
	}
	if i := slices.IndexFunc(zones, func(z ident.Zone) bool { return strings.EqualFold(string(z), string(zone)) }); i >= 0 {
		return fmt.Errorf("zone %s differs only in case from the cluster's zone %s: check --zone", zone, zones[i])
	}
	if len(zones) >= fullZones {
		return fmt.Errorf("the cluster has its zones, %v, and %s is none of them: check --zone. "+
			"To replace a zone, first drain its nodes, or declare them lost", zones, zone)
	}
	return nil
}
