package planner

import (
	"slices"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/config"
)

// Silent nodes may be dead, or may be the other side of a cut, with a planner of their own. A side weighs as much as the
// shards that it could seal. Both sides count the same configuration, so they agree on which is the lighter. Counting
// nodes would not do: the loss of the largest zone must stop nothing.

// unsealable returns the first segment that a takeover of the shard must seal, and for which the volumes that a side has
// cannot be enough, or nil. If excused is set, it names the replicas that the others may be able to do without.
func unsealable(shard *config.Shard, has func(ident.Volume) bool, excused func(segment int, r config.Replica) bool) *config.Segment {
	for i := range shard.Segments {
		segment := &shard.Segments[i]
		heard, absent := 0, 0
		for _, r := range segment.Replicas {
			if has(r.Volume) {
				heard++
			} else if excused == nil || !excused(i, r) {
				absent++
			}
		}
		if !segment.Closed && (heard == 0 || absent > 1) {
			return segment
		}
	}
	return nil
}

// Weigh returns how many shards the nodes that are heard could seal, and whether the silent ones could plan, and seal more.
// Those that are known to be lifeless are on no side.
func Weigh(c *config.Config, heard func(*config.Node) bool, lifeless []ident.Boot) (ours int, outweighed bool) {
	side, silentZones := make(map[ident.Volume]int, len(c.Nodes)), map[ident.Zone]bool{}
	var tiebreaker ident.Volume
	for i := range c.Nodes {
		n := &c.Nodes[i]
		switch {
		case n.Former != "" || n.OnlyCaches(): // it has no process, or never plans
			continue
		case heard(n):
			side[n.Volume] = +1
		case slices.Contains(lifeless, n.Boot):
			continue
		default:
			side[n.Volume], silentZones[n.Zone] = -1, true
		}
		tiebreaker = max(tiebreaker, n.Volume)
	}
	if len(silentZones) < config.CommitZones {
		return len(c.Shards), false
	}
	weight := func(sign int) (shards int) {
		for i := range c.Shards {
			if shard := &c.Shards[i]; len(shard.Segments) > 0 && unsealable(shard, func(v ident.Volume) bool { return side[v] == sign }, nil) == nil {
				shards++
			}
		}
		return shards
	}
	ours, theirs := weight(+1), weight(-1)
	return ours, theirs > ours || theirs == ours && theirs > 0 && side[tiebreaker] < 0
}

// yields reports whether this side must leave the planning to the other. The lighter side plans only while it has something
// to save, and until the other has shown itself, by marking this one Down while it stays up. ours is as from Weigh.
func (p *plan) yields(ours int) bool {
	up := func(heard bool) bool {
		return zoneCount(p.nodes, func(n *node) bool { return n.alive() == heard && n.State != config.Down }) >= config.CommitZones
	}
	return p.outweighed && (ours == 0 || !up(true) && up(false))
}

func (p *plan) heard(volume ident.Volume) bool {
	n := p.byVolume[volume]
	return n != nil && n.report != nil
}

// beyondReach returns a segment that keeps a takeover by this side from finishing, or nil. Such a takeover would only end
// a sound owner, and leave a segment that every later one must seal. A replica may vouch alone once another's boot has
// ended, or the log has been stopped for a handoff.
func (p *plan) beyondReach(shard ident.Shard) *config.Segment {
	return unsealable(&p.Shards[shard], p.heard, func(at int, r config.Replica) bool { return p.excused(shard, at, r) })
}

func (p *plan) excused(shard ident.Shard, at int, r config.Replica) bool {
	segments := p.Shards[shard].Segments
	return p.holder(r) == nil || at+1 < len(segments) && segments[at+1].Handoff
}

// canTakeOver reports whether a takeover by this side could finish, if need be by the word of living owners alone. The lighter
// side of a cut does not count on that word, since the shard would then be out of the other side's reach.
func (p *plan) canTakeOver(shard ident.Shard) bool {
	return unsealable(&p.Shards[shard], p.heard, func(at int, r config.Replica) bool {
		return p.excused(shard, at, r) || !p.outweighed && p.ownerVouches(shard, &p.Shards[shard].Segments[at])
	}) == nil
}

// ownerVouches reports whether a segment's owner lives, has too few replicas left to commit, and has every record.
func (p *plan) ownerVouches(shard ident.Shard, segment *config.Segment) bool {
	owner, status := p.byBoot[segment.Owner], p.status(shard, segment)
	return owner.alive() && owner.report.HandsOver && segment.Replica(owner.Volume) != nil &&
		!p.canCommit(segment) && (status == nil || !status.Ahead) && !p.Stranded(shard)
}
