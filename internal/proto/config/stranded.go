package config

import (
	"errors"
	"slices"

	"github.com/shoal-fs/shoal/internal/base/ident"
)

// Stranded reports whether a shard can go on only by a salvage, because the volumes that are damaged, or were declared lost,
// may have had the only copies of a committed record.
func (c *Config) Stranded(shard ident.Shard) bool {
	s := &c.Shards[shard]
	return s.Salvage != 0 || slices.ContainsFunc(s.Segments, c.beyondRepair)
}

// StrandedShards returns the shards that are Stranded, in order.
func (c *Config) StrandedShards() (shards []ident.Shard) {
	for i := range c.Shards {
		if c.Stranded(ident.Shard(i)) {
			shards = append(shards, ident.Shard(i))
		}
	}
	return shards
}

func (c *Config) beyondRepair(segment Segment) bool {
	lost, declared := 0, 0
	for _, r := range segment.Replicas {
		switch node := c.NodeByVolume(r.Volume); {
		case slices.Contains(c.Lost, r.Volume):
			lost++
		case !segment.Closed:
		case r.CompleteIn != 0 || r.Added == 0 && node != nil && node.State == Down: // which may be complete too
			return false
		case r.Added == 0:
			declared++
		}
	}
	if segment.Closed {
		return declared < CommitZones
	}
	return lost >= CommitZones || segment.Spoilt
}

// BeginSalvage fences a shard: from this epoch on nobody writes its log or changes its segments. The salvage names the
// objects that it writes by this epoch. A later one takes the place of one that has not finished.
func (c *Config) BeginSalvage(shard ident.Shard) {
	c.markUnrepairedSnapshots()
	c.Shards[shard].Salvage, c.Unrepaired, c.Salvaged = c.Epoch, c.Epoch, c.Epoch
}

// FinishSalvage replaces the shard's log by a checkpoint, unless another salvage has begun since the one of the epoch.
func (c *Config) FinishSalvage(shard ident.Shard, begun ident.Epoch, base Checkpoint) (changed bool) {
	if changed = c.Shards[shard].Salvage == begun; changed {
		c.Shards[shard], c.Unrepaired, c.Salvaged = Shard{Base: base}, c.Epoch, c.Epoch
	}
	return changed
}

// SalvagedSince reports whether the salvage of any shard has begun or finished after an epoch.
func (c *Config) SalvagedSince(epoch ident.Epoch) bool { return max(c.Salvaged, c.Unrepaired) > epoch }

// FinishRepair ends the last salvage, if the check that has passed began after it.
func (c *Config) FinishRepair(checked ident.Epoch) (changed bool, _ error) {
	if c.Unrepaired > checked || len(c.StrandedShards()) > 0 {
		return false, errors.New("a salvage was still under way as the repair began: repeat the repair")
	}
	c.markUnrepairedSnapshots()
	changed, c.Unrepaired = c.Unrepaired != 0, 0
	return changed, nil
}

// IsUnrepaired reports whether a snapshot was taken between a salvage and its repair.
func (c *Config) IsUnrepaired(s *Snapshot) bool {
	return s.Unrepaired || c.Unrepaired != 0 && c.Unrepaired < s.Number
}

// markUnrepairedSnapshots comes before Unrepaired moves, which is all that tells of those that 0.4.0 has taken.
func (c *Config) markUnrepairedSnapshots() {
	for i := range c.Snapshots.Kept {
		c.Snapshots.Kept[i].Unrepaired = c.IsUnrepaired(&c.Snapshots.Kept[i])
	}
}

// NamesInDoubt reports whether a salvage may bring back, or has brought back, a name whose inode takes itself for unlinked.
// That holds from the moment at which a segment has too few living replicas, since their disks may be gone.
func (c *Config) NamesInDoubt() bool {
	if c.Unrepaired != 0 {
		return true
	}
	living := make(map[ident.Volume]bool, len(c.Nodes))
	for i := range c.Nodes {
		living[c.Nodes[i].Volume] = c.Nodes[i].State != Down
	}
	for i := range c.Shards {
		for _, segment := range c.Shards[i].Segments {
			gone := 0
			for _, r := range segment.Replicas {
				if !living[r.Volume] {
					gone++
				}
			}
			if gone >= CommitZones && !segment.Closed || c.beyondRepair(segment) || gone == len(segment.Replicas) {
				return true
			}
		}
	}
	return false
}
