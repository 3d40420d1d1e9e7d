package planner

import (
	"cmp"
	"slices"
	"time"

	"github.com/shoal-fs/shoal/internal/base/rule"
	"github.com/shoal-fs/shoal/internal/proto/config"
	"github.com/shoal-fs/shoal/internal/server/probe"
)

// A node is on probation, as Joining, when it is new, when it comes back from being Down, and when it has been relieved
// as an outlier. It then owns nothing and caches nothing, and is admitted once its probes are as good as the others'.
const (
	// shortestProbation gives a node that comes back time for a few probes.
	shortestProbation = time.Second
	// proofTimeout is how long a node may take to prove itself before that counts as a fault.
	proofTimeout = 20 * time.Second

	// A node's first strike costs it nothing more. The second keeps it out for firstExclusion, and each later one doubles that.
	firstExclusion = 20 * time.Second
	mostStrikes    = 9
	// A node's strikes are wiped out once it has served for as long as it was last kept out, and forgiveAfter more.
	forgiveAfter = 2 * time.Minute
	// At most one node in relievedShare is kept out after it has served.
	relievedShare = 3
)

// The rules that keep a machine which half works from stalling the rest. They are about time, and not about safety.
var (
	RuleProbation = rule.Declare("a node proves itself before it is given anything")
	RuleRelief    = rule.Declare("an outlier is relieved of its work")
)

// ailing reports whether the node runs, and has a fault.
func (n *node) ailing() bool { return n != nil && !n.dead && n.Fault != config.Sound }

// onProbation is also true of an ailing node that is being drained.
func (n *node) onProbation() bool { return n.State != config.Down && !n.InService() }

// relieved reports whether the node is to give up its replicas for its fault.
func (n *node) relieved() bool { return n.ailing() && !n.standIn }

// stores reports whether the node may be given replicas.
func (n *node) stores() bool { return n.open() || n.alive() && n.standIn }

// failing reports whether the node has been relieved, and cannot be counted on to finish a handoff. The verdict alone
// comes and goes with the witnesses that were drawn.
func (n *node) failing() bool {
	return n.ailing() && (n.verdict.failing || !n.alive() || n.report.Probes.EchoesFail())
}

// Exclusion is how long a node with that many strikes is kept out of service.
func Exclusion(strikes uint8) time.Duration {
	if strikes < 2 {
		return 0
	}
	return firstExclusion << (strikes - 2)
}

// strike counts one more time that the node has been taken out of service.
func (p *plan) strike(n *node, fault config.Fault) {
	if p.age(n.Since) >= 2*Exclusion(n.Strikes)+forgiveAfter {
		n.Strikes = 0
	}
	if n.Strikes = min(n.Strikes+1, mostStrikes); fault != config.Sound {
		n.Strikes = max(n.Strikes, 2)
	}
	if n.Strikes > 1 {
		n.Fault = cmp.Or(fault, config.Flapping)
	}
}

// manyLost reports whether so many nodes are going down together, as with a zone, that none is to blame.
func (p *plan) manyLost() bool {
	lost := len(p.nodesThat(func(n *node) bool {
		return !n.alive() && (n.State == config.Active || n.State == config.Down && p.age(n.Since) < failingSpan)
	}))
	return lost > 1 && lost*relievedShare >= lost+len(p.openNodes())
}

// servingZones counts the zones that have a node in service, other than except.
func (p *plan) servingZones(except *node) int {
	return zoneCount(p.nodes, func(n *node) bool { return n != except && !n.dead && n.InService() })
}

// relievable reports whether that many more nodes may be kept out.
func (p *plan) relievable(more int) bool {
	out := len(p.nodesThat(func(n *node) bool { return n.ailing() && n.Strikes > 0 && !n.Leaving }))
	return (out+more)*relievedShare <= out+len(p.openNodes())
}

// relieve takes the worst outlier out of service. It takes one at a time, since the others may only look slow from it.
// Those that lose packets do not, and go together.
func (p *plan) relieve(subjects []*node) {
	for p.relieveWorst(subjects) {
		subjects = those(subjects, func(n *node) bool { return n.loss.lasting })
	}
}

// relieveWorst reports whether there was one.
func (p *plan) relieveWorst(subjects []*node) bool {
	outliers := those(subjects, func(n *node) bool {
		return (n.alive() || n.loss.lasting) && n.InService() && n.verdict.fault != config.Sound
	})
	if !p.relievable(1) {
		outliers = slices.DeleteFunc(outliers, func(n *node) bool { return !n.Leaving })
	}
	outliers = slices.DeleteFunc(outliers, func(n *node) bool { return p.servingZones(n) < config.CommitZones })
	if len(outliers) == 0 || !RuleRelief.Kept() {
		return false
	}
	worst := slices.MaxFunc(outliers, func(a, b *node) int { return cmp.Compare(a.verdict.took, b.verdict.took) })
	p.strike(worst, worst.verdict.fault)
	if p.changed = true; worst.State == config.Active {
		worst.State, worst.Since = config.Joining, p.Epoch
	}
	return true
}

// admit ends the probation of the nodes that have passed. While fewer than two zones serve, any node is better than none.
func (p *plan) admit(subjects []*node) {
	joiners := those(subjects, func(n *node) bool { return n.alive() && n.State == config.Joining })
	needed := p.Shards[0].Newest() == nil || p.servingZones(nil) < config.CommitZones || !RuleProbation.Kept()
	spans := map[time.Duration]*comparison{} // a wave of joiners shares a few
	for _, n := range joiners {
		if needed && n.Fault == config.Sound || p.passes(n, spans) && !p.awaitsClients(n) {
			p.activate(n)
			continue
		}
		if p.age(n.Since) < stretch { // the verdict may rest on the cut from which it has come back
			continue
		}
		fault := n.verdict.fault
		if fault == config.Sound && n.Fault == config.Sound && p.age(n.Since) >= proofTimeout {
			fault = n.unproven()
		}
		// The first fault that is measured stands, so that a node which is bad in two ways does not make epochs.
		if fault != config.Sound && (n.Fault == config.Sound || n.Fault == config.Flapping) {
			n.Fault, p.changed = fault, true
		}
	}
	for _, n := range joiners {
		if zones := p.servingZones(nil); zones < config.CommitZones && !p.zoneHas(n, func(o *node) bool { return !o.dead && o.InService() }) {
			p.activate(n)
		}
	}
}

// activate gives a strike back to a node that is needed before its time out is over. If it then fails, that is no relapse.
func (p *plan) activate(n *node) {
	if n.ailing() && p.age(n.Since) < Exclusion(n.Strikes) {
		n.Strikes--
	}
	n.State, n.Fault, p.changed = config.Active, config.Sound, true
}

// unproven returns what a living node on probation has yet to show.
func (n *node) unproven() config.Fault {
	if cuts, _ := n.cutsToLiving(); cuts > 0 {
		return config.SlowNetwork
	}
	return n.report.Probes.Unproven
}

// passes reports whether the probes of a node on probation are good enough.
func (p *plan) passes(n *node, spans map[time.Duration]*comparison) bool {
	age := p.age(n.Since)
	switch {
	case n.unproven() != config.Sound || n.verdict.fault != config.Sound || n.loss.now:
		return false
	case n.Fault != config.Sound:
		return n.verdict.clean && (age >= Exclusion(n.Strikes) || !p.relievable(0))
	case n.Strikes > 0 && age < shortestProbation:
		return false
	}
	span := min(age, probe.Window).Truncate(probe.Interval)
	if spans[span] == nil {
		spans[span] = p.compare(0, span, overAThird)
	}
	fault, _ := spans[span].outlier(n, 0)
	return fault == config.Sound
}

// findStandIns lets an ailing node keep replicas if its zone has no other. A slow third copy delays no commit, and
// without it relief would leave writes in two zones. One that loses packets could not keep up, and would come and go with each stall.
func (p *plan) findStandIns() {
	for _, n := range p.nodes {
		n.standIn = n.ailing() && !n.Leaving && len(n.cuts) == 0 && !n.loss.lately && !p.zoneHas(n, func(o *node) bool { return !o.dead && o.State == config.Active })
	}
}

// zoneHas reports whether any node in the zone of n fits.
func (p *plan) zoneHas(n *node, fits func(*node) bool) bool {
	return slices.ContainsFunc(p.nodes, func(other *node) bool { return other.Zone == n.Zone && fits(other) })
}
