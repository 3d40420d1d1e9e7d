package lease

import (
	"math"
	"time"

	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/limit"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

//go:generate go tool msgp -io=false -tests=false -unexported
//msgp:vartuple pollRequest pollReply revocation confirmation renewRequest renewReply move leaveRequest giveBackRequest renewals renewed revocationBatch outcomes attendance
//msgp:limit arrays:262144

var (
	pollMethod = wire.Method[pollRequest, pollReply]{ID: 300, Name: "lease-poll", Role: creds.ReadOnly, Confined: wire.NoFiles, Lingers: true}
	// confirmMethod takes a poll's confirmations, and returns at once.
	confirmMethod = wire.Method[pollRequest, wire.Empty]{ID: 301, Name: "lease-confirm", Role: creds.ReadOnly, Confined: wire.NoFiles, Inline: true}
	renewMethod   = wire.Method[renewRequest, renewReply]{ID: 302, Name: "lease-renew", Role: creds.ReadOnly, Confined: wire.NoFiles, Inline: true}
	leaveMethod   = wire.Method[leaveRequest, wire.Empty]{ID: 303, Name: "lease-leave", Role: creds.ReadOnly, Confined: wire.NoFiles}
	// giveBackMethod has some of the sender's own leases revoked.
	giveBackMethod = wire.Method[giveBackRequest, wire.Empty]{ID: 760, Name: "lease-give-back", Role: creds.ReadOnly, Confined: wire.NoFiles, Lingers: true}
	// restMethod says that a holder stops polling.
	restMethod = wire.Method[leaveRequest, wire.Empty]{ID: 234, Name: "lease-rest", Role: creds.ReadOnly, Confined: wire.NoFiles}
	// relayMethod takes one holder's heartbeats for many nodes, and renewManyMethod many holders' for one.
	relayMethod     = wire.Method[renewals, renewed]{ID: 304, Name: "lease-relay", Role: creds.ReadOnly, Confined: wire.NoFiles}
	renewManyMethod = wire.Method[renewals, renewed]{ID: 305, Name: "lease-renew-many", Role: creds.Node}
	// carryMethod has a forwarder revoke keys, and reachMethod asks only which of the holders it can reach.
	carryMethod = wire.Method[revocationBatch, outcomes]{ID: 306, Name: "lease-carry", Role: creds.Node}
	reachMethod = wire.Method[revocationBatch, outcomes]{ID: 307, Name: "lease-reach", Role: creds.Node}
	// attendanceMethod gives the registrar one node's list, and returns the sum of all.
	attendanceMethod = wire.Method[attendance, attendance]{ID: 308, Name: "lease-attendance", Role: creds.Node, Lane: wire.Background}
)

const (
	// pollWait is how long a grantor holds a poll for which it has nothing.
	pollWait = 15 * time.Second
	// repollWithin is how soon a poll is expected to follow the last, if one is to.
	repollWithin = time.Second
	// renewUnit is what one step of renewReply.For stands for.
	renewUnit = 16 * time.Millisecond
	// notHere, in renewReply.For, means that the node has no table for the shard.
	notHere = math.MaxUint8
)

// maxPollBatch bounds the revocations in one reply.
var maxPollBatch = limit.Declare("revocations in a reply", 256, 1)

// grantorID identifies one run of a grantor, and scopes its noticeIDs.
type grantorID uint64

// noticeID numbers what a grantor tells its holders, in rising order.
type noticeID uint64

type pollRequest struct {
	Holder    ident.Client
	Grantor   grantorID
	After     noticeID // the holder has received everything up to here
	Confirmed []confirmation
	// TakesRepeats says that the holder may be sent one revocation by two nodes.
	TakesRepeats bool
	// Behind is as in HolderOptions.
	Behind bool
	// Contact says that the node is one of the holder's contacts, so another poll will follow.
	Contact bool
}

type pollReply struct {
	Grantor     grantorID
	Through     noticeID
	Revocations []revocation
	Follow      []string // nodes that the holder should poll
}

type revocation struct {
	ID   noticeID
	Keys []fsop.Key
}

type confirmation struct {
	ID noticeID
}

// renewRequest is the heartbeat. It stands for its terms by a digest, since they seldom differ from the grantor's.
type renewRequest struct {
	Holder   ident.Client
	Shards   []ident.Shard
	Digest   uint64
	Contacts contactIDs
	// RoundTrip is as in HolderOptions.
	RoundTrip time.Duration
}

type renewReply struct {
	For   []byte      // for each shard, in renewUnits from when the request was sent, or notHere
	Terms []fsop.Term // for each shard, only if the digest differs
	Moved []move
	// Poll says that a revocation waits here, and that no contact is carrying it.
	Poll bool
}

type renewals struct {
	Requests []renewRequest
	Addrs    []string // to a relay: where each request goes
}

// renewed has a reply for each request. It is nil where the node did not answer in time.
type renewed struct {
	Replies []*renewReply
}

// revocationBatch is a part of a recall.
type revocationBatch struct {
	Holders []ident.Client
	Lists   [][]fsop.Key
	ListOf  []byte // for each holder, an index into Lists
	Owner   string // the address at which a holder that confirms too late must do so again
}

// attendance lists holders by what their contacts have last heard of them. Behind is as in HolderOptions.
type attendance struct {
	From grantorID
	// Digest is that of the sum which the sender has. A reply with the request's has no lists.
	Digest                uint64
	Present, Behind, Left []ident.Client
}

// contactID stands for a node's address, in every heartbeat. If two nodes share one, a revocation takes longer.
type contactID uint32

// contactIDs are a holder's contacts in order of preference. They are zero for one that polls every node.
type contactIDs [2]contactID

type outcomes struct {
	Of []byte // for each holder, one of the following
}

const (
	unreached = iota
	reachable
	confirmed
	referred // it is slow to confirm, and has been told to poll the owner
)

type move struct {
	Shard ident.Shard
	Addr  string
}

type leaveRequest struct {
	Holder ident.Client
}

type giveBackRequest struct {
	Holder   ident.Client
	Unwanted []fsop.Key `confine:"own"`
}

// digestWith extends a digest by one term. Terms are random, so a weak mix will do.
func digestWith(digest uint64, term fsop.Term) uint64 {
	digest = (digest ^ uint64(term)) * 0x9e3779b97f4a7c15
	return digest ^ digest>>32
}
