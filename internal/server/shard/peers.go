package shard

import (
	"context"

	"github.com/shoal-fs/shoal/internal/base/bucket"
	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/proto/route"
	"github.com/shoal-fs/shoal/internal/server/namespace"
)

// The calls between owners.
var (
	tellMethod       = wire.Method[namespace.Question, namespace.Fact]{ID: 600, Name: "tell", Role: creds.Node}
	prepareMethod    = wire.Method[prepareRequest, prepareReply]{ID: 601, Name: "prepare", Role: creds.Node}
	finishMethod     = wire.Method[finishRequest, wire.Empty]{ID: 602, Name: "finish", Role: creds.Node}
	outcomeMethod    = wire.Method[outcomeRequest, namespace.Verdict]{ID: 603, Name: "outcome", Role: creds.Node}
	previewMethod    = wire.Method[handoffRequest, previewReply]{ID: 604, Name: "preview-handoff", Role: creds.Node}
	runMethod        = wire.Method[runRequest, wire.Empty]{ID: 605, Name: "read-run", Role: creds.Node, Lane: wire.Background}
	copyMethod       = wire.Method[handoffRequest, copyReply]{ID: 620, Name: "copy-state", Role: creds.Node, Lane: wire.Background}
	copyLeasesMethod = wire.Method[handoffRequest, wire.Empty]{ID: 629, Name: "copy-leases", Role: creds.Node, Lane: wire.Background}
	transferMethod   = wire.Method[handoffRequest, transferReply]{ID: 606, Name: "yield", Role: creds.Node, Lane: wire.Bulk}

	awaitInodeMethod = wire.Method[reservationRequest, wire.Empty]{ID: 638, Name: "await-inode", Role: creds.Node}
	unreserveMethod  = wire.Method[reservationRequest, wire.Empty]{ID: 639, Name: "unreserve", Role: creds.Node}
)

func (h *Host) servePeers() {
	handle(h, tellMethod, func(q *namespace.Question) ident.Shard { return q.Ino.Shard() }, (*owner).handleQuery)
	handle(h, prepareMethod, func(r *prepareRequest) ident.Shard { return r.Shard }, (*owner).prepare)
	handle(h, finishMethod, func(r *finishRequest) ident.Shard { return r.Shard }, (*owner).finish)
	handle(h, outcomeMethod, func(r *outcomeRequest) ident.Shard { return r.Tx.Coordinator }, (*owner).outcome)
	reservedOn := func(r *reservationRequest) ident.Shard { return r.Key.Ino.Shard() }
	handle(h, unreserveMethod, reservedOn, (*owner).unreserve)
	handle(h, awaitInodeMethod, reservedOn, func(o *owner, ctx context.Context, r *reservationRequest) (*wire.Empty, error) {
		return &wire.Empty{}, inodeTurns{o}.await(ctx, r)
	})
	handle(h, storeNamesMethod, func(q *namespace.Question) ident.Shard { return q.Ino.Shard() }, (*owner).storeNames)
	h.servePrefetches()
	h.serveNearReads()
	h.serveAudits()
	h.serveMarks()
	h.serveDiffs()
	h.serveRepairs()
	h.serveProjects()
	h.serveTreeJobs()
	h.servePublications()
	h.serveLending()
	previewMethod.Handle(h.Server, h.preview)
	copyMethod.Handle(h.Server, h.sendCopy)
	copyLeasesMethod.Handle(h.Server, h.sendLeases)
	transferMethod.Handle(h.Server, h.handleTransfer)
	runMethod.Handle(h.Server, func(ctx context.Context, _ creds.Identity, r *runRequest, _ []byte) (*wire.Empty, [][]byte, error) {
		data, err := h.Tier.ReadRun(ctx, r.Shard, r.Run, bucket.Range{Offset: r.Offset, Length: r.Length})
		return &wire.Empty{}, [][]byte{data}, err
	})
}

// ask calls a method on the owner of a shard, wherever that is, until it answers or ctx ends. A peer that refuses this node
// says nothing of the client's request, which another owner may be allowed to make.
func ask[Req, Resp any](ctx context.Context, h *Host, method wire.Method[Req, Resp], shard ident.Shard, req *Req) (*Resp, error) {
	reply, err := route.Call(ctx, h.Router, h.Peers, method, shard, req)
	if wire.Is(err, wire.Denied) {
		return nil, wire.Errorf(wire.Unreachable, "%v", err)
	}
	return reply, err
}
