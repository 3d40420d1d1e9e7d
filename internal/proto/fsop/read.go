package fsop

import (
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/proto/chunk"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:vartuple LookupRequest LookupReply InodeRequest StatReply ListRequest ListReply ChunksRequest ChunksReply
//msgp:vartuple XattrsReply ReadRequest ReadReply FreshRequest FreshReply LocateRequest LocateReply KeepRequest KeepReply
//msgp:limit arrays:65536

// In every request here, Holder is the client that wants leases, or zero for none. An inode that has been purged, or
// a directory that has been removed and purged, gives ESTALE.

// LookupRequest asks what a name stands for.
type LookupRequest struct {
	Holder ident.Client
	Dir    ident.Ino
	Name   string
	// Impatient asks for EAGAIN in place of a wait for a transaction that is changing the name.
	Impatient bool
}

// LookupReply may grant the name, the directory's KindAccess and the inode's KindAttr.
type LookupReply struct {
	Entry Entry
	Inode *Inode // if the entry's inode is on the directory's shard
	Dir   Attr
	Grant Grant
}

// InodeRequest asks about one inode.
type InodeRequest struct {
	Holder ident.Client
	Ino    ident.Ino
	Data   bool // the holder is reading the file, which recalls another client's write lease
	// Walks says that a path only goes through the directory. The owner then need not wait for a transaction on its entries.
	// Unless it grants KindAttr, only the attributes of KindAccess are sure to be current.
	Walks bool
	// Ahead says that no program has asked for the file. The owner then gives EAGAIN in place of recalling a write lease,
	// whose holder would lose its writes if it were cut off just now.
	Ahead bool
	// ChangingAfter, unless it is zero, is the DataVersion after which the holder has sent a change that it has no answer to.
	// Only LeaseSize heeds it.
	ChangingAfter ident.Pos
}

// StatReply may grant KindAttr, KindAccess of a directory, and KindData if that was asked for.
type StatReply struct {
	Inode Inode
	Grant Grant
	// Overtaken says that a change of the holder's has been made since ChangingAfter, and left the file longer than it is now.
	Overtaken bool
}

// ListRequest asks for the entries with a cookie above After.
type ListRequest struct {
	Holder ident.Client
	Dir    ident.Ino
	After  Cookie
	Limit  uint32 // at most MaxDirPage
	Inodes bool   // also send the inodes that are on this shard, though the owner may leave any out
	// Settled asks for those of them that are unlikely to change, if the directory is small. The owner may send none.
	Settled bool
}

// ListReply may grant KindListing, the directory's KindAttr and KindAccess, and KindAttr of the inodes sent.
// Pages with the same Dir.DataVersion are parts of one listing.
type ListReply struct {
	Entries []DirEntry
	More    bool
	Dir     Attr
	Grant   Grant
}

// ChunksRequest asks for the chunks whose index divided by ChunksPerPage is Page.
type ChunksRequest struct {
	Holder ident.Client
	Ino    ident.Ino
	Page   uint64
	// Onward asks for the next ChunksPerPage chunks from the start of that page, however far they lie.
	Onward bool
	// Snapshot is set only in a call of PastChunks.
	Snapshot ident.Epoch
}

// ChunksReply may grant KindAttr.
type ChunksReply struct {
	Attr   Attr
	Chunks []ChunkRef
	Grant  Grant
}

// XattrsReply has all of an inode's extended attributes, and may grant KindAttr.
type XattrsReply struct {
	Attr   Attr
	Xattrs []Xattr
	Grant  Grant
}

// ReadRequest asks the owner itself for bytes of the current version. It is for files that are changing, whose chunk
// names would be outdated before a cache had fetched them.
type ReadRequest struct {
	Ino    ident.Ino
	Offset uint64
	Length uint32       // at most MaxIO
	Reader ident.Client // whose own write lease is not recalled
	// Snapshot is set only in a call of PastRead.
	Snapshot ident.Epoch
}

// ReadReply comes with the bytes as its payload, fewer only at the end of the file.
type ReadReply struct {
	Attr Attr
	Sum  uint32 // chunk.Sum of the payload
}

// FreshRequest asks the owner for bytes of a chunk that only its log has. The owner answers wire.Stale if the chunk has
// been flushed or replaced.
type FreshRequest struct {
	Name           chunk.Name
	Offset, Length uint32 // within the chunk's length, and at most MaxIO
	// Zone, unless it is empty, lets the owner name the log's replica there in place of sending the bytes.
	Zone ident.Zone
	// FromPacks lets a replica read from the bucket what the log does not have, which only a node may ask of it. An owner reads that from its caches.
	FromPacks bool
}

// LeastNearRead is the size from which crossing a zone costs more than the round trip that avoids it.
const LeastNearRead = 64 << 10

// FreshReply comes with the bytes as its payload, unless it has Near.
type FreshReply struct {
	Sum  uint32 // chunk.Sum of the payload
	Near string // the address at which to call ReadNear

	Buffer wire.Lent `msg:"-"`
}

// Lent implements wire.Lender.
func (r *FreshReply) Lent() wire.Lent { return r.Buffer }

// LocateRequest comes from a cache node in Zone.
type LocateRequest struct {
	Name      chunk.Name
	Zone      ident.Zone
	FromPacks bool // as in FreshRequest
	// Unawaited means that no program waits for the chunk, so its being cold tells nothing of what will be read next.
	Unawaited bool
}

// LocateReply says where a pack holds a chunk. If the chunk is not yet in a pack, Location is zero and the payload is
// the whole chunk as a chunk.Summed.
type LocateReply struct {
	Location chunk.Location
	// Near takes the place of that payload. It is the address at which ReadNear gives the chunk's Length bytes.
	Near   string
	Length uint32
}

const (
	// KeepOpenFor is how long an unlinked inode outlasts its unlinking and the last Keep that named it.
	KeepOpenFor = 2 * time.Minute
	// KeepSilentFor is the least time for which it stays, as space allows, while a client that may have it open is silent.
	KeepSilentFor = 24 * time.Hour
	// KeepLocksFor is how long after a client's last Keep or lock request for an inode a rival can break its locks.
	KeepLocksFor = 10 * time.Second
	// KeepMakingFor is how long after its maker has given a file up a chmod can make that immutable.
	KeepMakingFor = KeepLocksFor
)

// KeepRequest tells a shard which of its inodes a client still uses. It also keeps the client's locks there.
type KeepRequest struct {
	Client ident.Client
	Shard  ident.Shard
	Open   []ident.Ino `confine:"drop"`
	Locked []ident.Ino `confine:"own"`
	// Making has the Unclosed files that the client has made, and still has open.
	Making []ident.Ino `confine:"drop"`
	// Unsure says that it only may have made those, and GivenUp that it has closed them unfinished.
	Unsure, GivenUp bool
}

// KeepReply lists those of Locked on which the client has no lock.
type KeepReply struct {
	Unlocked []ident.Ino
}
