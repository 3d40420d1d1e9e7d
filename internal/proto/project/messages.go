package project

import (
	"github.com/zeebo/xxh3"

	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/wire"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:vartuple Totals Account Draw Grant Recall Holding SumRequest SumReply AdoptRequest TagRequest Quota SpaceRequest SpaceReply Member
//msgp:vartuple Met MetNames UnlistedPage File Name Relisting
//msgp:limit arrays:65536

var (
	// Sum has a node add up the usage of some of its shards.
	Sum = wire.Method[SumRequest, SumReply]{ID: 670, Name: "sum-usage", Role: creds.Admin}
	// Adopt goes to the root's shard, and starts to make a project of a folder. It fails with EEXIST if another lies above or below that.
	Adopt = wire.Method[AdoptRequest, wire.Empty]{ID: 671, Name: "adopt-folder", Role: creds.Admin}
	// BeginAdoption passes that on to the folder's own shard.
	BeginAdoption = wire.Method[AdoptRequest, wire.Empty]{ID: 669, Name: "begin-adoption", Role: creds.Node}
	// Tag puts inodes into the project of a folder that they are in.
	Tag = wire.Method[TagRequest, wire.Empty]{ID: 672, Name: "tag", Role: creds.Admin}
	// TagNames is Tag with the names of those inodes. It returns those that must be looked up again.
	TagNames = wire.Method[MetNames, MetNames]{ID: 668, Name: "tag-names", Role: creds.Node, Lane: wire.Bulk}
	// BeginRelisting asks the root's shard to find the names of all unlisted files.
	BeginRelisting = wire.Method[wire.Empty, wire.Empty]{ID: 666, Name: "begin-relisting", Role: creds.Node}
	// RelistAll has it find those of all files in projects, and returns once they have been told.
	RelistAll = wire.Method[wire.Empty, wire.Empty]{ID: 682, Name: "relist-all", Role: creds.Admin, Lane: wire.Bulk}
	// Unlisted fills in a page of those files.
	Unlisted = wire.Method[UnlistedPage, UnlistedPage]{ID: 667, Name: "unlisted-files", Role: creds.Node, Lane: wire.Bulk}
	// Relist tells files their names, and returns those whose names have changed meanwhile.
	Relist = wire.Method[Relisting, Relisting]{ID: 681, Name: "relist-files", Role: creds.Node, Lane: wire.Bulk}
	// SetQuota goes to the project's bank, which is the shard of its top folder.
	SetQuota = wire.Method[Quota, wire.Empty]{ID: 673, Name: "set-quota", Role: creds.Admin}
	// DrawOnBank goes there too.
	DrawOnBank = wire.Method[Draw, Grant]{ID: 674, Name: "draw-allowance", Role: creds.Node}
	// RecallAllowance comes from the bank, and returns what the shard holds.
	RecallAllowance = wire.Method[Recall, Holding]{ID: 675, Name: "recall-allowance", Role: creds.Node}
	// Of fills in an inode's project.
	Of = wire.Method[Member, Member]{ID: 677, Name: "project-of", Role: creds.Node}
	// Space goes to the root's shard, and returns figures that are about a second old.
	Space = wire.Method[SpaceRequest, SpaceReply]{ID: 676, Name: "space", Role: creds.ReadOnly, Confined: wire.ByHandler}
)

// SumRequest asks for the usage of some shards.
type SumRequest struct {
	Shards []ident.Shard
	// Only, unless it is zero, is the one project that is wanted.
	Only ident.Project
}

// SumReply covers those of the shards that the node could answer for.
type SumReply struct {
	Shards []ident.Shard
	Totals
}

// AdoptRequest names a folder.
type AdoptRequest struct{ Top ident.Ino }

// TagRequest names inodes of one shard.
type TagRequest struct {
	Shard   ident.Shard
	Project ident.Project
	Inos    []ident.Ino
}

// NameID stands for a name in a folder, or with zero for one that is unknown.
type NameID uint64

// IDOfName returns zero for the empty name. Inodes store the result, so it must never change.
func IDOfName(folder ident.Ino, name string) NameID {
	if name == "" {
		return 0
	}
	return NameID(max(xxh3.HashStringSeed(name, uint64(folder)), 1))
}

// Met is an entry that an adoption has met.
type Met struct {
	Ino  ident.Ino
	Name string
	// Named is a record of the inode's shard from before the entry was read. It is doubtful if the inode's names have changed since.
	Named ident.Pos
}

// Undoubted is the Named of an entry that is to be taken as it is.
const Undoubted = ^ident.Pos(0)

// MetNames has entries of one folder, whose inodes are on one shard.
type MetNames struct {
	Shard   ident.Shard
	Project ident.Project
	Folder  ident.Ino
	Met     []Met
}

// UnlistedPage has files of one shard that may not know which of their names are in which project.
type UnlistedPage struct {
	Shard ident.Shard
	// From is the first inode that is asked for, and in the reply that of the next page. It is zero after the last.
	From  ident.Ino
	Files []File
	// AsOf is a record that comes after all that the page shows. It is zero if the shard has no such files.
	AsOf ident.Pos
	// All takes every file in a project for one.
	All bool
}

// File is a file, with the names that were found for it after its record Named.
type File struct {
	Ino   ident.Ino
	Named ident.Pos
	Names []Name
}

// Name is one of those, with the project of its folder or zero.
type Name struct {
	ID NameID
	In ident.Project
	// Found marks a name in lost+found, which counts as one in the file's own project.
	Found bool
}

// Relisting has files of one shard.
type Relisting struct {
	Shard ident.Shard
	Files []File
	// Settled has the projects that were wholly adopted before the search began. It says nothing of others.
	Settled []ident.Project
	// AsOf, unless zero, is that of the shard's first UnlistedPage, and says that all its files have been told.
	AsOf ident.Pos
}

// Member is an inode, with its project or zero.
type Member struct {
	Ino     ident.Ino
	Project ident.Project
	// Ended is set unless the inode is the top folder of a project, and has its name.
	Ended bool
	// MayLeave is set unless Project holds until that has ended.
	MayLeave bool
	// OrWasIn, unless zero, is a project that the asker wants as the answer if the inode has left it.
	OrWasIn ident.Project
	// AtOnce asks the owner not to wait for an intent that may take the inode out of its project.
	AtOnce bool
	// Unlisted is MayLeave for a file whose names have yet to be listed.
	Unlisted bool
}

// Quota is a project's limit.
type Quota struct {
	Project ident.Project
	Limit   Usage
	// These mark a part of Limit that the command has only read, so that the bank keeps its own.
	KeepBytes, KeepFiles bool
}

// SpaceRequest names a project's top folder, or with zero the whole tree. A project's credential is told only of its own.
type SpaceRequest struct{ Top ident.Ino }

// SpaceReply is what statfs shows.
type SpaceReply struct{ Used, Limit Usage }

// Totals is the usage of one shard, or the sum of several.
type Totals struct {
	Tree Usage
	// Uncounted is the number of shards whose part in Tree is too low, since they have yet to count an older release's files.
	Uncounted int
	Accounts  []Account // in order of project
}

// Account is one project's part in Totals.
type Account struct {
	Project ident.Project
	Used    Usage
	// Queued and Visited count the pieces of an adoption's work that have ever been begun, and finished.
	Queued, Visited uint64
	// Shared counts the inodes that the adoption found with several names, or in another project.
	Shared int64

	// Only the shard of the top folder knows the rest.

	Exists   bool // the top folder has not been removed
	Adopting bool
	Limit    Usage
	Path     string // set by whoever adds the shards up, if it is needed
}

// Draw asks a project's bank for a larger allowance.
type Draw struct {
	Project ident.Project
	Shard   ident.Shard
	// Held is what the shard uses or has promised, and More what a change needs on top of that.
	Held, More Usage
	// Serial is the highest that the shard has seen. It is above the bank's only after a salvage.
	Serial uint64
}

// Grant answers a Draw. The zero Grant says to draw again, since the room rests on changes that are under way.
type Grant struct {
	// Ceiling is how much the shard may hold in all. It counts only if Serial is above all that the shard has seen.
	Ceiling Usage
	Serial  uint64
	// Refused means that nothing was granted, since More could have been at most Left.
	Refused bool
	Left    Usage
}

// Recall takes a shard's unused allowance back, and stands in for the last grant, which may still be on its way.
type Recall struct {
	Project ident.Project
	Shard   ident.Shard
	Serial  uint64
	Ceiling Usage // the most that the shard may stay allowed
	// Round is one higher than in the bank's last recall, if that had the same owner.
	Round uint64
}

// Holding answers a Recall. It begins as a Usage does, which is all that a node of level 4 sends or reads.
type Holding struct {
	// The shard keeps these, for what it uses and for changes that are under way.
	Bytes, Files int64
	// Least is what the shard has surely used at every moment since the Round before.
	Least Usage
}

// Kept returns the shard's new ceiling.
func (h Holding) Kept() Usage { return Usage{Bytes: h.Bytes, Files: h.Files} }
