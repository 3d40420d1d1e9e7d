package config

import (
	"slices"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/rule"
)

// A takeover needs an epoch, and only the bucket gives those out. So a segment that serves, or is being handed the shard,
// is given a successor ahead of need. That is a takeover on its two other replicas. It stays dormant, and out of
// Shard.Segments, until a report shows that it has started or may have.
// Package journal decides when it may wake, and when a later takeover must seal it.

// RuleListWokenSuccessor keeps the records of a successor that never reported for itself.
var RuleListWokenSuccessor = rule.Declare("a dormant segment is listed once a later owner needs it")

// DeclareSuccessorsOfHandoffs is the last change to a draft. A handoff ends without the bucket, so it cannot wait for a later
// configuration to give it a successor. That needs an epoch above the handoff's, so the draft then stands for two.
func (c *Config) DeclareSuccessorsOfHandoffs() {
	declaredIn := c.Epoch
	if handoffs, _ := c.DeclaredAfter(declaredIn - 1); handoffs == 0 {
		return
	}
	c.Epoch++
	for i := range c.Shards {
		if newest := c.Shards[i].Newest(); newest != nil && newest.Handoff && newest.Epoch == declaredIn {
			c.declareSuccessor(ident.Shard(i))
		}
	}
}

// declareSuccessor gives a shard's newest segment a successor at c.Epoch if it can have one.
func (c *Config) declareSuccessor(shard ident.Shard) (changed bool) {
	serving := c.Shards[shard].Newest()
	if serving.Successor.Epoch != 0 || serving.Epoch >= c.Epoch {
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

// Predecessor returns the segment whose successor has the epoch, or nil.
func (s *Shard) Predecessor(epoch ident.Epoch) *Segment {
	for i := range s.Segments {
		if epoch != 0 && s.Segments[i].Successor.Epoch == epoch {
			return &s.Segments[i]
		}
	}
	return nil
}

// IsDormant reports whether the epoch is that of a successor which is not among the shard's Segments.
func (s *Shard) IsDormant(epoch ident.Epoch) bool {
	return s.Predecessor(epoch) != nil && s.Segment(epoch) == nil
}

// Dormant returns that successor, or nil.
func (s *Shard) Dormant(epoch ident.Epoch) *Segment {
	if !s.IsDormant(epoch) {
		return nil
	}
	before := s.Predecessor(epoch)
	return &Segment{Epoch: epoch, Owner: before.Successor.Owner, Replicas: before.otherReplicas()}
}

// WithSuccessorsOf returns the shard's Segments, and after each that is chosen its dormant successor, if it has one.
func (s *Shard) WithSuccessorsOf(chosen func(before *Segment) bool) []Segment {
	all := s.Segments
	for i := len(all) - 1; i >= 0; i-- {
		if before := &s.Segments[i]; s.IsDormant(before.Successor.Epoch) && chosen(before) {
			all = slices.Concat(all[:i+1], []Segment{*s.Dormant(before.Successor.Epoch)}, all[i+1:])
		}
	}
	return all
}

// WithDormant returns the shard's Segments, with every dormant one in its place among them.
func (s *Shard) WithDormant() []Segment {
	return s.WithSuccessorsOf(func(*Segment) bool { return true })
}

// Including returns the shard's Segments, and among them that of the epoch if it is dormant.
func (s *Shard) Including(epoch ident.Epoch) []Segment {
	return s.WithSuccessorsOf(func(before *Segment) bool { return before.Successor.Epoch == epoch })
}

// listIfDormant makes an ordinary segment of a dormant one. A clean stop that did not know of it starts over.
func (c *Config) listIfDormant(id SegmentID) {
	if int(id.Shard) >= len(c.Shards) {
		return
	}
	if s := &c.Shards[id.Shard]; s.IsDormant(id.Epoch) && s.Salvage == 0 {
		if s.Segments = s.Including(id.Epoch); c.Run == Quiescing || c.Run == Flushing {
			c.Run = Settling
		}
	}
}
