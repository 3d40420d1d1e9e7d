// Package autoscale sizes a cluster by a schedule and its load.
package autoscale

import (
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/shoal-fs/shoal/internal/proto/config"
)

// shrinkHeadroom is the share of NodeLoad that the nodes which stay may be left with. The gap between it and the whole
// keeps a load that hovers at a threshold from moving anything.
const shrinkHeadroom = 0.7

// Policy says how large a cluster should be. Every size is a multiple of Zones.
type Policy struct {
	Zones    int
	Min, Max int
	Schedule []Period
	// NodeLoad is the load that one node should carry at most, as admin.Status counts it.
	NodeLoad float64
	// The load must call for a change throughout GrowAfter or ShrinkAfter. The schedule grows the cluster at once.
	GrowAfter, ShrinkAfter time.Duration
	// DrainAhead, unless it is zero, is how long before the end of a period its nodes begin to drain, if the load allows.
	DrainAhead time.Duration
}

// Validate names the first setting that cannot work.
func (p *Policy) Validate() error {
	switch {
	case p.Zones < config.CommitZones:
		return errors.New("a cluster needs its nodes in three zones, or at the least in two")
	case p.Min < p.Zones || p.Max < p.Min:
		return fmt.Errorf("--min is %d and --max is %d: give at least %d, one for each zone, and no less for --max", p.Min, p.Max, p.Zones)
	case p.Min%p.Zones != 0 || p.Max%p.Zones != 0:
		return fmt.Errorf("--min and --max must be multiples of %d, so that the zones stay even", p.Zones)
	case !(p.NodeLoad >= 1) || p.GrowAfter < 0 || p.ShrinkAfter < 0 || p.DrainAhead < 0:
		return errors.New("--node-load must be at least 1, and no time may be negative")
	}
	for _, period := range p.Schedule {
		if period.Nodes > p.Max {
			return fmt.Errorf("the schedule asks for %d nodes: raise --max, which is %d", period.Nodes, p.Max)
		}
	}
	return nil
}

func (p *Policy) fit(nodes float64) int {
	return max(p.Min, int(math.Ceil(min(nodes, float64(p.Max))/float64(p.Zones)))*p.Zones)
}

func (p *Policy) scheduled(now time.Time) (nodes int) {
	for _, period := range p.Schedule {
		if period.Covers(now) {
			nodes = max(nodes, period.Nodes)
		}
	}
	return p.fit(float64(nodes))
}

// Decider applies a Policy to a series of readings.
type Decider struct {
	Policy
	size  int
	begun bool
	// Each is set while every reading since its time has called for more, or for fewer.
	more, fewer *streak
}

// streak holds the size nearest to the present one that its readings have called for.
type streak struct {
	since time.Time
	size  int
}

// NewDecider starts from the nodes that there are.
func NewDecider(policy Policy, nodes int) *Decider {
	return &Decider{Policy: policy, size: policy.fit(float64(nodes))}
}

// raiseTo takes in nodes that were not to be seen at the start. They then leave only by the usual rule.
func (d *Decider) raiseTo(nodes int) {
	if size := d.fit(float64(nodes)); size > d.size {
		d.size = size
		d.Forget()
	}
}

// Forget starts the waits afresh, after a time without readings that can be trusted.
func (d *Decider) Forget() { d.more, d.fewer = nil, nil }

// Decide takes a reading, and returns the size that the cluster should now have. A cluster that is not healthy is never
// shrunk: its load may be low only because it cannot serve.
func (d *Decider) Decide(now time.Time, load float64, healthy bool) int {
	scheduled := min(d.scheduled(now), d.scheduled(now.Add(d.DrainAhead)))
	soon := scheduled
	if d.DrainAhead > 0 { // The wait for a low load must have ended by then.
		soon = min(soon, d.scheduled(now.Add(d.DrainAhead+d.ShrinkAfter)))
	}
	needed, comfortable := d.fit(load/d.NodeLoad), max(soon, d.fit(load/d.NodeLoad/shrinkHeadroom))
	d.more = d.more.extend(needed > d.size, now, needed, func(a, b int) int { return min(a, b) })
	d.fewer = d.fewer.extend(comfortable < d.size && healthy, now, comfortable, func(a, b int) int { return max(a, b) })
	before := d.size
	switch {
	case d.more != nil && now.Sub(d.more.since) >= d.GrowAfter:
		d.size = d.more.size
	case d.fewer != nil && now.Sub(d.fewer.since) >= d.ShrinkAfter:
		d.size = d.fewer.size
	}
	if !d.begun && scheduled > d.size { // An earlier process may have asked for what the load needs, and those machines may be booting.
		d.size = needed
	}
	if d.size, d.begun = max(d.size, scheduled), true; d.size != before {
		d.Forget()
	}
	return d.size
}

func (s *streak) extend(goesOn bool, now time.Time, size int, nearer func(a, b int) int) *streak {
	switch {
	case !goesOn:
		return nil
	case s == nil:
		return &streak{now, size}
	}
	return &streak{s.since, nearer(s.size, size)}
}
