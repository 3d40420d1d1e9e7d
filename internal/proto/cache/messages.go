package cache

import (
	"time"

	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/proto/chunk"
)

//go:generate go tool msgp -io=false -tests=false -unexported
//msgp:vartuple readRequest readReply fillRequest peekRequest peekReply offerReply pushRequest historyReply pastMembers mayReadRequest
//msgp:ignore fillReply
//msgp:limit arrays:65536

// Chunks travel as payloads, laid out as chunk.Summed.
var (
	// readMethod returns blocks of a chunk, which the node fetches if it must.
	readMethod = wire.Method[readRequest, readReply]{ID: 400, Name: "cache-read", Role: creds.ReadOnly, Confined: wire.ByInodes, Lane: wire.Bulk, Reads: true, Inline: true}
	// loadMethod returns once the node has a chunk that is about to be read.
	loadMethod = wire.Method[chunk.Name, wire.Empty]{ID: 419, Name: "cache-load", Role: creds.ReadOnly, Confined: wire.ByInodes, Lane: wire.Bulk}
	// pingMethod tells a node that is slow to fetch from one that is gone.
	pingMethod = wire.Method[wire.Empty, wire.Empty]{ID: 401, Name: "cache-ping", Role: creds.ReadOnly, Confined: wire.NoFiles}
	// recheckMethod says that a reply failed its checksum. The node drops its copy if that fails too.
	recheckMethod = wire.Method[chunk.Name, wire.Empty]{ID: 402, Name: "cache-recheck", Role: creds.ReadOnly, Confined: wire.ByInodes}
	// fillMethod returns a whole chunk, which the node fetches if it must.
	fillMethod = wire.Method[fillRequest, fillReply]{ID: 403, Name: "cache-fill", Role: creds.Node, Lane: wire.Background, Reads: true}
	// peekMethod returns a few blocks of a chunk if the node has it.
	peekMethod = wire.Method[peekRequest, peekReply]{ID: 404, Name: "cache-peek", Role: creds.Node, Lane: wire.Bulk, Reads: true}
	// takeMethod is peekMethod for many blocks.
	takeMethod = wire.Method[peekRequest, peekReply]{ID: 408, Name: "cache-take", Role: creds.Node, Lane: wire.Background, Reads: true}
	// offerMethod asks which chunks are worth pushing.
	offerMethod = wire.Method[pushRequest, offerReply]{ID: 405, Name: "cache-offer", Role: creds.Node, Lane: wire.Background}
	// pushMethod gives the node chunks to hold.
	pushMethod = wire.Method[pushRequest, wire.Empty]{ID: 406, Name: "cache-push", Role: creds.Node, Lane: wire.Background}
	// historyMethod tells a node that has just started who held chunks before.
	historyMethod = wire.Method[wire.Empty, historyReply]{ID: 407, Name: "cache-history", Role: creds.Node, Lane: wire.Bulk}
	// mayReadMethod fails if the store refuses the node's keys for an object.
	mayReadMethod = wire.Method[mayReadRequest, wire.Empty]{ID: 430, Name: "cache-may-read", Role: creds.Node}
)

type mayReadRequest struct{ Key string }

type readRequest struct {
	Name         chunk.Name
	First, Count uint16 // blocks
	Spread       uint8  // the reader chose among this many nodes of its zone. Zero: it went by rank alone
	MayRedirect  bool
	// Skip and Length are the bytes of those blocks that the reader needs. A Length of zero asks for them all.
	Skip, Length uint32
	// Keep asks for an answer only once the whole chunk is cached, and sure to reach the node's disk.
	Keep bool
	// Near means that the reader keeps to this node's zone, so the node sees only that zone's demand.
	Near     bool
	Referral referral
}

// referral is how far a read has come in asking the lenders of other zones.
type referral uint8

const (
	// unreferred has the node borrow from them by itself.
	unreferred referral = iota
	// referable lets the node answer with their names.
	referable
	// referred is a read at such a lender, which answers only from what it has.
	referred
	// returned has been to all of them in vain.
	returned
)

type readReply struct {
	Spread   uint8 // how many nodes in each zone the chunk now deserves
	Redirect bool  // there is no payload: ask one of those
	// Cut means that the payload is only the bytes needed, and that Sum is their checksum.
	Cut bool
	Sum uint32
	// Missed means that there is no payload. A referable read should then ask the Lenders.
	Missed  bool
	Lenders []ident.NodeName

	buffer wire.Lent `msg:"-"`
}

// Lent implements wire.Lender.
func (r *readReply) Lent() wire.Lent { return r.buffer }

type fillRequest struct {
	Name     chunk.Name
	Location chunk.Location // from the chunk's owner, which then must not be asked. Otherwise zero
	Spread   bool           // the chunk is popular, and many nodes may be fetching it
	ForFlush bool
}

type fillReply struct {
	wire.Empty
	forFlush bool
}

// IsChore implements wire.Chore.
func (r *fillReply) IsChore() bool { return r.forFlush }

type peekRequest struct {
	Name         chunk.Name
	First, Count uint16 // blocks
	Unhurried    bool   // no reader waits for it
	ForFlush     bool
	// OnlyAsks needs no blocks, though 0.5.0 sends them.
	OnlyAsks bool
}

type peekReply struct {
	Found bool
	Whole bool // the blocks are all of the chunk

	buffer   wire.Lent `msg:"-"`
	forFlush bool      `msg:"-"`
}

// IsChore implements wire.Chore.
func (r *peekReply) IsChore() bool { return r.forFlush }

// Lent implements wire.Lender.
func (r *peekReply) Lent() wire.Lent { return r.buffer }

type offerReply struct {
	Wanted []bool
}

type pushRequest struct {
	Names []chunk.Name
	Sizes []uint32 // of each one's part of the payload
	// Written says of each whether it has just been written.
	Written []bool
	// Proven says of each whether readers have come back to it. A node of 0.5.0 leaves it out.
	Proven []bool
}

type historyReply struct {
	Past []pastMembers
}

// pastMembers is a set of nodes over which chunks were placed for a time.
type pastMembers struct {
	Names            []ident.NodeName // sorted
	Lasted, EndedAgo time.Duration
}
