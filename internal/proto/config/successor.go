package config

import (
	"slices"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/level"
	"github.com/shoal-fs/shoal/internal/base/rule"
)

// A takeover needs an epoch, and only the bucket gives those out. So a serving segment is given a successor ahead of need,
// which is a takeover on its two other replicas. That stays dormant, and out of Shard.Segments, until a report shows that it
// has started or may have. Package journal decides when it may wake, and when a later takeover must seal it.

// RuleListWokenSuccessor keeps the records of a successor that never reported for itself.
var RuleListWokenSuccessor = rule.Declare("a dormant segment is listed once a later owner needs it")

// declareSuccessor gives a shard's newest segment, which has started, a successor at c.Epoch if it can have one.
func (c *Config) declareSuccessor(shard ident.Shard) (changed bool) {
	serving := c.Shards[shard].Newest()
	if serving.Successor.Epoch != 0 || serving.Epoch >= c.Epoch || !level.DormantSuccessors.Open(c.Level) {
		return false
	}
	others := serving.otherReplicas()
	if len(others) != CommitZones || len(serving.Replicas) != maxDeclaredReplicas {
		return false
	}
	const golden = 0x9e3779b1 // It splits an owner's shards evenly, whatever the pattern of their numbers.
	serving.Successor = Successor{Epoch: c.Epoch, Owner: others[uint32(shard)*golden>>31].Boot}
	return true
}

func (s *Segment) otherReplicas() []Replica {
	return slices.DeleteFunc(slices.Clone(s.Replicas), func(r Replica) bool { return r.Boot == s.Owner })
}

// Succeeded returns the segment that has a successor, or nil. That is the one unclosed segment that is known to have started.
func (s *Shard) Succeeded() *Segment {
	for i := range s.Segments {
		if s.Segments[i].Successor.Epoch != 0 {
			return &s.Segments[i]
		}
	}
	return nil
}

// IsDormant reports whether the epoch is that of a successor which is not among the shard's Segments.
func (s *Shard) IsDormant(epoch ident.Epoch) bool {
	before := s.Succeeded()
	return before != nil && before.Successor.Epoch == epoch && s.Segment(epoch) == nil
}

// Dormant returns that successor, or nil.
func (s *Shard) Dormant() *Segment {
	before := s.Succeeded()
	if before == nil || !s.IsDormant(before.Successor.Epoch) {
		return nil
	}
	return &Segment{Epoch: before.Successor.Epoch, Owner: before.Successor.Owner, Replicas: before.otherReplicas()}
}

// WithDormant returns the shard's Segments, with the dormant one in its place among them.
func (s *Shard) WithDormant() []Segment {
	dormant := s.Dormant()
	if dormant == nil {
		return s.Segments
	}
	at := 1 + slices.IndexFunc(s.Segments, func(before Segment) bool { return before.Successor.Epoch == dormant.Epoch })
	return slices.Concat(s.Segments[:at], []Segment{*dormant}, s.Segments[at:])
}

// Including returns WithDormant if the epoch is the dormant segment's, and otherwise Segments.
func (s *Shard) Including(epoch ident.Epoch) []Segment {
	if s.IsDormant(epoch) {
		return s.WithDormant()
	}
	return s.Segments
}

// listIfDormant makes an ordinary segment of a dormant one. A clean stop that did not know of it starts over.
func (c *Config) listIfDormant(id SegmentID) {
	if int(id.Shard) >= len(c.Shards) {
		return
	}
	if s := &c.Shards[id.Shard]; s.IsDormant(id.Epoch) && s.Salvage == 0 {
		if s.Segments = s.WithDormant(); c.Run == Quiescing || c.Run == Flushing {
			c.Run = Settling
		}
	}
}
