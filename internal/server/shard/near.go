package shard

import (
	"context"
	"slices"

	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/proto/chunk"
	"github.com/shoal-fs/shoal/internal/proto/config"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/server/journal"
	"github.com/shoal-fs/shoal/internal/server/namespace"
)

// Unflushed bytes are in every zone already, in the log's replicas. So an owner sends a reader in another zone to the replica
// there, and tells that replica which records to copy from. If nobody waits, the replica also reads a chunk's other parts from the bucket.

var excerptsMethod = wire.Method[fsop.FreshRequest, excerptsReply]{ID: 610, Name: "excerpts", Role: creds.Node}

// mostExcerpts bounds a reply. A range in more pieces is left to the owner.
const mostExcerpts = 4096

func (h *Host) serveNearReads() {
	handle(h, excerptsMethod, func(r *fsop.FreshRequest) ident.Shard { return r.Name.Ino.Shard() }, listExcerpts)
	fsop.ReadNear.Handle(h.Server, h.readNear)
}

// nearReplica returns the address at which a reader in a zone had better get so many bytes of a recipe, or "".
func nearReplica(o *owner, recipe *namespace.Recipe, length uint32, zone ident.Zone) string {
	if length < fsop.LeastNearRead || len(recipe.Spans) > mostExcerpts {
		return ""
	}
	oldest, newest := o.log.Committed()+1, ident.Pos(0) // If it needs no record, the present segment's replica will do.
	for _, span := range recipe.Spans {
		if _, packed := recipe.Packed(span.Record); !packed {
			oldest, newest = min(oldest, span.Record), max(newest, span.Record)
		}
	}
	if addr := o.log.ReplicaIn(zone, oldest); addr == o.log.ReplicaIn(zone, max(oldest, newest)) {
		return addr
	}
	return ""
}

func listExcerpts(o *owner, ctx context.Context, req *fsop.FreshRequest) (*excerptsReply, error) {
	recipe, err := freshRecipe(ctx, o, req, chunk.Size, req.FromPacks)
	if err != nil {
		return nil, err
	}
	return excerptsOf(o, recipe, req)
}

func excerptsOf(o *owner, recipe *namespace.Recipe, req *fsop.FreshRequest) (_ *excerptsReply, err error) {
	if len(recipe.Spans) > mostExcerpts {
		return nil, wire.Errorf(wire.Busy, "%v is in too many pieces for a replica to read", req.Name)
	}
	reply := &excerptsReply{Excerpts: make([]excerpt, len(recipe.Spans))}
	for i, span := range recipe.Spans {
		e := excerpt{Record: span.Record, From: span.SourceOffset, To: span.Offset - req.Offset, Length: span.Length}
		if p, packed := recipe.Packed(span.Record); span.Lost {
			return nil, errLostSpan(recipe.Name)
		} else if packed {
			e.Name, e.Location = p.Name, p.Location
		} else if e.Segment, err = o.log.SegmentOf(span.Record); err != nil {
			return nil, err
		}
		reply.Excerpts[i] = e
	}
	return reply, nil
}

// readNear answers without any other node's bytes, and tries once. After any failure the reader goes back to the owner.
func (h *Host) readNear(ctx context.Context, from creds.Identity, req *fsop.FreshRequest, _ []byte) (*fsop.FreshReply, [][]byte, error) {
	if from.Role != creds.Node && (req.Length > fsop.MaxIO || req.FromPacks) {
		return nil, nil, wire.Errorf(wire.Invalid, "only a node may ask a replica for over %d bytes, or for any from packs", fsop.MaxIO)
	}
	shard := req.Name.Ino.Shard()
	listed, _, err := excerptsMethod.Call(ctx, h.Peers, h.Router.Addr(shard), req)
	if err != nil {
		return nil, nil, wire.Errorf(wire.Busy, "the owner has not said where %v is: %v", req.Name, err)
	}
	reply, parts, err := listed.copy(ctx, h, req)
	if err != nil {
		return nil, nil, wire.Errorf(wire.Busy, "this replica cannot give %v: %v", req.Name, err)
	}
	return reply, parts, nil
}

// excerptsAtOnce is how many share a turn on another goroutine, and the deadline of one read of the disk.
const excerptsAtOnce = 32

// copy puts the bytes together in a pooled buffer, from this node's volume and the bucket.
func (listed *excerptsReply) copy(ctx context.Context, h *Host, req *fsop.FreshRequest) (*fsop.FreshReply, [][]byte, error) {
	data, buffer := wire.Lend(int(req.Length))
	var inLog, packed []excerpt
	covered := uint32(0)
	for _, e := range listed.Excerpts {
		if covered += e.Length; e.Segment != 0 {
			inLog = append(inLog, e)
		} else {
			packed = append(packed, e)
		}
	}
	if covered != req.Length { // A recipe's spans do not overlap, so there are holes.
		clear(data)
	}
	for some := range slices.Chunk(inLog, excerptsAtOnce) {
		if err := h.Journal.ReadOwn(func(read journal.OwnReader) error {
			return copyExcerpts(data, req.Name, some, func(e *excerpt) ([]byte, error) {
				return read(config.SegmentID{Shard: req.Name.Ino.Shard(), Epoch: e.Segment}, e.Record)
			})
		}); err != nil {
			return nil, nil, err
		}
	}
	if err := copyExcerpts(data, req.Name, packed, func(e *excerpt) ([]byte, error) {
		whole, err := h.Tier.ReadChunkUnhurried(ctx, e.Name, e.Location)
		return whole.Data, err
	}); err != nil {
		return nil, nil, err
	}
	return &fsop.FreshReply{Sum: chunk.Sum(data), Buffer: buffer}, [][]byte{data}, nil
}

func copyExcerpts(data []byte, name chunk.Name, excerpts []excerpt, source func(*excerpt) ([]byte, error)) (err error) {
	var payload []byte
	for i, e := range excerpts {
		if i == 0 || e.Record != excerpts[i-1].Record {
			if payload, err = source(&e); err != nil {
				return err
			}
		}
		if int(e.From+e.Length) > len(payload) {
			return errShortSource(name)
		}
		copy(data[e.To:], payload[e.From:][:e.Length])
	}
	return nil
}
