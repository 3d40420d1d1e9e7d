package fsop

import (
	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/proto/chunk"
)

// The calls that an owner answers. Each goes to the shard of the first inode that it names.
var (
	Lookup   = wire.Method[LookupRequest, LookupReply]{ID: 200, Name: "lookup", Role: creds.ReadOnly, Confined: wire.ByInodes, Inline: true}
	Stat     = wire.Method[InodeRequest, StatReply]{ID: 201, Name: "stat", Role: creds.ReadOnly, Confined: wire.ByInodes, Inline: true}
	List     = wire.Method[ListRequest, ListReply]{ID: 202, Name: "list", Role: creds.ReadOnly, Confined: wire.ByInodes, Lane: wire.Bulk}
	Chunks   = wire.Method[ChunksRequest, ChunksReply]{ID: 203, Name: "chunks", Role: creds.ReadOnly, Confined: wire.ByInodes, Inline: true}
	Xattrs   = wire.Method[InodeRequest, XattrsReply]{ID: 204, Name: "xattrs", Role: creds.ReadOnly, Confined: wire.ByInodes, Lane: wire.Bulk}
	Read     = wire.Method[ReadRequest, ReadReply]{ID: 205, Name: "read", Role: creds.ReadOnly, Confined: wire.ByInodes, Lane: wire.Bulk, Reads: true}
	Keep     = wire.Method[KeepRequest, KeepReply]{ID: 206, Name: "keep", Role: creds.ReadOnly, Confined: wire.ByInodes}
	TestLock = wire.Method[TestLockRequest, TestLockReply]{ID: 207, Name: "test-lock", Role: creds.ReadOnly, Confined: wire.ByInodes}
	OwnLocks = wire.Method[InodeRequest, OwnLocksReply]{ID: 233, Name: "own-locks", Role: creds.ReadOnly, Confined: wire.ByInodes}

	// WatchLocks is a long poll of a client whose locks linger.
	WatchLocks = wire.Method[WatchLocksRequest, CloseCheck]{ID: 235, Name: "watch-locks", Role: creds.ReadOnly, Confined: wire.ByInodes, Lingers: true}

	// Locate is how a cache finds a chunk. It fails with wire.Stale if the chunk has another version now.
	Locate = wire.Method[chunk.Name, LocateReply]{ID: 208, Name: "locate", Role: creds.ReadOnly, Confined: wire.ByInodes, Lane: wire.Bulk, Reads: true}
	// ReadFresh spares a file's first readers the way through a cache node.
	ReadFresh = wire.Method[FreshRequest, FreshReply]{ID: 211, Name: "read-fresh", Role: creds.ReadOnly, Confined: wire.ByInodes, Lane: wire.Bulk, Reads: true}
	// LocateNear is Locate, but the owner may name a replica in place of sending bytes.
	LocateNear = wire.Method[LocateRequest, LocateReply]{ID: 212, Name: "locate-near", Role: creds.Node, Lane: wire.Bulk, Reads: true}
	// ReadNear is ReadFresh at a replica that the owner has named. A node may ask it for a whole chunk.
	ReadNear = wire.Method[FreshRequest, FreshReply]{ID: 213, Name: "read-near", Role: creds.ReadOnly, Confined: wire.ByInodes, Lane: wire.Bulk, Reads: true}

	// Apply makes any change but a Write. The owner lets a read-only client set only shared locks.
	Apply = wire.Method[Change, Reply]{ID: 209, Name: "change", Role: creds.ReadOnly, Confined: wire.ByInodes, Inline: true}
	// ApplyWrite makes a Write. It waits while the journal is too full.
	ApplyWrite = wire.Method[Change, Reply]{ID: 210, Name: "write", Role: creds.Client, Confined: wire.ByInodes, Lane: wire.Bulk, Inline: true, Queues: true}
	// ApplyWriteAtEnd is ApplyWrite for a Write with OnlyAtEnd. An owner that would ignore that field refuses this method.
	ApplyWriteAtEnd = wire.Method[Change, Reply]{ID: 390, Name: "write-at-end", Role: creds.Client, Confined: wire.ByInodes, Lane: wire.Bulk, Inline: true, Queues: true}
)

// Subject returns the inode whose shard takes the change, or zero unless exactly one operation is set.
func (c *Change) Subject() (subject ident.Ino) {
	operations := 0
	if c.Write != nil {
		subject, operations = c.Write.Ino, operations+1
	}
	if c.Create != nil {
		subject, operations = c.Create.subject(), operations+1
	}
	if c.Link != nil {
		subject, operations = c.Link.Dir, operations+1
	}
	if c.Remove != nil {
		subject, operations = c.Remove.Dir, operations+1
	}
	if c.Rename != nil {
		subject, operations = c.Rename.Dir, operations+1
	}
	if c.SetAttr != nil {
		subject, operations = c.SetAttr.Ino, operations+1
	}
	if c.Allocate != nil {
		subject, operations = c.Allocate.Ino, operations+1
	}
	if c.SetXattr != nil {
		subject, operations = c.SetXattr.Ino, operations+1
	}
	if c.SetLock != nil {
		subject, operations = c.SetLock.Ino, operations+1
	}
	if c.LeaseWrites != nil {
		subject, operations = c.LeaseWrites.Ino, operations+1
	}
	if c.Clone != nil {
		subject, operations = c.Clone.From, operations+1
	}
	if c.Fix != nil {
		subject, operations = c.Fix.Ino, operations+1
	}
	if operations != 1 {
		return 0
	}
	return subject
}
