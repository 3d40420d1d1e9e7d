package planner

import (
	"cmp"
	"slices"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/limit"
	"github.com/shoal-fs/shoal/internal/proto/config"
)

// A busy cluster shrinks in the stages of config.Shrink, so that the nodes which stay do their extra work before they have all
// the load. See journal/preparing-a-shrink.md.
const (
	// LongestPreparation and longestShrink bound the first stage, and all of them.
	LongestPreparation = 45 * time.Second
	longestShrink      = 4 * time.Minute

	// In each exitsEvery, a fifth of the leavers may go, or leastExits. Each takes its clients' connections with it.
	exitsEvery = time.Second
	leastExits = 3
)

var (
	homewardMoves = limit.Declare("shards that a node takes at once in a prepared shrink", 32, 1)
	// A cluster with less load than this for each node that stays has nobody to spare.
	loadWorthSparing = limit.Declare("load for which a shrink is prepared", 200, 1)
)

// unhurried reports whether the node leaves by the stages of a shrink. One that has a deadline or a fault does not.
func (p *plan) unhurried(n *node) bool {
	return p.Shrink.Stage != config.NoShrink && n.Departing() && n.mayWait()
}

// mayWait reports whether the node is sound, and is in no hurry to give up its segments.
func (n *node) mayWait() bool {
	return !n.gone() && !n.ailing() && !n.estranged && !n.unflushing && len(n.cuts) == 0 && !n.Restarting && (n.report == nil || !n.report.Quitting)
}

// shrinkMustHurry reports whether a node has been lost since the shrink began, or whether a leaver's shard has a replica that
// cannot wait. Only its handoff gives such a shard other replicas.
func (p *plan) shrinkMustHurry() bool {
	for _, n := range p.nodes {
		if n.dead && n.Since > p.Shrink.Began {
			return true
		}
		for i := 0; n.Leaving && i < len(n.owns); i++ {
			if slices.ContainsFunc(p.Shards[n.owns[i]].Newest().Replicas, func(r config.Replica) bool { return !p.holder(r).mayWait() }) {
				return true
			}
		}
	}
	return p.Run != config.Running || !slices.ContainsFunc(p.nodes, (*node).mayOwn) || p.age(p.Shrink.Began) >= longestShrink
}

// followShrink takes a shrink to its next stage, or ends it.
func (p *plan) followShrink() {
	if p.Shrink.Stage == config.NoShrink {
		return
	}
	everyone := p.everyNode()
	leavers := those(everyone, p.unhurried)
	if len(leavers) == 0 || p.shrinkMustHurry() || p.Shrink.Stage == config.Preparing && p.idle(len(p.openNodes())) {
		p.Shrink, p.changed = config.Shrink{}, true
		return
	}
	unprepared := func(n *node) bool {
		return n.alive() && (n.report.Epoch < p.Shrink.Began || n.report.Shrink.ShardsToCopy > 0 || p.unhurried(n) && !n.report.CachePushed)
	}
	stage := config.Lending
	if p.Shrink.Stage == config.Preparing && slices.ContainsFunc(everyone, unprepared) && p.age(p.Shrink.Since) < LongestPreparation {
		stage = config.Preparing
	} else if slices.ContainsFunc(leavers, func(n *node) bool { return len(n.owns)+n.moving > 0 }) {
		stage = config.Moving
	}
	if stage != p.Shrink.Stage {
		p.Enter(stage)
		p.changed = true
	}
	if stage == config.Moving {
		p.moveHome(leavers)
	}
}

// idle reports whether the load would be slight even for so few nodes.
func (p *plan) idle(nodes int) bool {
	load := 0
	for _, n := range those(p.everyNode(), (*node).alive) {
		load += int(n.report.Load)
	}
	return !loadWorthSparing.Reached(load / nodes)
}

// moveHome hands off as many of the leavers' shards as the nodes that stay can take at once.
func (p *plan) moveHome(leavers []*node) {
	var shards []ident.Shard
	for _, n := range leavers {
		shards = append(shards, n.owns...)
	}
	slices.Sort(shards)
	receivers := p.nodesThat((*node).mayOwn)
	shares := p.shareOut(shards, receivers)
	for _, to := range receivers {
		for rest := shares[to]; !homewardMoves.Reached(to.moving) && len(rest) > 0; rest = rest[1:] {
			if p.settled(rest[0]) {
				p.handOff(rest[0], to)
			}
		}
	}
}

// shareOut deals shards so that the receivers end with equal shares. Within that, each goes to a node that has owned it before.
func (p *plan) shareOut(shards []ident.Shard, receivers []*node) map[*node][]ident.Shard {
	shares, undealt := map[*node][]ident.Shard{}, make(map[ident.Shard]bool, len(shards))
	for _, shard := range shards {
		undealt[shard] = true
	}
	count := func(n *node) int { return len(n.owns) + len(shares[n]) }
	share, larger := len(p.Shards)/len(receivers), len(p.Shards)%len(receivers)
	for _, n := range receivers {
		larger -= max(0, count(n)-share)
	}
	for _, n := range receivers {
		for _, shard := range n.report.Shrink.Former {
			if undealt[shard] && (count(n) < share || count(n) == share && larger > 0) {
				if shares[n], undealt[shard] = append(shares[n], shard), false; count(n) > share {
					larger--
				}
			}
		}
	}
	for _, shard := range shards {
		if undealt[shard] {
			n := slices.MinFunc(receivers, func(a, b *node) int { return cmp.Compare(count(a), count(b)) })
			shares[n] = append(shares[n], shard)
		}
	}
	return shares
}

// holdBackExits returns those of the spent nodes that may go now.
func (p *plan) holdBackExits(spent []*node) []*node {
	exits := 0
	if p.Shrink.Stage == config.Lending && p.age(p.Shrink.Step) >= exitsEvery {
		exits = max(leastExits, len(those(p.everyNode(), p.unhurried))/5)
	}
	return slices.DeleteFunc(spent, func(n *node) bool {
		if !p.unhurried(n) {
			return false
		}
		if exits == 0 {
			return true
		}
		exits, p.Shrink.Step = exits-1, p.Epoch
		return false
	})
}
