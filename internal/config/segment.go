package config

import "github.com/shoal-fs/shoal/internal/ident"

//go:generate go tool msgp -io=false -tests=false
//msgp:vartuple Shard Segment Replica Checkpoint
//msgp:limit arrays:1048576

// Shard says where a shard's log is.
type Shard struct {
	// Base is the shard's whole state while it has no segments: zero after format, and the last checkpoint after a
	// clean stop.
	Base Checkpoint
	// Segments are in order of epoch, the closed ones first.
	Segments []Segment
}

// Checkpoint stands in for the start of a log.
type Checkpoint struct {
	// Through is the last record whose effect the manifest includes.
	Through ident.Pos
	// TrimThrough is the last record that nothing needs any more. TrimThrough <= Through.
	TrimThrough ident.Pos
	// Manifest lists the shard's runs. Only package tier reads it.
	Manifest []byte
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
}

// Replica is one copy of a segment.
type Replica struct {
	Volume ident.Volume
	Boot   ident.Boot // of the node, when the replica was declared
	Zone   ident.Zone
}
