package fsop

import (
	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/wire"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:vartuple DraftsRequest DraftsReply
//msgp:limit arrays:1024

// MaxDoubted bounds DraftsRequest.Doubted.
const MaxDoubted = 1024

// CheckDrafts is how a client learns that it may forget its writes, and how a shard learns of those that a salvage lost
// without a trace.
var CheckDrafts = wire.Method[DraftsRequest, DraftsReply]{ID: 391, Name: "check-drafts", Role: creds.Client, Confined: wire.ByInodes}

// DraftsRequest asks how much of a shard is in the bucket.
type DraftsRequest struct {
	Shard ident.Shard
	// Doubted are the client's last writes to some files, from before a salvage or a close. The owner marks each file that
	// falls short, and no longer waits for the Client to close the others.
	Doubted FileVersions `confine:"drop"`
	Client  ident.Client
	// File, unless nil, is the one whose LastWrite is wanted.
	File *ident.Ino
	// Finished are those of the Doubted that the Client has made and closed. A node of 0.5.0 ignores them, and keeps them barred.
	Finished FileVersions `confine:"drop"`
	// Spare is set for the word of a close that the Client will repeat unless it exits first. The reply says nothing.
	Spare bool
}

// DraftsReply says that the bucket has every change from SalvagedAt through Stored.
type DraftsReply struct {
	SalvagedAt, Stored ident.Pos
	// Marked is a position, no earlier than SalvagedAt, by which the doubted files that fall short had their marks.
	Marked ident.Pos
	// LastWrite is the File's DataVersion as no salvage has raised it. An earlier release leaves it zero.
	LastWrite ident.Pos
	// Later has those of the Doubted that the Client has changed since, with its last change. A close counts only if it names that.
	Later FileVersions
}
