package fsop

import (
	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/wire"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:vartuple LeaseWrites WriteLease RenewWritesRequest RenewWritesReply Plea

// WriteLeaseTerm is how long after its last renewal arrived a write lease can be closed without its holder.
const WriteLeaseTerm = clock.LeaseTerm

// UnsavedLeaseTerm is the same for a lease with Unsaved, whose close loses writes that have returned. Like a lock, it
// outlasts its holder's search for a way around a node that it cannot reach. A holder that can Plead gets it only while it does.
const UnsavedLeaseTerm = KeepLocksFor

// The calls of a write lease's holder.
var (
	// WriteBack makes a Write that has a Grant. It has a budget of its own, since other writes wait for it.
	WriteBack = wire.Method[Change, Reply]{ID: 230, Name: "write-back", Role: creds.Client, Confined: wire.ByInodes, Lane: wire.Bulk, Inline: true, Queues: true}
	// RenewWrites keeps a write lease. The owner delays the reply for half a second, unless it has news.
	RenewWrites = wire.Method[RenewWritesRequest, RenewWritesReply]{ID: 231, Name: "renew-writes", Role: creds.Client, Confined: wire.ByInodes}
	// ReleaseWrites closes a write lease, if it is still open.
	ReleaseWrites = wire.Method[WriteLease, wire.Empty]{ID: 232, Name: "release-writes", Role: creds.Client, Confined: wire.ByInodes}
	// AbandonWrites is ReleaseWrites for a holder that has lost some of its stores.
	AbandonWrites = wire.Method[WriteLease, wire.Empty]{ID: 239, Name: "abandon-writes", Role: creds.Client, Confined: wire.ByInodes}
	// Plead goes to any node, which tells the shard's owner that a holder whose renewals are late still lives.
	Plead = wire.Method[Plea, wire.Empty]{ID: 236, Name: "plead", Role: creds.Client, Confined: wire.NoFiles, Lane: wire.Probe}
	// LoseWrites says that a write which had been answered under the lease was refused. Nobody can then publish the file as it is.
	// The reply has the position of that mark, or zero if the file has been written since.
	LoseWrites = wire.Method[WriteLease, FileVersion]{ID: 237, Name: "lose-writes", Role: creds.Client, Confined: wire.ByInodes}
)

// Plea is for all of a client's leases with Unsaved on one shard. It lasts for WriteLeaseTerm.
type Plea struct {
	Client ident.Client
	Shard  ident.Shard
}

// LeaseWrites asks for the sole right to a regular file's bytes, so that the client may change them in its own memory
// and write them back later. Result.Token is the grant. A client that has the lease already gets the same grant.
type LeaseWrites struct {
	Ino ident.Ino
	// Unmapped promises that no store is made under the lease, until it has been asked for again without this.
	Unmapped bool
	// Grant, unless zero, is the only lease that is wanted. If that is closed, the result has no Token.
	Grant ident.Pos
	// Unsaved has even a look at the file's attributes recall the lease, so that writes can be answered before they are saved.
	Unsaved bool
}

// WriteLease names one grant of a write lease.
type WriteLease struct {
	Client ident.Client
	Ino    ident.Ino
	Grant  ident.Pos
}

// RenewWritesRequest renews a write lease for WriteLeaseTerm from when it was sent.
type RenewWritesRequest struct {
	Lease WriteLease
	// Recalled is set once the holder knows of a recall, which is then no news.
	Recalled bool
	// AtOnce asks for a reply without delay.
	AtOnce bool
}

// RenewWritesReply says what has become of a write lease.
type RenewWritesReply struct {
	Recalled bool // another client waits for the file
	Closed   bool // nothing was renewed
	Stalled  bool // writes that have arrived are waiting at the owner's node
}
