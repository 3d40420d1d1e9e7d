package fsop

import (
	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/base/wire"
)

// A kernel uses a file's pages and its size without asking, so a mount cannot do without these leases. They are not
// withheld from a file that keeps changing.
var (
	// LeasePages grants KindData. It waits for the changes that are under way, and holds new ones back meanwhile.
	LeasePages = wire.Method[InodeRequest, StatReply]{ID: 240, Name: "lease-pages", Role: creds.ReadOnly, Confined: wire.ByInodes, Inline: true}
	// LeaseSize grants KindSize, and KindData too if that is to be had. It waits for no change, so a holder may ask for it
	// before it confirms a revocation. Only the Size and DataVersion of its reply are sure to be current.
	LeaseSize = wire.Method[InodeRequest, StatReply]{ID: 241, Name: "lease-size", Role: creds.ReadOnly, Confined: wire.ByInodesAtOnce, Inline: true}
	// LeaseOwners is LeaseSize for a directory, and grants nothing else.
	LeaseOwners = wire.Method[InodeRequest, StatReply]{ID: 249, Name: "lease-owners", Role: creds.ReadOnly, Confined: wire.ByInodesAtOnce, Inline: true}
)

// A kernel refuses to write a program that it runs, and the reverse. These let other clients do the same.
var (
	// LeaseRun is LeaseSize for KindRun.
	LeaseRun = wire.Method[InodeRequest, StatReply]{ID: 242, Name: "lease-run", Role: creds.ReadOnly, Confined: wire.ByInodesAtOnce, Inline: true}
	// CheckNotRun revokes KindRun, and fails with ETXTBSY if another client leases it again.
	CheckNotRun = wire.Method[InodeRequest, wire.Empty]{ID: 243, Name: "check-not-run", Role: creds.ReadOnly, Confined: wire.ByInodes}
	// LeaseWriting is LeaseRun for WritingKey.
	LeaseWriting = wire.Method[InodeRequest, StatReply]{ID: 244, Name: "lease-writing", Role: creds.Client, Confined: wire.ByInodesAtOnce, Inline: true}
	// BeginWriting is LeaseWriting with a CheckNotRun before and after it.
	BeginWriting = wire.Method[InodeRequest, StatReply]{ID: 245, Name: "begin-writing", Role: creds.Client, Confined: wire.ByInodes}
	// CheckNotWritten is CheckNotRun for WritingKey.
	CheckNotWritten = wire.Method[InodeRequest, wire.Empty]{ID: 246, Name: "check-not-written", Role: creds.ReadOnly, Confined: wire.ByInodes}
)

// AwaitFollowers comes after a directory's rename. It revokes the lease of LeaseOwners, whose holders show their kernels the new
// place before they confirm.
var AwaitFollowers = wire.Method[InodeRequest, wire.Empty]{ID: 247, Name: "await-followers", Role: creds.Client, Confined: wire.ByInodes}
