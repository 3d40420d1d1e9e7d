package planner

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/config"
)

// count fills in each node's counts.
func (p *plan) count() {
	for shard := range p.eachShard {
		p.tally(shard, +1)
	}
}

// tally adds a shard to the counts of its nodes, or with -1 takes it out.
func (p *plan) tally(shard ident.Shard, sign int) {
	newest := p.Shards[shard].Newest()
	if newest == nil {
		return
	}
	owner := p.byBoot[newest.Owner]
	if owner != nil && sign > 0 {
		owner.owns = append(owner.owns, shard)
	} else if owner != nil {
		owner.owns = slices.DeleteFunc(owner.owns, func(s ident.Shard) bool { return s == shard })
	}
	for _, replica := range newest.Replicas {
		if n := p.holder(replica); n != nil {
			n.replicas += sign
			owner.countPartner(n, sign)
		}
	}
	if previous := p.handingOff(shard); previous != nil {
		if owner != nil {
			owner.moving += sign
		}
		if from := p.byBoot[previous.Owner]; from != nil && from != owner {
			from.moving += sign
		}
	}
}

func (n *node) countPartner(partner *node, replicas int) {
	if n != nil && n.partners == nil {
		n.partners = map[*node]int{partner: replicas}
	} else if n != nil {
		n.partners[partner] += replicas
	}
}

// replicaSlack is how many more replicas than the emptiest of its zone a node may have.
func (n *node) replicaSlack() int { return max(2, n.replicas/4) }

// holds reports whether the node has a replica of the shard's newest segment.
func (p *plan) holds(n *node, shard ident.Shard) bool {
	newest := p.Shards[shard].Newest()
	return newest != nil && newest.Replica(n.Volume) != nil
}

// pickReplicas returns the owner, and the node with the fewest replicas in each of up to two other zones. A draining
// node is used only where the segment would otherwise be in one zone. A new segment starts empty, so changing a
// replica copies nothing; but of equals the present one stays. An owner keeps to the nodes that it already uses, as far
// as that leaves none crowded, since each costs it a heartbeat and makes its batches smaller.
func (p *plan) pickReplicas(shard ident.Shard, owner *node) []*node {
	cost := func(n *node) int {
		replicas := n.replicas
		if owner.partners[n] > 0 {
			replicas -= n.replicaSlack() - 1
		}
		if p.holds(n, shard) {
			return 2*(replicas-1) - 1
		}
		return 2 * replicas
	}
	picked := []*node{owner}
	for len(picked) < fullZones {
		var best *node
		for _, usable := range []func(*node) bool{(*node).stores, (*node).lasting} {
			for _, n := range p.nodes {
				if usable(n) && !slices.ContainsFunc(picked, func(o *node) bool { return o.Zone == n.Zone }) &&
					(best == nil || cost(n) < cost(best)) {
					best = n
				}
			}
			if best != nil || len(picked) >= config.CommitZones {
				break
			}
		}
		if best == nil {
			break
		}
		picked = append(picked, best)
	}
	return picked
}

// possibleOwners returns the nodes that may own a shard, or failing those the next best.
func (p *plan) possibleOwners() (nodes []*node) {
	for _, fit := range []func(*node) bool{(*node).mayOwn, (*node).open, (*node).lasting} {
		if nodes = p.nodesThat(fit); len(nodes) > 0 {
			break
		}
	}
	return nodes
}

// pickOwner returns the node with the fewest shards, unless one that is preferred has less than its share. Going over
// a share would have the shard moved again. It picks a node that is able, if there is one.
func (p *plan) pickOwner(able, preferred func(*node) bool) *node {
	candidates := p.possibleOwners()
	share, larger := len(p.Shards)/len(candidates), len(p.Shards)%len(candidates)
	for _, n := range candidates {
		larger -= max(0, len(n.owns)-share)
	}
	if larger > 0 { // the shards do not divide evenly, and not all the larger shares are taken
		share++
	}
	rank := func(n *node) int {
		switch {
		case !able(n):
			return 2
		case len(n.owns) < share && preferred(n):
			return 0
		}
		return 1
	}
	return slices.MinFunc(candidates, func(a, b *node) int {
		return cmp.Or(cmp.Compare(rank(a), rank(b)), byShards(a, b))
	})
}

func byShards(a, b *node) int { return cmp.Compare(len(a.owns), len(b.owns)) }

func (p *plan) takeOver(shard ident.Shard, owner *node) {
	p.declare(p.DeclareTakeover, shard, owner, p.pickReplicas(shard, owner))
}

func (p *plan) handOff(shard ident.Shard, owner *node) {
	p.declare(p.DeclareHandoff, shard, owner, p.pickReplicas(shard, owner))
}

func (p *plan) declare(segment func(ident.Shard, ident.Boot, []ident.Volume) error, shard ident.Shard, owner *node, replicas []*node) {
	volumes := make([]ident.Volume, len(replicas))
	for i, n := range replicas {
		volumes[i] = n.Volume
	}
	p.tally(shard, -1)
	p.must(segment(shard, owner.Boot, volumes))
	p.tally(shard, +1)
}

// must takes the result of a change whose conditions the planner has checked, so a refusal is its own bug.
func (p *plan) must(refusal error) {
	if refusal != nil {
		panic(fmt.Sprintf("planner: epoch %d: %v", p.Epoch, refusal))
	}
	p.changed = true
}
