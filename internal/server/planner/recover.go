package planner

import (
	"slices"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/limit"
	"github.com/shoal-fs/shoal/internal/proto/config"
)

const (

	// handoffTimeout ends a handoff that neither finishes nor fails.
	handoffTimeout = 30 * time.Second
	// takeoverTimeout gives another node a takeover that waits although all that it needs is alive.
	takeoverTimeout = 15 * time.Second
	// retryTimeout spaces out takeovers that keep failing, each of which leaves a segment behind.
	retryTimeout = 125 * time.Millisecond
	// silenceTimeout is how long an owner may leave a segment out of its reports.
	silenceTimeout = 5 * time.Second
)

// urgentMoves is the most handoffs that a node takes part in at once for a drain, or to replace a replica.
var urgentMoves = limit.Declare("urgent handoffs of a node", 128, 2)

// recoverShards declares a takeover for each shard that has nobody to serve it, or to get it served.
func (p *plan) recoverShards() {
	unplaced := !slices.ContainsFunc(p.Shards, func(s config.Shard) bool { return len(s.Segments) > 0 })
	if unplaced && (p.Run != config.Running || !p.readyForFirstStart()) {
		return
	}
	// Those that stay with their owners go first, so that the rest are shared out by true counts.
	var orphans []ident.Shard
	for shard := range p.eachShard {
		newest := p.Shards[shard].Newest()
		switch {
		case p.Shards[shard].Salvage != 0, !p.canTakeOver(shard):
		case p.rescue(shard):
		case newest == nil || p.byBoot[newest.Owner].gone() || p.tooLossyToHandOff(shard) || p.stuck(shard):
			orphans = append(orphans, shard)
		case !p.broken(shard):
		case p.byBoot[newest.Owner].mayOwn() && p.canSeal(p.byBoot[newest.Owner], shard) &&
			(newest.Started || newest.Handoff): // a failed takeover goes elsewhere
			p.takeOver(shard, p.byBoot[newest.Owner])
		default:
			orphans = append(orphans, shard)
		}
	}
	for _, shard := range orphans {
		newest := p.Shards[shard].Newest()
		p.takeOver(shard, p.pickOwner(
			func(n *node) bool { return p.canSeal(n, shard) && !n.loss.now },
			func(n *node) bool { return p.holds(n, shard) && n.Boot != newest.Owner }))
	}
}

func (p *plan) readyForFirstStart() bool {
	if !p.joinsOver(firstLull) {
		return false
	}
	return zoneCount(p.nodes, (*node).open) >= fullZones || p.joinsOver(thirdZoneTimeout)
}

// broken reports whether the newest segment, though its owner lives, cannot be served or handed on.
func (p *plan) broken(shard ident.Shard) bool {
	newest := p.Shards[shard].Newest()
	if status := p.status(shard, newest); !p.canCommit(newest) || status != nil && status.Stalled {
		return true
	}
	if p.abandoned(shard, newest) {
		return p.age(newest.Epoch) >= p.backedOff(shard, retryTimeout) || p.unstarted(shard) < 2
	}
	previous := p.handingOff(shard)
	if previous == nil {
		return false
	}
	from, status, timeout := p.byBoot[previous.Owner], p.status(shard, previous), handoffTimeout
	if to := p.byBoot[newest.Owner]; from != nil && from.shunned && from.reaches(to) || from.failing() || to.failing() {
		timeout = shunnedTimeout
	} else if from.gone() {
		return true
	}
	return status != nil && (status.Failed || status.Stalled) || !p.canCommit(previous) || p.age(newest.Epoch) >= timeout
}

// canCommit reports whether the segment's owner, which is not gone, has enough replicas.
func (p *plan) canCommit(segment *config.Segment) bool {
	usable := 0
	for _, replica := range segment.Replicas {
		if n := p.holder(replica); !n.gone() || n != nil && n.shunned && n.reaches(p.byBoot[segment.Owner]) {
			usable++
		}
	}
	return usable >= config.CommitZones
}

// abandoned reports whether the segment's owner has given up on it, or has seen it and does nothing about it.
func (p *plan) abandoned(shard ident.Shard, segment *config.Segment) bool {
	if status := p.status(shard, segment); status != nil {
		return status.Failed
	}
	owner := p.byBoot[segment.Owner]
	return owner.alive() && owner.report.Epoch >= segment.Epoch && p.age(segment.Epoch) >= silenceTimeout &&
		!slices.ContainsFunc(owner.report.Shards, func(s ShardStatus) bool { return s.Shard == shard && !s.Failed })
}

// stuck reports whether a takeover's owner is cut off from the volumes that it waits for, or has had ample time with
// them all. While one of them is away, another takeover would only wait too.
func (p *plan) stuck(shard ident.Shard) bool {
	newest := p.Shards[shard].Newest()
	if newest.Started || newest.Handoff {
		return false
	}
	if owner := p.byBoot[newest.Owner]; p.sealableElsewhere(owner, shard) || owner.failing() && len(p.openNodes()) > 0 {
		return true
	}
	latest := newest.Epoch
	for _, segment := range p.Shards[shard].Segments {
		for _, replica := range segment.Replicas {
			n := p.byVolume[replica.Volume]
			if segment.Closed || n == nil {
				continue
			}
			if !n.alive() {
				return false
			}
			latest = max(latest, n.Since)
		}
	}
	return p.age(latest) >= p.backedOff(shard, takeoverTimeout)
}

// backedOff doubles a patience for each attempt on the shard that has not started.
func (p *plan) backedOff(shard ident.Shard, timeout time.Duration) time.Duration {
	return timeout << min(p.unstarted(shard), 12)
}

func (p *plan) unstarted(shard ident.Shard) (segments int) {
	for _, segment := range p.Shards[shard].Segments {
		if !segment.Started && !segment.Closed {
			segments++
		}
	}
	return segments
}

// replaceReplicas gives a served shard better replicas, by a handoff to the same owner.
func (p *plan) replaceReplicas() {
	wanted, waiting := p.storingZones(), p.awaitingDepartures()
	for shard := range p.eachShard {
		if !p.settled(shard) {
			continue
		}
		newest := p.Shards[shard].Newest()
		owner := p.byBoot[newest.Owner]
		if !owner.open() || urgentMoves.Reached(owner.moving) {
			continue
		}
		absent, staying := false, 0
		for _, replica := range newest.Replicas {
			n := p.holder(replica)
			absent = absent || n.gone()
			if !n.gone() && (!n.Leaving || waiting[n]) && !n.relieved() {
				staying++
			}
		}
		if !absent && staying == fullZones {
			continue
		}
		if p.Run != config.Running && !absent {
			continue
		}
		if !absent && staying == len(newest.Replicas) && (staying >= wanted || !p.joinsOver(joinLull)) {
			continue // nothing to widen into, or the rest of a returning zone should take its share
		}
		picked := p.pickReplicas(shard, owner)
		open := len(slices.DeleteFunc(slices.Clone(picked), func(n *node) bool { return !n.stores() }))
		if absent || open > staying || open == len(picked) {
			p.declare(p.DeclareHandoff, shard, owner, picked)
		}
	}
}

// skipPositions hands each shard that waits for that to its own owner.
func (p *plan) skipPositions() {
	for shard := range p.eachShard {
		if newest := p.Shards[shard].Newest(); p.settled(shard) && p.status(shard, newest).MustSkip && p.byBoot[newest.Owner].lasting() {
			p.handOff(shard, p.byBoot[newest.Owner])
		}
	}
}

// wantedZones is how many zones a segment can be in for now, on nodes that are staying.
func (p *plan) wantedZones() int { return min(fullZones, zoneCount(p.nodes, (*node).open)) }

// storingZones also counts the zones that have only stand-ins. They get copies, but no drain waits for those.
func (p *plan) storingZones() int { return min(fullZones, zoneCount(p.nodes, (*node).stores)) }

// othersFlushBetter reports whether a node cannot store, and another may own its shards. That also holds of one which cannot
// be relieved, since a third are out already.
func (p *plan) othersFlushBetter(n *node) bool {
	return (n.unflushing || n.Fault == config.NoBucket) && slices.ContainsFunc(p.nodes, (*node).mayOwn)
}

// evacuate hands off the shards of the nodes that are draining, or have been relieved.
func (p *plan) evacuate() {
	if len(p.openNodes()) == 0 {
		return
	}
	waiting := p.awaitingDepartures()
	for _, from := range p.nodes {
		// A stop needs a handoff only from an owner that could not flush.
		cannotFlush := from.estranged || from.Fault == config.NoBucket || p.othersFlushBetter(from)
		if !cannotFlush && (p.Run != config.Running || !from.Leaving && !from.ailing() || waiting[from]) || p.unhurried(from) {
			continue
		}
		stays := func(n *node) bool { return from.reaches(n) && !n.quits() }
		if !slices.ContainsFunc(p.possibleOwners(), stays) {
			stays = from.reaches
		}
		for _, shard := range slices.Clone(from.owns) {
			if !p.settled(shard) || urgentMoves.Reached(from.moving) {
				continue
			}
			if to := p.pickOwner(stays, func(n *node) bool { return p.holds(n, shard) }); to != from && !urgentMoves.Reached(to.moving) {
				p.handOff(shard, to)
			}
		}
	}
}
