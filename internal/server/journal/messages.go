package journal

import (
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/config"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/server/volume"
)

//go:generate go tool msgp -io=false -tests=false -unexported
//msgp:vartuple Tail mark envelope progress offer renewal silences dueReport offerBatch leftOut answer answerBatch room sealRequest sealAnswer segmentList fetchRequest fetchAnswer
//msgp:replace consent with:uint8
//msgp:limit arrays:65536

// Tail is what an owner that has stopped for good tells its successor. It needs no lease promise: the replicas of the
// next segment promise a whole term when they take its start record, which outlasts whatever the old owner was given.
type Tail struct {
	Segment    config.SegmentID
	End        ident.Pos
	Needed     []config.Link // the segments that hold untrimmed records, the stopped one included
	Checkpoint config.Checkpoint
	Skips      []ident.Pos // as in mark
	Silences   silences
}

// mark is a segment's start record (number 1) or one of its checkpoints. Each repeats all that the start record says,
// so a replica keeps only the latest, and trimming cannot remove the start.
type mark struct {
	Number uint64
	// From is the position after which the segment's own records begin. Earlier is where the ones before are.
	From    ident.Pos
	Earlier []config.Link
	// At is the position through which a replica must hold the segment before it takes the mark.
	At         ident.Pos
	Checkpoint config.Checkpoint
	// MustSkip is as in Log. A takeover inherits it.
	MustSkip bool
	// Skips has the last positions after which the log has skipped, oldest first. Later segments inherit them.
	Skips []ident.Pos
	// Lost, unless it is zero, is a position that a client saw committed, and that the log has skipped.
	Lost ident.Pos
	// Consent says whether the segment's dormant successor may wake.
	Consent consent
}

// envelope opens every request.
type envelope struct {
	To    ident.Volume // an address may have passed to another node
	From  ident.Boot
	Epoch ident.Epoch // of the sender's configuration
	Addr  string      // of the sender
}

// progress is how much of a segment a replica has.
type progress struct {
	Pos  ident.Pos
	Mark uint64
}

// reachedBy reports whether a stream has that much.
func (p progress) reachedBy(has volume.State) bool {
	return has.Last >= p.Pos && markNumber(has.Note) >= p.Mark
}

// offer is what an owner says to one replica about one segment. In a heartbeat it has no records and no mark.
type offer struct {
	Segment config.SegmentID
	From    ident.Pos
	// Trim is from the last committed checkpoint.
	Trim      ident.Pos
	Committed ident.Pos
	// Lease asks for a promise. It is set from the start record on.
	Lease bool
	// Behind tells the replica to fetch the committed records from the others, as the owner no longer has them.
	Behind bool
	First  ident.Pos
	Count  uint32
	Mark   *mark
	// Enough, if set, is the most that is or can yet be committed without this replica.
	Enough *progress
	// Reports are to be given once their records, which are among these, are synced.
	Reports []dueReport
	// Visible is as in Overlap.
	Visible ident.Pos
	// Renewals are those that two zones may not have yet.
	Renewals []renewal
	// renewalsEnd stays with the owner. It counts the log's renewals up to the last of these.
	renewalsEnd uint64 `msg:"-"`
}

// renewal says how long ago a client renewed its locks.
type renewal struct {
	Client ident.Client
	Ago    time.Duration
}

// silences is a lastRenewals as it crosses the wire.
type silences struct {
	Others   time.Duration
	Renewals []renewal
}

type dueReport struct {
	To     ident.Client
	Report fsop.SyncReport
}

// offerBatch has the records of all its offers, in order, as its payload.
type offerBatch struct {
	Envelope envelope
	// Serial numbers an owner's batches. After is set if earlier records of one of the logs were still in flight.
	// Release 0.3.0 then waits for the batch with that serial.
	Serial, After uint64
	Offers        []offer
	Sizes         []uint32
	// Waiting, in a heartbeat, counts the owner's large changes that wait for room on the volume.
	Waiting int64
	// Ahead is set only by release 0.5.0, in a batch that lacks the payload of one record. Such a batch must be refused,
	// and its owner then sends it again in full.
	Ahead *leftOut
}

// leftOut names the payload that a batch lacks.
type leftOut struct {
	Number        uint64
	Record, Bytes int
}

type verdict uint8

const (
	// taken means that the replica has all that was offered.
	taken verdict = iota + 1
	// notTaken means that the replica is in good standing, but is full or lacks earlier records.
	notTaken
	// undeclared means that the replica has not seen the segment's epoch.
	undeclared
	// refused is final: the replica is sealed, has restarted, or has seen the segment closed or dropped.
	refused
)

type answer struct {
	Verdict verdict
	Synced  progress
}

type answerBatch struct {
	Epoch   ident.Epoch
	Room    room
	Answers []answer
	// DueIn, unless it is zero, is how soon the volume should be empty, because its machine is about to go.
	DueIn time.Duration
	// CommitTime is how long the small commits of the answering node take, or zero.
	CommitTime time.Duration
	// Queue is as Service.QueueAt, for the answering node.
	Queue time.Duration
}

// room says how full a volume is, and among how many it is shared.
type room struct {
	Used, Capacity, Reserve int64
	// Owners counts the nodes that may write to the volume, and Writers those that lately have, or wait to.
	Owners, Writers int64
	// Weight is the answered owner's share of the room for large changes, as a multiple of an equal one. Zero means one.
	Weight float64
	// Freed is as in volume.Space.
	Freed int64
	// Reopened says that the volume has just been full, so some owners may not have heard of its room yet.
	Reopened bool
}

type sealRequest struct {
	Envelope envelope
	Segment  config.SegmentID
}

type sealAnswer struct {
	// Restarted means that the replica has restarted, and has no receipt to show that its disk is not an old one.
	Restarted bool
	// PromiseNanos is how much longer the replica's last promise runs.
	PromiseNanos int64
	// Last is the last position synced, and Committed the last that the replica knows to be committed.
	Last, Committed ident.Pos
	Mark            *mark
	// Damaged lists, in order, the records that the replica has found it cannot read.
	Damaged []ident.Pos
	// Whole means that the replica has all that is or can yet be committed, and has promised for as long as any lease runs.
	Whole bool
	// MayHaveLost means that damage to the volume may have taken records, or a mark, that the replica had synced.
	MayHaveLost bool
	// Acknowledged is the position in the replica's receipt, or zero.
	Acknowledged ident.Pos
	// Visible is the highest that any offer had.
	Visible ident.Pos
	// Forgetful means that the replica has restarted. Otherwise Silences covers every renewal that it was offered.
	Forgetful bool
	Silences  silences
	// Unleased is how long ago its last promise ran out.
	Unleased time.Duration
}

type segmentList struct {
	Envelope envelope
	Segments []config.SegmentID
}

type fetchRequest struct {
	Envelope    envelope
	Segment     config.SegmentID
	First, Last ident.Pos
	// Bytes is the size at which the answer stops taking records.
	Bytes      int64
	HeaderOnly bool
	// Then has the positions to follow First, in place of all up to Last. Only pickMethod carries it.
	Then []ident.Pos
	// vital keeps a fetch that clients wait for from queueing behind copies.
	vital bool `msg:"-"`
}

// fetchAnswer has as its payload the records from the first one asked for that is above Floor.
type fetchAnswer struct {
	Floor ident.Pos
	Sizes []uint32
}
