package planner

import (
	"cmp"
	"slices"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/limit"
	"github.com/shoal-fs/shoal/internal/proto/config"
)

const (

	// Load is clearly uneven when a node has unevenLoad times the mean, and at least busyLoad.
	unevenLoad = 1.5
	// loadSettling is how long after any move the reported loads are trusted again.
	loadSettling = 15 * time.Second
)

var (
	// balancingMoves is the most handoffs that a node takes part in at once for the sake of balance alone.
	balancingMoves = limit.Declare("handoffs of a node for balance", 12, 1)
	busyLoad       = limit.Declare("load that is worth evening out", 5000, 5)
)

// balance evens out owners, then replicas, then load. Each waits for the one before, which does part of its work.
func (p *plan) balance() {
	open := p.openNodes()
	unheard := func(n *node) bool { return !n.alive() && !n.dead }
	if len(open) < 2 || p.Shrink.Stage != config.NoShrink || slices.ContainsFunc(open, func(n *node) bool { return !n.mayOwn() }) ||
		slices.ContainsFunc(p.nodes, unheard) && !p.joinsOver(joinTimeout) || !p.joinsOver(joinLull) {
		return
	}
	if slices.ContainsFunc(open, (*node).quits) && slices.ContainsFunc(p.nodes, func(n *node) bool { return n.Departing() }) {
		return // It is about to follow.
	}
	if !evenlyOwned(open) {
		p.balanceOwners(open)
		return
	}
	for shard := range p.eachShard {
		if !p.settled(shard) {
			return
		}
	}
	if !p.balanceReplicas(open) {
		p.balanceLoad(open)
	}
}

func evenlyOwned(nodes []*node) bool {
	return len(slices.MaxFunc(nodes, byShards).owns)-len(slices.MinFunc(nodes, byShards).owns) <= 1
}

// balanceOwners moves shards only from nodes above their final count to nodes below it, so each moves at most once.
func (p *plan) balanceOwners(open []*node) {
	// The nodes that have most get the larger shares. Shards that are elsewhere are on their way to these nodes.
	slices.SortStableFunc(open, func(a, b *node) int { return byShards(b, a) })
	surplus := make(map[*node]int, len(open))
	for i, n := range open {
		surplus[n] = len(n.owns) - (len(p.Shards)+len(open)-1-i)/len(open)
	}
	scale := 1
	if p.growsInWaves(surplus) {
		if scale = max(1, len(open[0].owns)/waveScalesAt); p.age(p.lastMove()) < waveEvery {
			return
		}
	}
	for moved := true; moved; {
		moved = false
		for _, from := range open {
			if surplus[from] <= 0 || balancingMoves.Reached(from.moving/scale) {
				continue
			}
			var to *node
			for _, n := range open {
				if surplus[n] < 0 && !balancingMoves.Reached(n.moving) && (to == nil || surplus[n] < surplus[to]) {
					to = n
				}
			}
			if to == nil {
				return
			}
			if shard, found := p.longestSettled(from); found {
				p.handOff(shard, to)
				surplus[from]--
				surplus[to]++
				moved = true
			}
		}
	}
}

const (
	// waveEvery spaces out a growth's waves of handoffs.
	waveEvery = 2 * time.Second
	// A wave grows with each waveScalesAt shards that a node has, so that the waves are about as many in any cluster.
	waveScalesAt = 100
)

// growsInWaves reports whether a busy cluster has at least doubled, and can afford to spread the moves out. Each epoch and each
// move costs all clients some work, which would otherwise fall into a few seconds. Nodes whose commits are late need relief at once.
func (p *plan) growsInWaves(surplus map[*node]int) bool {
	var givers, takers, late int
	for n, shards := range surplus {
		if shards < 0 {
			takers++
		} else if shards > 0 {
			if givers++; n.report.Shrink.Congested {
				late++
			}
		}
	}
	return takers >= max(givers, fullZones) && late < givers && !p.idle(givers)
}

// longestSettled returns the node's shard that has gone longest without a move.
func (p *plan) longestSettled(n *node) (best ident.Shard, found bool) {
	for _, shard := range n.owns {
		if p.settled(shard) && (!found || p.Shards[shard].Newest().Epoch < p.Shards[best].Newest().Epoch) {
			best, found = shard, true
		}
	}
	return best, found
}

// balanceReplicas moves replicas within a zone, where one node has clearly more than another.
func (p *plan) balanceReplicas(open []*node) (moved bool) {
	emptiest := func(zone ident.Zone) (best *node) {
		for _, n := range open {
			if n.Zone == zone && (best == nil || n.replicas < best.replicas) {
				best = n
			}
		}
		return best
	}
	crowded := func(n *node) bool {
		return n.open() && n.replicas-emptiest(n.Zone).replicas > n.replicaSlack()
	}
	if !slices.ContainsFunc(open, crowded) {
		return false
	}
	for shard := range p.eachShard {
		newest := p.Shards[shard].Newest()
		owner := p.byBoot[newest.Owner]
		if !owner.open() || balancingMoves.Reached(owner.moving) {
			continue
		}
		for _, replica := range newest.Replicas {
			if n := p.holder(replica); n != owner && crowded(n) {
				p.handOff(shard, owner)
				moved = true
				break
			}
		}
	}
	return moved
}

// balanceLoad swaps a busy shard of the busiest node for the idlest of the idlest node, which keeps the counts even.
func (p *plan) balanceLoad(open []*node) {
	shardLoad := func(shard ident.Shard) int { return int(p.status(shard, p.Shards[shard].Newest()).Load) }
	loads, total := make(map[*node]int, len(open)), 0
	for _, n := range open {
		for _, shard := range n.owns {
			loads[n] += shardLoad(shard)
		}
		total += loads[n]
	}
	byLoad := func(a, b *node) int { return cmp.Compare(loads[a], loads[b]) }
	idlest := slices.MinFunc(open, byLoad)
	if p.age(p.lastMove()) < loadSettling || len(idlest.owns) == 0 {
		return
	}
	cold := slices.MinFunc(idlest.owns, func(a, b ident.Shard) int { return cmp.Compare(shardLoad(a), shardLoad(b)) })
	// A node may be busy with one shard, which no move helps, so the next busiest gets its turn.
	for _, busy := range slices.Backward(slices.SortedStableFunc(slices.Values(open), byLoad)) {
		if !busyLoad.Reached(loads[busy]) || float64(loads[busy]*len(open)) < unevenLoad*float64(total) {
			return
		}
		peakAfter := func(hot ident.Shard) int {
			shift := shardLoad(hot) - shardLoad(cold)
			return max(loads[busy]-shift, loads[idlest]+shift)
		}
		hot := slices.MinFunc(busy.owns, func(a, b ident.Shard) int { return cmp.Compare(peakAfter(a), peakAfter(b)) })
		if peakAfter(hot) < loads[busy]-loads[busy]/20 {
			p.handOff(hot, idlest)
			p.handOff(cold, busy)
			return
		}
	}
}

func (p *plan) lastMove() (epoch ident.Epoch) {
	for shard := range p.eachShard {
		if newest := p.Shards[shard].Newest(); newest != nil {
			epoch = max(epoch, newest.Epoch)
		}
	}
	return epoch
}
