package config

import (
	"fmt"
	"slices"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/rule"
)

// The methods in this file hold every safety rule about segments. Those that change c must be called on a Clone whose
// Epoch has already been raised to the one it will be published under. One that fails changes nothing.

// CommitZones is how many zones must hold a record.
const CommitZones = 2

// maxDeclaredReplicas keeps the two replicas that commit a record and the all-but-one that a seal needs intersecting.
const maxDeclaredReplicas = 3

// RuleHandoffFollowsServing keeps a handoff from skipping a takeover that may have served.
var RuleHandoffFollowsServing = rule.Declare("a handoff is declared directly after the serving segment")

// RuleOnlyTheNewestVoids keeps a late report from dropping a segment that a later takeover has built on.
var RuleOnlyTheNewestVoids = rule.Declare("only the newest takeover may call a segment void")

// RuleSpotOnlyCaches lets every spot node vanish at once, with its disks.
var RuleSpotOnlyCaches = rule.Declare("a spot node is given no shard and no replica")

// OnlyCaches reports whether no segment may name the node.
func (n *Node) OnlyCaches() bool { return n.Spot && RuleSpotOnlyCaches.Kept() }

// Segment returns the segment, or nil.
func (c *Config) Segment(id SegmentID) *Segment {
	if int(id.Shard) >= len(c.Shards) {
		return nil
	}
	return c.Shards[id.Shard].Segment(id.Epoch)
}

// DeclareTakeover adds a segment at c.Epoch that begins with a takeover, or with Base if the shard has no segments.
// The volumes must be two or three, each in a zone of its own. Commits are fastest if the owner's is among them.
func (c *Config) DeclareTakeover(shard ident.Shard, owner ident.Boot, volumes []ident.Volume) error {
	return c.declare(shard, Segment{Owner: owner}, volumes)
}

// CanHandOff reports whether the shard's newest segment is known to have started. Apply its owner's report first.
func (c *Config) CanHandOff(shard ident.Shard) bool {
	newest := c.Shards[shard].Newest()
	return newest != nil && c.Shards[shard].Salvage == 0 && (newest.Started || !RuleHandoffFollowsServing.Kept())
}

// DeclareHandoff adds a segment at c.Epoch that the serving owner is to pass the shard on to.
func (c *Config) DeclareHandoff(shard ident.Shard, owner ident.Boot, volumes []ident.Volume) error {
	if !c.CanHandOff(shard) {
		return fmt.Errorf("shard %d cannot be handed off: its newest segment is not known to serve", shard)
	}
	return c.declare(shard, Segment{Owner: owner, Handoff: true}, volumes)
}

func (c *Config) declare(shard ident.Shard, segment Segment, volumes []ident.Volume) error {
	s := &c.Shards[shard]
	if s.Salvage != 0 {
		return fmt.Errorf("shard %d is being salvaged", shard)
	}
	if newest := s.Newest(); newest != nil && newest.Epoch >= c.Epoch {
		return fmt.Errorf("shard %d already has a segment at epoch %d", shard, newest.Epoch)
	}
	if owner := c.NodeByBoot(segment.Owner); owner == nil {
		return fmt.Errorf("shard %d cannot go to boot %v, which is no node's latest", shard, segment.Owner)
	} else if owner.OnlyCaches() {
		return fmt.Errorf("shard %d cannot go to the spot node %s", shard, owner.Name)
	}
	if len(volumes) < CommitZones || len(volumes) > maxDeclaredReplicas {
		return fmt.Errorf("a segment needs two or three replicas, and shard %d was given %d", shard, len(volumes))
	}
	for _, volume := range volumes {
		node, err := c.usableHolder(volume)
		if err != nil {
			return err
		}
		if slices.ContainsFunc(segment.Replicas, func(r Replica) bool { return r.Zone == node.Zone }) {
			return fmt.Errorf("shard %d was given two replicas in zone %s", shard, node.Zone)
		}
		segment.Replicas = append(segment.Replicas, Replica{Volume: volume, Boot: node.Boot, Zone: node.Zone})
	}
	if s.IsDormant(c.Epoch) { // Nobody has seen it yet, and two segments cannot share an epoch.
		s.Predecessor(c.Epoch).Successor = Successor{}
	}
	segment.Epoch = c.Epoch
	s.Segments = append(s.Segments, segment)
	return nil
}

func (c *Config) usableHolder(volume ident.Volume) (*Node, error) {
	node := c.NodeByVolume(volume)
	if node == nil || slices.Contains(c.Lost, volume) {
		return nil, fmt.Errorf("volume %v is lost, or belongs to no node", volume)
	}
	if node.OnlyCaches() {
		return nil, fmt.Errorf("volume %v belongs to the spot node %s", volume, node.Name)
	}
	return node, nil
}

// ApplyShardReport marks the reporter's segment as started, closes the earlier ones that it needs, and drops the other
// earlier ones. If no later one has been declared, it declares a successor. It reports whether c changed. An old or repeated
// report does no harm.
func (c *Config) ApplyShardReport(report ShardReport) (changed bool) {
	c.listIfDormant(SegmentID{report.Shard, report.Epoch})
	for _, link := range report.Needed {
		if RuleListWokenSuccessor.Kept() {
			c.listIfDormant(SegmentID{report.Shard, link.Epoch})
		}
	}
	own := c.Segment(SegmentID{report.Shard, report.Epoch})
	if own == nil || own.Closed || c.Shards[report.Shard].Salvage != 0 {
		return false
	}
	changed = !own.Started
	own.Started = true
	s := &c.Shards[report.Shard]
	s.Base, s.Skip = Checkpoint{}, 0
	kept := make([]Segment, 0, len(s.Segments))
	for _, segment := range s.Segments {
		if segment.Epoch < report.Epoch {
			link := slices.IndexFunc(report.Needed, func(l Link) bool { return l.Epoch == segment.Epoch })
			changed = changed || link < 0 || !segment.Closed
			if link < 0 {
				continue
			}
			segment.Closed, segment.End, segment.Successor = true, report.Needed[link].End, Successor{}
		}
		kept = append(kept, segment)
	}
	s.Segments = kept
	return s.Newest().Epoch == report.Epoch && c.declareSuccessor(report.Shard) || changed
}

// ApplyVolumeReport marks replicas complete and segments spoilt. It drops void segments, which is what keeps a shard's
// list short while takeovers keep failing. It reports whether c changed. An old or repeated report does no harm.
func (c *Config) ApplyVolumeReport(report VolumeReport) (changed bool) {
	for i, id := range report.Void[:min(len(report.Void), len(report.VoidBy))] {
		if segment := c.Segment(id); segment != nil && !segment.Started && !segment.Closed && c.Shards[id.Shard].Salvage == 0 &&
			(c.Shards[id.Shard].Newest().Epoch == report.VoidBy[i] || !RuleOnlyTheNewestVoids.Kept()) {
			s := &c.Shards[id.Shard]
			s.Segments = slices.DeleteFunc(s.Segments, func(s Segment) bool { return s.Epoch == id.Epoch })
			changed = true
		}
	}
	for _, id := range report.Spoilt {
		c.listIfDormant(id)
		if segment := c.Segment(id); segment != nil && !segment.Closed && !segment.Spoilt && c.Shards[id.Shard].Salvage == 0 {
			segment.Spoilt, changed = true, true
		}
	}
	if node := c.NodeByVolume(report.Volume); node == nil || node.Boot != report.Boot {
		return changed
	}
	for _, done := range report.Complete {
		segment := c.Segment(done.Segment)
		if segment == nil || !segment.Closed {
			continue
		}
		if r := segment.Replica(report.Volume); r != nil && r.Added == done.Added && r.CompleteIn != report.Boot {
			r.CompleteIn = report.Boot
			changed = true
		}
	}
	return changed
}

// AddCopy asks the volume to fetch a copy of a closed segment.
func (c *Config) AddCopy(id SegmentID, volume ident.Volume) error {
	segment := c.Segment(id)
	if segment == nil || !segment.Closed {
		return fmt.Errorf("shard %d has no closed segment at epoch %d to copy", id.Shard, id.Epoch)
	}
	node, err := c.usableHolder(volume)
	if err != nil {
		return err
	}
	if segment.Replica(volume) == nil {
		segment.Replicas = append(segment.Replicas, Replica{Volume: volume, Zone: node.Zone, Added: c.Epoch})
	}
	return nil
}

// Complete reports whether a replica of a closed segment counts: its node is up, and has found it whole since its boot.
func (c *Config) Complete(replica Replica) bool {
	node, err := c.usableHolder(replica.Volume)
	return err == nil && node.State != Down && node.Boot == replica.CompleteIn
}

// CanRemoveReplica reports whether a closed segment can do without its replica on the volume: that one is lost, or is
// a repair copy that never counted, or complete copies remain in two zones.
func (c *Config) CanRemoveReplica(id SegmentID, volume ident.Volume) bool {
	segment := c.Segment(id)
	if segment == nil || !segment.Closed {
		return false
	}
	leaving := segment.Replica(volume)
	if leaving == nil {
		return false
	}
	if slices.Contains(c.Lost, volume) || leaving.Added != 0 && leaving.CompleteIn == 0 {
		return true
	}
	var zones []ident.Zone
	for _, r := range segment.Replicas {
		if r.Volume != volume && c.Complete(r) && !slices.Contains(zones, r.Zone) {
			zones = append(zones, r.Zone)
		}
	}
	return len(zones) >= CommitZones
}

// RemoveReplica takes the volume out of a closed segment if CanRemoveReplica allows it, and reports whether it did.
func (c *Config) RemoveReplica(id SegmentID, volume ident.Volume) bool {
	if !c.CanRemoveReplica(id, volume) {
		return false
	}
	segment := c.Segment(id)
	segment.Replicas = slices.DeleteFunc(segment.Replicas, func(r Replica) bool { return r.Volume == volume })
	return true
}

// Rest records a clean stop: the checkpoint with which owner stopped the shard replaces all its segments.
func (c *Config) Rest(shard ident.Shard, owner ident.Boot, last Checkpoint) error {
	s := &c.Shards[shard]
	if newest := s.Newest(); newest == nil || newest.Owner != owner || !newest.Started {
		return fmt.Errorf("shard %d cannot rest: boot %v is not known to serve its newest segment", shard, owner)
	}
	if last.TrimThrough != last.Through {
		return fmt.Errorf("shard %d cannot rest: it still needs the records after %d", shard, last.TrimThrough)
	}
	*s = Shard{Base: last}
	return nil
}
