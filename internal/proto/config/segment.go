package config

import (
	"slices"

	"github.com/shoal-fs/shoal/internal/base/ident"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:vartuple Shard Segment Successor Replica Checkpoint SegmentID Link ShardReport VolumeReport Copy
//msgp:limit arrays:1048576

// Shard says where a shard's log is.
type Shard struct {
	// Base is the shard's whole state while it has no segments: zero after format, and the last checkpoint after a
	// clean stop or a salvage.
	Base Checkpoint
	// Segments are in order of epoch, the closed ones first.
	Segments []Segment
	// Salvage is the epoch at which a salvage has fenced the shard, until it has finished.
	Salvage ident.Epoch
	// Skip is how many positions the log leaves out after Base, which release 0.3.0 set after a backup was copied over the bucket.
	Skip ident.Pos
}

// Checkpoint stands in for the start of a log.
type Checkpoint struct {
	// Through is the last record whose effect the manifest includes.
	Through ident.Pos
	// TrimThrough is the last record that nothing needs any more. TrimThrough <= Through.
	TrimThrough ident.Pos
	// Manifest lists the shard's runs. Only package tier reads it.
	Manifest []byte `msg:",limit=16777216"` // one of format 1 has all its levels
}

// Segment is the stretch of a shard's log that one owner writes to one set of replicas.
type Segment struct {
	Epoch    ident.Epoch
	Owner    ident.Boot
	Replicas []Replica
	// Handoff is set if the owner of the segment just before is expected to pass the shard on. Otherwise the
	// segment begins with a takeover.
	Handoff bool
	// Closed is set once a later segment has committed its start record. End is then the segment's last position.
	Closed bool
	End    ident.Pos
	// Started is set once the owner has reported that its start record is committed.
	Started bool
	// Spoilt is set once a takeover has found that damage, or old disks, may have cost the segment a committed record.
	// It counts until the segment is closed.
	Spoilt bool
	// Successor is zero unless the segment has Started or is a Handoff, and is not Closed.
	Successor Successor
}

// Successor is a takeover that has been declared ahead of need. Its epoch is below those of the shard's later segments.
type Successor struct {
	Epoch ident.Epoch
	Owner ident.Boot
}

// Replica is one copy of a segment.
type Replica struct {
	Volume ident.Volume
	Boot   ident.Boot // of the node, when the replica was declared; zero for a repair copy
	Zone   ident.Zone
	// Added is the epoch that asked for a repair copy. It is zero for the replicas that a segment was declared with.
	Added ident.Epoch
	// CompleteIn is the boot that last found the closed segment synced through its end. A restart voids it, since the
	// node may have come back with an old disk.
	CompleteIn ident.Boot
}

// SegmentID names a segment.
type SegmentID struct {
	Shard ident.Shard
	Epoch ident.Epoch
}

// Link says that a log runs through the segment of Epoch as far as End. One without an epoch stands for skipped positions.
type Link struct {
	Epoch ident.Epoch
	End   ident.Pos
	// Span is how many are skipped, if that is not the usual number.
	Span ident.Pos
}

// ShardReport comes from an owner whose start record is committed. It stays true for ever.
type ShardReport struct {
	Shard ident.Shard
	Epoch ident.Epoch
	// Needed lists the earlier segments that hold records past the last committed trim, oldest first.
	Needed []Link
}

// VolumeReport is what a node's journal has found that the configuration does not say yet.
type VolumeReport struct {
	Volume ident.Volume
	Boot   ident.Boot
	// Complete lists the closed segments that the volume has synced through their ends.
	Complete []Copy
	// Void lists segments that a takeover has sealed and found never to have started.
	Void []SegmentID
	// VoidBy has, beside Void, the epoch of that takeover. A later one may find otherwise, and build on the segment.
	VoidBy []ident.Epoch
	// Spoilt lists the segments that a takeover has found to be so.
	Spoilt []SegmentID
}

// Copy names one replica on the reporting volume.
type Copy struct {
	Segment SegmentID
	Added   ident.Epoch // as in Replica
}

// Segment returns the segment of the epoch, or nil.
func (s *Shard) Segment(epoch ident.Epoch) *Segment {
	for i := range s.Segments {
		if s.Segments[i].Epoch == epoch {
			return &s.Segments[i]
		}
	}
	return nil
}

// Newest returns the segment that was declared last, or nil.
func (s *Shard) Newest() *Segment {
	if len(s.Segments) == 0 {
		return nil
	}
	return &s.Segments[len(s.Segments)-1]
}

// Volumes returns the volumes that the shard still needs.
func (s *Shard) Volumes() []ident.Volume {
	var volumes []ident.Volume
	for _, segment := range s.Segments {
		for _, replica := range segment.Replicas {
			if !slices.Contains(volumes, replica.Volume) {
				volumes = append(volumes, replica.Volume)
			}
		}
	}
	return volumes
}

// Replica returns the segment's replica on the volume, or nil.
func (s *Segment) Replica(volume ident.Volume) *Replica {
	for i := range s.Replicas {
		if s.Replicas[i].Volume == volume {
			return &s.Replicas[i]
		}
	}
	return nil
}

// OwnsOpenSegment reports whether a process may still serve any shard.
func (c *Config) OwnsOpenSegment(boot ident.Boot) bool {
	return slices.ContainsFunc(c.Shards, func(shard Shard) bool {
		return slices.ContainsFunc(shard.Segments, func(s Segment) bool { return !s.Closed && s.Owner == boot })
	})
}

// InOpenSegment reports whether any shard's writes, or a takeover, could still wait for the volume.
func (c *Config) InOpenSegment(volume ident.Volume) bool {
	return slices.ContainsFunc(c.Shards, func(shard Shard) bool {
		return slices.ContainsFunc(shard.Segments, func(s Segment) bool { return !s.Closed && s.Replica(volume) != nil })
	})
}
