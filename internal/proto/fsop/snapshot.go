package fsop

import (
	"time"

	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/wire"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:vartuple Snapshot SnapshotsRequest SnapshotsReply PastRequest PastReply
//msgp:limit arrays:65536

// SnapshotsDir is the name in a mount's root under which each snapshot is a folder.
const SnapshotsDir = ".snapshots"

// SnapshotNameTerm is how long a client may rely on a snapshot's name, from when it asked. A deletion waits that out.
const SnapshotNameTerm = time.Second

// The reads of snapshots. Their answers never change, so they grant no leases. A snapshot that has been deleted gives ESTALE.
// So does, for a project's credential, an inode that was not in that project when the snapshot was taken.
var (
	// Snapshots is answered by the owner of the root.
	Snapshots = wire.Method[SnapshotsRequest, SnapshotsReply]{ID: 250, Name: "snapshots", Role: creds.ReadOnly, Confined: wire.NoFiles}
	// PastStat gives the Inode.
	PastStat = wire.Method[PastRequest, PastReply]{ID: 251, Name: "past-stat", Role: creds.ReadOnly, Confined: wire.ByHandler}
	// PastLookup also gives the folder's entry with the Name, if there is one.
	PastLookup = wire.Method[PastRequest, PastReply]{ID: 252, Name: "past-lookup", Role: creds.ReadOnly, Confined: wire.ByHandler}
	// PastList also gives some of the folder's entries with a cookie above After. They may be none, though more follow.
	PastList = wire.Method[PastRequest, PastReply]{ID: 253, Name: "past-list", Role: creds.ReadOnly, Confined: wire.ByHandler}
	// PastXattrs also gives the extended attributes.
	PastXattrs = wire.Method[PastRequest, PastReply]{ID: 254, Name: "past-xattrs", Role: creds.ReadOnly, Confined: wire.ByHandler}
	// PastChunks and PastRead are Chunks and Read for a request that names a Snapshot.
	PastChunks = wire.Method[ChunksRequest, ChunksReply]{ID: 255, Name: "past-chunks", Role: creds.ReadOnly, Confined: wire.ByHandler}
	PastRead   = wire.Method[ReadRequest, ReadReply]{ID: 256, Name: "past-read", Role: creds.ReadOnly, Confined: wire.ByHandler, Lane: wire.Bulk}
)

// Snapshot is the whole tree at one instant. Its Number is never used again, though its Name may be.
type Snapshot struct {
	Number ident.Epoch
	Name   string
	At     Time
}

// SnapshotsRequest asks for the snapshot with a name, or without one for all.
type SnapshotsRequest struct{ Name string }

// SnapshotsReply has them, oldest first.
type SnapshotsReply struct{ Snapshots []Snapshot }

// PastRequest asks about an inode in a snapshot.
type PastRequest struct {
	Snapshot ident.Epoch
	Ino      ident.Ino
	Name     string
	After    Cookie
}

// PastReply answers a PastRequest.
type PastReply struct {
	Inode   Inode
	Entries []DirEntry // Each has its inode, if that is on the folder's shard.
	Next    Cookie     // It is the After of the next page, or zero at the end.
	Xattrs  []Xattr
}
