package shard

import (
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/chunk"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/server/journal"
	"github.com/shoal-fs/shoal/internal/server/namespace"
)

//go:generate go tool msgp -io=false -tests=false -unexported
//msgp:vartuple prepareRequest prepareReply reservationRequest finishRequest outcomeRequest fallbackList storedRequest storedReply
//msgp:vartuple excerptsReply excerpt
//msgp:vartuple handoffRequest previewReply copyReply runRequest hotBlocksRequest workingSetPage transferReply recordAge namedFile prefetchRequest prefetchBudget coldRead
//msgp:limit arrays:16384

// excerptsReply says where the bytes of a range are. What no excerpt covers is zeros.
type excerptsReply struct {
	Excerpts []excerpt // in order of record
}

// excerpt is Length bytes that go From an offset in a record's payload To one in the range.
type excerpt struct {
	Segment          ident.Epoch
	Record           ident.Pos
	From, To, Length uint32
	// Without a Segment, the source is the base or the layer that has this name and place.
	Name     chunk.Name
	Location chunk.Location
}

type prepareRequest struct {
	Shard ident.Shard
	Tx    namespace.TxID
	Steps []namespace.Step
	// Rehearse asks for no intent, only for an answer once one could be logged without a wait.
	Rehearse bool
	Client   ident.Client // whose change it is
	Since    fsop.Time    // as in namespace.Request
}

// reservationRequest names a change by its age, and the name or the inode that it is waiting for.
type reservationRequest struct {
	Key   fsop.Key
	Since fsop.Time
}

type prepareReply struct {
	Vote    namespace.Vote
	Raced   bool // a no that a new plan may overcome
	GaveWay bool // and the cause is a long wait for room or for the bucket
	// Busy is the inode for which the race was lost, if it has a line to wait in. A node of 0.6.0 names none.
	Busy ident.Ino
}

type finishRequest struct {
	Shard    ident.Shard
	Tx       namespace.TxID
	Prepared ident.Pos // of the intent to commit, or zero to abort
	// Published is as in namespace.Verdict.
	Published ident.Pos
	Attempt   ident.Epoch // It is as in namespace.Verdict.
}

type outcomeRequest struct {
	Tx          namespace.TxID
	Participant ident.Shard
	// AtOnce asks not to wait for a transaction that is still running, unless its client may have its answer.
	AtOnce bool
}

// fallbackList has orphans that have had names on a shard, or in the reply those of them that must stay.
type fallbackList struct {
	Shard ident.Shard
	Files []ident.Ino
}

// storedRequest asks which of a shard's files are in the bucket, with all that they had at some versions.
type storedRequest struct {
	Shard ident.Shard
	Files []fsop.FileVersion
}

type storedReply struct{ Stored []bool }

// handoffRequest comes from the owner of the segment that has been declared directly after From.
type handoffRequest struct {
	Shard     ident.Shard
	From, To  ident.Epoch
	Addr      string
	Copy      copySerial     // of the state that it has already, or zero
	Paced     bool           // only 0.3.0 uses it
	Pollers   []ident.Client `msg:",limit=262144"` // in a yield: as in lease.Successor
	LeaseCopy uint64         // the same, for its Copy
	Census    uint64         // the same, for its Census
}

type previewReply struct {
	Manifest   []byte `msg:",limit=16777216"` // one of format 1 has all its levels
	Large      bool   // the state is worth copying ahead
	Holders    int    // only 0.3.0 uses it
	ManyLeases bool   // they are worth copying ahead
}

// copySerial numbers an owner's copies of its state from 1.
type copySerial uint64

// copyReply has as its payload the exported store.
type copyReply struct{ Serial copySerial }

type runRequest struct {
	Shard          ident.Shard
	Run            chunk.Object
	Offset, Length int64
}

// hotBlocksRequest is as tier.Tier.HotBlocks.
type hotBlocksRequest struct {
	Shard     ident.Shard
	MostBytes int64
}

// workingSetPage names a page as tier.ExportWorkingSet does. A reply has one as its payload, and names the next.
type workingSetPage struct {
	Shard ident.Shard
	First int
}

// transferReply has as its payload the exported store, of StoreBytes, and then the exported leases.
type transferReply struct {
	Tail       journal.Tail
	StoreBytes int
	// ServedFor is how long after the request the last pause began. AbandonedPause is the longest of any before it.
	ServedFor, AbandonedPause time.Duration
	// OnlyChanges means that in place of the store come its changes since the request's Copy.
	OnlyChanges bool
	// Ages has those of the records by which a flush falls due, in order.
	Ages []recordAge
	// Open has the files that silent clients had last named as open.
	Open []namedFile
}

// namedFile is one that a client named as open so long ago.
type namedFile struct {
	Client ident.Client
	Ino    ident.Ino
	Age    time.Duration
}

// recordAge says that every record up to Pos is at least so old.
type recordAge struct {
	Pos ident.Pos
	Age time.Duration
}

// prefetchRequest names entries of one folder whose inodes are on Shard.
type prefetchRequest struct {
	Shard          ident.Shard
	Files, Folders []ident.Ino
	Budget         prefetchBudget // for each folder. The files' bytes are wanted if it has any
}

// prefetchBudget bounds a prefetch of all that is in and below a folder.
type prefetchBudget struct {
	Inodes int   // folders, and files that are not on their folder's shard
	Bytes  int64 // of small files; zero for metadata alone
}

// coldRead tells a folder that a small file has been read from the bucket. Via is its entry that leads there.
type coldRead struct {
	Folder, Via ident.Ino
	Above       int // how many of the folder's ancestors are to be told too
}
