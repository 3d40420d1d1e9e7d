package namespace

import (
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/level"
	"github.com/shoal-fs/shoal/internal/proto/chunk"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/proto/project"
	"github.com/shoal-fs/shoal/internal/proto/treejob"
)

//go:generate go tool msgp -io=false -tests=false -unexported
//msgp:vartuple record write inode chunkRange chunkState Layer Extent patch xattrs locks Answer packUse Summary kept listened listenedUntil
//msgp:vartuple stake writer account bank allowance
//msgp:vartuple Mark piece sharedLayer
//msgp:limit arrays:1048576
//msgp:replace level.Level with:uint8

// formatVersion is the highest that this release reads. It covers log records, and the keys and values in them and in runs.
// A record is written in the format of its shard's level.
const formatVersion = uint8(level.Current)

// record is the header of one log record. Its payload, if any, is the bytes of a write.
type record struct {
	Format uint8
	Writes []write
}

// write is an after-image. An empty Value deletes the key.
type write struct {
	Key   string
	Value []byte
}

type inode struct {
	fsop.Attr
	Target string
	Grant  ident.Pos // of the open write lease, whose holder is the Writer, or zero
	// Undone is the Mtime with which a salvage left the file, if it undid writes. fsck names the file until that changes.
	Undone fsop.Time
	// Queued is the place among the orphans of a file that has never had a name and can still get one, or zero.
	Queued ident.Pos
	// Folder is where a file has a name, or zero. It is only a hint at its name and its neighbours.
	Folder ident.Ino
	// Named is the last record that added, moved or removed one of its names. It is zero before the first, and before format 3.
	Named ident.Pos
	// Purging is set once a purge has taken some of its bytes.
	Purging bool
	// Leftovers are chunks that a truncation or a punch has taken away, and that are yet to be dropped.
	Leftovers chunkRange
	// Unmapped is that of the open write lease.
	Unmapped bool
	// UndoneFrom is the oldest write that the salvage at UndoneAt has undone.
	UndoneFrom ident.Pos
	// FormerShards are the other shards on which a file has lost names, oldest first. Its purge waits for each.
	FormerShards []ident.Shard
	// Short is set from when a write to the file is known to be lost until its bytes are next changed.
	Short bool
	// Unsaved is that of the open write lease, and Written is the number of its last write.
	Unsaved bool
	Written uint64
	// Grown is by how many bytes it has grown while it has had no name. Only those are charged.
	Grown uint64
	// Original is as in fsop.SetAttr, or zero.
	Original uint64
	// Condemned is the last removal that has begun to empty the folder, unless that has been renamed since.
	Condemned treejob.Ref
	// Outside counts the names of a file with fsop.WhenReadOnly that are known to be in folders without that.
	Outside uint32
	// Uncharged is unused, and keeps the place of a count that 0.5.0 stores.
	Uncharged uint64
	// Maker is the client that has made a file which was born fsop.Unclosed, or zero.
	Maker ident.Client
	// Listed has the folders of the names that Outside counts, or with ListsInside those of all the others.
	Listed      []ident.Ino
	ListsInside bool
	// Pleads is set if the holder of the lease with Unsaved can fsop.Plead.
	Pleads bool
	// Broken is the Grant of the first such lease that was closed without its holder, until the file's bytes are next changed.
	Broken ident.Pos
	// HeldAt is when a repair last asked that its names stay as they are, or zero.
	HeldAt fsop.Time
	// Stakes has the projects in which a file has, or has had, only some of its names.
	Stakes []stake
	// OtherFolders is Folder for each of a file's other names, up to a bound.
	OtherFolders []ident.Ino
	// ClonedShort is the DataVersion with which a clone has taken Short over. That does not keep it from getting its first name.
	ClonedShort ident.Pos
	// Closer is the client that has last changed a file's bytes, from when it has promised to tell of its close until it does.
	Closer ident.Client
	// OwnMark is set if it is known not to have its fsop.WhenReadOnly from a folder. A repair leaves that alone.
	OwnMark bool
	// Writers are the earlier Closers that have not finished the file, oldest first. It is empty below level.EarlierWriters.
	Writers []writer

	// unraised is the DataVersion in the row from which a View has read the inode, or zero. It is not stored.
	unraised ident.Pos `msg:"-"`
}

// writer is a client and its last change to a file's bytes.
type writer struct {
	Client ident.Client
	Wrote  ident.Pos
	// Overtaken is when a new writer has last begun since, or forGood. It is zero if none has, and below level.JudgedWriters.
	Overtaken fsop.Time
}

// stake has a file's names in one project, as far as the adoption has come. It stays once it is empty.
type stake struct {
	Project ident.Project
	Names   []project.NameID
	// Count stands in for Names if those are too many.
	Count uint32
}

// chunkRange has the chunks with First <= index < End.
type chunkRange struct{ First, End uint64 }

// chunkState describes a chunk as a base in a pack, overlaid with layers in packs, then with patches, and cut to Length.
// Every change adds a patch, so the newest is at Version. BaseVersion <= Version. Born <= Version too, except in a clone
// that has not changed, which has its source's Version.
type chunkState struct {
	Born        ident.Pos
	Version     ident.Pos
	Length      uint32
	Base        chunk.Location
	BaseVersion ident.Pos
	Layers      uint16
	Layered     ident.Pos // the version of the last layer that was added
	Scarred     bool      // some of it could not be read when it was last packed, so each flush tries to write it whole
	// Origin, unless zero, is the inode under which the base is a piece. Base then has only its Length.
	Origin ident.Ino
	// Shared are those of the layers that are pieces, oldest first. The chunk's own are all newer than SharedThrough.
	Shared        []sharedLayer
	SharedThrough ident.Pos
}

// Layer has what changed in a chunk up to a version, since the layer or the base below.
type Layer struct {
	Version  ident.Pos
	Location chunk.Location // of the extents' bytes, one after the other
	Length   uint32         // of the chunk. Nothing below shows beyond it
	Extents  []Extent       // in order
	origin   ident.Ino      `msg:"-"` // is as in sharedLayer, or zero
}

// sharedLayer names a layer that is a piece, given its chunk's index.
type sharedLayer struct {
	Origin  ident.Ino
	Version ident.Pos
}

// piece is a base or a layer that chunks share. Users counts them, live and past, and is at least one.
type piece struct {
	Location chunk.Location
	Users    int64
}

// Mark is a shard's part of a snapshot.
type Mark struct {
	Number ident.Epoch
	Pos    ident.Pos
	// Name and At let a salvage list the snapshot again if the configuration is lost.
	Name string
	At   fsop.Time
	// Late has the rows of the transactions that are in the snapshot, and that this shard finished after the mark.
	Late []write
	// Dropped is set while the past rows that only this mark saw are removed. Torn is set if Late could not be made.
	Dropped, Torn bool
	// Tagging is set if the queue of adoption, of which a snapshot keeps nothing else, was not empty.
	Tagging bool
	// For is set in a private mark, whose At becomes zero once the clone is made.
	For fsop.FileVersion
}

// Extent is a range of a chunk that a layer has.
type Extent struct {
	Offset, Length uint32
	Zero           bool // it has become zeros, and takes no room
	Lost           bool // every copy of its record failed its checksum, so it reads as an error, and takes no room
}

// stamp returns the position from which the row has had these bytes.
func (c *chunkState) stamp() ident.Pos { return max(c.Born, c.Version) }

// needs reports whether the chunk's bytes may depend on the patch at pos.
func (c *chunkState) needs(pos ident.Pos) bool {
	return pos >= c.Born && pos > max(c.BaseVersion, c.Layered)
}

// patch is what one record did to one chunk.
type patch struct {
	Ino            ident.Ino
	Previous       ident.Pos // the chunk's version before, or zero
	Offset, Length uint32    // in the chunk
	PayloadOffset  uint32
	Zero           bool // the range became zeros, and there is no payload
	// Within is how far the file reached into the chunk before a write, plus one. It is zero before format 3.
	Within uint32
}

func (p *patch) payloadBytes() int64 {
	if p.Zero {
		return 0
	}
	return int64(p.Length)
}

type xattrs struct{ All []fsop.Xattr }

type locks struct{ All []fsop.Lock }

// Answer is the reply that a shard keeps for a client's slot.
type Answer struct {
	Seq    uint64
	Errno  uint16
	Result fsop.Result
}

// packUse counts the data in a pack, and how much of it is still some chunk's base. 0 < Live <= Stored.
type packUse struct {
	Stored, Live int64
	Written      fsop.Time // zero in format 1
}

// kept says why an orphan stays.
type kept struct {
	At ident.Pos    // when it was last said to be open, or found to have a silent user
	By ident.Client // who last said so
	// Silent has some of the silent clients that may have it open. While there are any, Bytes counts in the Summary.
	Silent []ident.Client
	Bytes  int64
	Rounds int // how often in a row it was due to be purged, and stayed for them
}

// listened is the clock by which orphans age. It is in the log, so it goes on from owner to owner.
type listened struct{ Marks []listenedUntil } // in order; only the first is as old as fsop.KeepOpenFor

// listenedUntil says that clients could reach the shard for at least so long between the mark before and this one.
type listenedUntil struct {
	Pos ident.Pos
	For time.Duration
}

// account is a shard's part in a project.
type account struct {
	// Used is the sum of its inodes' charges, and Reserved what its intents may add to that.
	Used, Reserved project.Usage
	// Metered means that those may together grow only up to Allowed.
	Metered bool
	Allowed project.Usage
	Serial  uint64 // of the last grant that was taken up or voided
	// Queued and Visited are as in project.Account.
	Queued, Visited uint64
	// Shared is as there too.
	Shared int64
	// Least is at most what Used has been at every moment since the last recall. So an earlier release may drop it.
	Least project.Usage
	// AdoptedAt is where the adoption ended, on the top folder's shard. It is zero if an earlier release has left it out.
	AdoptedAt ident.Pos
}

// bank is a project's quota.
type bank struct {
	Limit project.Usage
	// Granted is the sum of the ceilings.
	Granted project.Usage
	// SalvagedAt is the Summary's at the last recall.
	SalvagedAt ident.Pos
}

// allowance is what a bank knows of one shard.
type allowance struct {
	Ceiling  project.Usage
	Recalled project.Usage // what the shard held at the last recall
	Serial   uint64        // of the last grant
}

// Summary counts what a shard holds, so that an idle shard need scan nothing.
type Summary struct {
	Patches      int64
	DirtyBytes   int64 // payload of those patches
	Orphans      int64
	LockedInodes int64
	PackedBytes  int64
	LiveBytes    int64     // of PackedBytes
	Forgotten    ident.Pos // the newest answer that has been dropped
	Unused       uint64    // format 1 counted moves here
	SilentBytes  int64     // of the orphans that stay for silent clients
	// LastChange is the last record that changed an inode, or promised to. It is zero in a state of format 1.
	LastChange ident.Pos
	// Salvaged is the epoch of the last salvage. No object from before it is ever taken for a stray.
	Salvaged ident.Epoch
	// SalvagedAt is the last position of that salvage, which is above that of every record that it lost.
	SalvagedAt ident.Pos
	// Level is the one that the shard has entered.
	Level level.Level
	// Publications counts the publication notes.
	Publications int64
	// Used is the sum of the charges of the inodes below CountedBelow.
	Used         project.Usage
	CountedBelow ident.Ino
	// Tagging is the length of the queue of adoption.
	Tagging int64
	// HasAccounts is set once the shard has had a part in any project.
	HasAccounts bool
	// Attempt is the number of the last mark that the shard has logged.
	Attempt ident.Epoch
	// Marked is the position of the newest mark that is not dropped, or zero.
	Marked ident.Pos
	// LastMark is above the stamp of every past row. It is zero if the shard has no mark at all.
	LastMark ident.Pos
	// HasPieces is set for good by the first piece.
	HasPieces bool
	// Events counts those that wait for the audit log. None is before EventsFrom.
	Events     int64
	EventsFrom ident.Pos
	// PrivateMarks counts those that have yet to be removed.
	PrivateMarks int64
	// Claims counts those of projects on the files of others.
	Claims int64
	// Jobs counts the clones and removals that are running, or have lately ended.
	Jobs int64
	// MetersAll is set for good by a salvage or a restore, after which the shard may have missed a quota. All its accounts are then Metered.
	MetersAll bool
	// CoveredFirst and CoveredLast bound the files whose chunks have lost past versions, and have yet to be written afresh.
	CoveredFirst, CoveredLast ident.Ino
	// Doubted is the last record that may have left a file without a right stake, and Listed one before which all have been put right.
	Doubted, Listed ident.Pos
}
