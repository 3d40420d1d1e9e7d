package shard

import (
	"context"

	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/level"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/proto/chunk"
	"github.com/shoal-fs/shoal/internal/proto/config"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/server/namespace"
)

// Unflushed bytes are in every zone already, in the log's replicas. So an owner sends a reader in another zone to the replica
// there, and tells that replica which records to copy from.

var excerptsMethod = wire.Method[fsop.FreshRequest, excerptsReply]{ID: 610, Name: "excerpts", Role: creds.Node}

// mostExcerpts bounds a reply. A range in more pieces is left to the owner.
const mostExcerpts = 4096

func (h *Host) serveNearReads() {
	handle(h, excerptsMethod, func(r *fsop.FreshRequest) ident.Shard { return r.Name.Ino.Shard() }, listExcerpts)
	fsop.ReadNear.Handle(h.Server, h.readNear)
}

// nearReplica returns the address at which a reader in a zone had better get so many bytes of a recipe, or "".
func nearReplica(o *owner, recipe *namespace.Recipe, length uint32, zone ident.Zone) string {
	spans := recipe.Spans
	if length < fsop.LeastNearRead || !recipe.OnlyInLog() || len(spans) == 0 || len(spans) > mostExcerpts || !level.NearReads.Open(o.host.config.Load().Level) {
		return ""
	}
	if newest := o.log.ReplicaIn(zone, spans[0].Record); newest == o.log.ReplicaIn(zone, spans[len(spans)-1].Record) {
		return newest
	}
	return ""
}

func listExcerpts(o *owner, ctx context.Context, req *fsop.FreshRequest) (*excerptsReply, error) {
	recipe, err := freshRecipe(ctx, o, req, chunk.Size)
	if err != nil {
		return nil, err
	}
	if len(recipe.Spans) > mostExcerpts {
		return nil, wire.Errorf(wire.Busy, "%v is in too many pieces for a replica to read", req.Name)
	}
	reply := &excerptsReply{Excerpts: make([]excerpt, len(recipe.Spans))}
	for i, span := range recipe.Spans {
		segment, err := o.log.SegmentOf(span.Record)
		if err != nil {
			return nil, err
		}
		reply.Excerpts[i] = excerpt{Segment: segment, Record: span.Record, From: span.SourceOffset, To: span.Offset - req.Offset, Length: span.Length}
	}
	return reply, nil
}

// readNear answers from this node's volume alone, and tries once. After any failure the reader goes back to the owner.
func (h *Host) readNear(ctx context.Context, from creds.Identity, req *fsop.FreshRequest, _ []byte) (*fsop.FreshReply, [][]byte, error) {
	if from.Role != creds.Node && req.Length > fsop.MaxIO {
		return nil, nil, wire.Errorf(wire.Invalid, "a read of %d bytes is over the limit of %d", req.Length, fsop.MaxIO)
	}
	shard := req.Name.Ino.Shard()
	listed, _, err := excerptsMethod.Call(ctx, h.Peers, h.Router.Addr(shard), req)
	if err != nil {
		return nil, nil, wire.Errorf(wire.Busy, "the owner has not said where %v is: %v", req.Name, err)
	}
	reply := &fsop.FreshReply{}
	var data, payload []byte
	data, reply.Buffer = wire.Lend(int(req.Length))
	clear(data)
	for i, e := range listed.Excerpts {
		if i == 0 || e.Record != listed.Excerpts[i-1].Record {
			if payload, err = h.Journal.OwnPayload(config.SegmentID{Shard: shard, Epoch: e.Segment}, e.Record); err != nil {
				return nil, nil, wire.Errorf(wire.Busy, "this replica cannot give %v: %v", req.Name, err)
			}
		}
		if int(e.From+e.Length) > len(payload) {
			return nil, nil, errShortSource(req.Name)
		}
		copy(data[e.To:], payload[e.From:][:e.Length])
	}
	reply.Sum = chunk.Sum(data)
	return reply, [][]byte{data}, nil
}
