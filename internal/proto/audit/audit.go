// Package audit defines what fsck asks of nodes, and what they find.
package audit

import (
	"cmp"
	"time"

	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:vartuple ShardRequest ShardReport Counts Name Claim Finding NamesRequest NamesReply JournalReport Record
//msgp:vartuple Page RepairRequest InodeRepair MarkRepair RepairReply Sighting Salvage Untagged
//msgp:vartuple Publication PublicationsRequest PublicationsReply Shortfall
//msgp:limit arrays:4194304

var (
	// Shard checks one shard as it is at one moment, and reads its objects from the bucket.
	Shard = wire.Method[ShardRequest, ShardReport]{ID: 650, Name: "audit-shard", Role: creds.Admin, Lane: wire.Bulk}
	// Names finds the entries of one shard that stand for some inodes.
	Names = wire.Method[NamesRequest, NamesReply]{ID: 651, Name: "audit-names", Role: creds.Admin, Lane: wire.Bulk}
	// Journal reads every record on the node's volume.
	Journal = wire.Method[wire.Empty, JournalReport]{ID: 652, Name: "audit-journal", Role: creds.Admin, Lane: wire.Bulk}
	// Repair changes a name without its inode, or an inode without its names.
	Repair = wire.Method[RepairRequest, RepairReply]{ID: 653, Name: "repair", Role: creds.Admin, Lane: wire.Bulk}
	// Sight returns what one inode says of its names, or fails with ESTALE.
	Sight = wire.Method[fsop.InodeRequest, Sighting]{ID: 659, Name: "audit-inode", Role: creds.Admin, Lane: wire.Bulk}
	// LastSalvage tells whether a result from an earlier check still describes a shard. Only the request's Shard counts.
	LastSalvage = wire.Method[ShardRequest, Salvage]{ID: 660, Name: "last-salvage", Role: creds.Admin, Lane: wire.Bulk}
	// Publications returns a page of a shard's publication notes. An empty one is the last.
	Publications = wire.Method[PublicationsRequest, PublicationsReply]{ID: 661, Name: "audit-publications", Role: creds.Admin, Lane: wire.Bulk}
	// FallsShort tells whether a salvage has left a file short of a version, or fails with ESTALE.
	FallsShort = wire.Method[fsop.FileVersion, Shortfall]{ID: 662, Name: "audit-version", Role: creds.Admin, Lane: wire.Bulk}
	// LostAndFound makes a new directory in the root.
	LostAndFound = wire.Method[wire.Empty, Name]{ID: 654, Name: "lost-and-found", Role: creds.Admin, Lane: wire.Bulk}
)

// MaxFindings bounds the findings of one shard, and the damaged records of one volume.
const MaxFindings = 16384

// ShardRequest asks for an audit.
type ShardRequest struct {
	Shard     ident.Shard
	SkipPacks bool
	// Damaged lists the shard's records of which some journal has a bad copy.
	Damaged []Record
	// Sample, unless it is zero, is each pack's chance of being read.
	Sample float64
	// Only, unless it is empty, lists the files whose packs are to be read.
	Only []ident.Ino
}

// Salvage names a shard's last salvage by its epoch, which is zero if there has been none.
type Salvage struct{ Epoch ident.Epoch }

// Record is one copy of a log record.
type Record struct {
	Node  ident.NodeName
	Shard ident.Shard
	Pos   ident.Pos
}

// ShardReport has what a shard found wrong with itself, and what only the other shards can settle.
type ShardReport struct {
	Counts
	Findings []Finding
	// Names are the entries that stand for a directory, or for an inode of another shard.
	Names []Name
	// Claims are the inodes that Names must account for.
	Claims []Claim
	// Next, unless it is zero, has more of both.
	Next Page
	// Untagged covers the entries that are not in Names, and is cut off at MaxFindings.
	Untagged []Untagged
}

// Untagged is an inode that is in no project, although its folder has been adopted by one.
type Untagged struct {
	Ino     ident.Ino
	Project ident.Project
}

// Page names a part of a ShardReport that its node keeps.
type Page struct{ Number uint64 }

// Counts says how much has been checked.
type Counts struct {
	Files       int64 `json:"files"`
	Directories int64 `json:"directories"`
	Runs        int64 `json:"runs"`
	Packs       int64 `json:"packs"`
	Records     int64 `json:"journal_records"`
	Bytes       int64 `json:"bytes_read"`
	// LiveBytes are the bytes of files that are in packs.
	LiveBytes int64 `json:"live_bytes"`
	// Unlisted counts the findings beyond the limits.
	Unlisted int64 `json:"unlisted_problems"`
	// PastRows counts the old inodes, entries, chunks and extended attributes that snapshots keep.
	PastRows int64 `json:"past_rows"`
}

// Add adds other to c.
func (c *Counts) Add(other Counts) {
	c.Files += other.Files
	c.Directories += other.Directories
	c.Runs += other.Runs
	c.Packs += other.Packs
	c.Records += other.Records
	c.Bytes += other.Bytes
	c.LiveBytes += other.LiveBytes
	c.Unlisted += other.Unlisted
	c.PastRows += other.PastRows
}

// Name is one entry of a directory.
type Name struct {
	Dir  ident.Ino
	Name string
	fsop.Entry
}

// Claim says how many of the reports' Names should stand for an inode. Without a claim that is none.
type Claim struct {
	fsop.Entry
	Names  int64
	Parent ident.Ino // of a directory
	// Project is set only in a ShardReport. Queued means that the directory's entries have yet to be put into it.
	Project ident.Project
	Queued  bool
	// These two are set only there as well. Publishes is fsop.WhenReadOnly, and Linked says that a file has several names.
	Publishes, Linked bool
}

// Sighting is an inode at one moment. Every change to its names changes Named, and no other change does.
type Sighting struct {
	Claim
	Named ident.Pos
	// Folders is where a file with fsop.WhenReadOnly takes its names to be. One from before level 5 can be wrong about that.
	Folders []ident.Ino
}

// Finding is one thing that is wrong.
type Finding struct {
	Ino  ident.Ino // the file or directory that it concerns, if any
	What string
	// Harmless is set if programs still get right answers, because there is another copy or nothing needs the bytes.
	Harmless bool
	// Snapshots, if only snapshots have what is wrong, has the oldest and the newest of those, or the only one.
	Snapshots []fsop.Snapshot
}

// Add notes a finding.
func (r *ShardReport) Add(f Finding) {
	if len(r.Findings) < MaxFindings {
		r.Findings = append(r.Findings, f)
	} else {
		r.Unlisted++
	}
}

// NamesRequest asks about inodes of any shard.
type NamesRequest struct {
	Shard ident.Shard
	Inos  []ident.Ino
}

// NamesReply is true of one moment.
type NamesReply struct {
	Names []Name
	// Unsettled are those of the inodes whose names an unfinished transaction may be changing.
	Unsettled []ident.Ino
	// Hidden is set if damage may have kept names from being found.
	Hidden bool
}

// HoldTerm is how long a Hold outlasts a repair that has died.
const HoldTerm = 5 * time.Second

// RepairRequest has exactly one of its parts.
type RepairRequest struct {
	Add, Drop *Name
	Inode     *InodeRepair
	// GiveBack makes a name that leads to the note's new file lead to its replaced one.
	GiveBack *Publication
	// Hold makes changes of an inode's names wait for HoldTerm, and Release ends that.
	Hold, Release ident.Ino
	Mark          *MarkRepair
}

// Shard returns the shard that the repair is for.
func (r *RepairRequest) Shard() ident.Shard {
	if r.GiveBack != nil {
		return r.GiveBack.Dir.Shard()
	}
	if r.Mark != nil {
		return r.Mark.Ino.Shard()
	}
	if name := cmp.Or(r.Add, r.Drop); name != nil {
		return name.Dir.Shard()
	}
	return cmp.Or(r.Hold, r.Release, cmp.Or(r.Inode, &InodeRepair{}).Ino).Shard()
}

// InodeRepair sets a file's link count or a directory's parent, and revives an orphan, if its Named is still as it was seen.
type InodeRepair struct {
	Ino    ident.Ino
	Seen   ident.Pos
	Names  uint32
	Parent ident.Ino
}

// MarkRepair gives an inode fsop.WhenReadOnly if some of its names are in folders that have that, and otherwise takes it away.
// It does nothing unless a salvage awaits its repair, or to a file that has followed all its moves.
type MarkRepair struct {
	Ino ident.Ino
	// Seen is its Named from before the names were found, and Fixed its fixity then.
	Seen  ident.Pos
	Fixed uint8
	// Folders has the folder of each name, and Inside counts those that have the mark.
	Folders []ident.Ino
	Inside  uint32
}

// RepairReply says whether nothing was done, because what the repair concerns has changed.
type RepairReply struct{ Outdated bool }

// Publication is the note that a rename has put a file in another's place. Shards store it as it is.
type Publication struct {
	Name               // with the new file
	Version  ident.Pos // the new file's DataVersion at the time
	Replaced fsop.Entry
	Pos      ident.Pos // of the rename, on the name's shard
	At       fsop.Time
}

// File returns what was published.
func (p *Publication) File() fsop.FileVersion {
	return fsop.FileVersion{Ino: p.Ino, Version: p.Version}
}

// PublicationsRequest asks for the notes that follow one, or with nil for the first.
type PublicationsRequest struct {
	Shard ident.Shard
	After *Publication
}

// PublicationsReply has some notes.
type PublicationsReply struct {
	Notes []Publication
	// Current says for each whether its name still leads to its new file.
	Current []bool
}

// Shortfall answers FallsShort.
type Shortfall struct{ Short bool }

// JournalReport describes a node's volume.
type JournalReport struct {
	Counts
	Damaged []Record
}
