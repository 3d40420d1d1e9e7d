package audit

import (
	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:vartuple HoldingsRequest HoldingsReply Holding DiffRequest DiffReply ChangedInode ChangedName
//msgp:limit arrays:1048576

// What an operator asks a shard about its snapshots.
var (
	// Holdings says which of the shard's bytes only snapshots need.
	Holdings = wire.Method[HoldingsRequest, HoldingsReply]{ID: 692, Name: "snapshot-holdings", Role: creds.Admin, Lane: wire.Background}
	// DiffInodes gives the Inodes that both snapshots have, and that differ. It reads only what has changed.
	DiffInodes = wire.Method[DiffRequest, DiffReply]{ID: 693, Name: "diff-inodes", Role: creds.Admin, Lane: wire.Background}
	// DiffNames gives the Names in Dir that differ.
	DiffNames = wire.Method[DiffRequest, DiffReply]{ID: 694, Name: "diff-names", Role: creds.Admin, Lane: wire.Background}
	// PastNames gives the Names of Inos in the New snapshot: those in Dir, or if that is zero, all on the shard.
	// Without Inos it gives those of all folders.
	PastNames = wire.Method[DiffRequest, DiffReply]{ID: 695, Name: "past-names", Role: creds.Admin, Lane: wire.Background}
)

// HoldingsRequest names the shard.
type HoldingsRequest struct{ Shard ident.Shard }

// HoldingsReply has each pair of First and Last once.
type HoldingsReply struct{ Holdings []Holding }

// Holding counts the bytes that are needed until the snapshots from First through Last have all been deleted.
type Holding struct {
	First, Last ident.Epoch
	Bytes       int64
}

// DiffRequest asks for one page. Its Cursor is empty for the first.
type DiffRequest struct {
	Shard    ident.Shard
	Old, New ident.Epoch
	Dir      ident.Ino
	Inos     []ident.Ino // They are in order.
	Cursor   string
}

// DiffReply is one page, which may be empty. Its Cursor is empty at the end.
type DiffReply struct {
	Inodes []ChangedInode // A later page may repeat one.
	Names  []ChangedName
	Cursor string
}

// ChangedInode is an inode as the new snapshot has it.
type ChangedInode struct {
	fsop.Attr
	// Folder is where a file is likely to have its name, or zero.
	Folder ident.Ino
	// Itself is set if its bytes, permissions or extended attributes differ, and Entries if a folder's entries may.
	Itself, Entries bool
}

// ChangedName has a name's entry in the new snapshot, and the one that it Was in the old. Either may be zero.
type ChangedName struct {
	Name Name
	Was  fsop.Entry
}
