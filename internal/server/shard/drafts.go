package shard

import (
	"context"

	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/server/namespace"
	"github.com/shoal-fs/shoal/internal/server/shard/commit"
)

// checkDrafts marks the files that a salvage has left short of a client's writes, and says which writes are in the bucket.
func (p publisher) checkDrafts(ctx context.Context, req *fsop.DraftsRequest) (*fsop.DraftsReply, error) {
	if req.Spare {
		fileWriters(p).keepSpare(req)
		return &fsop.DraftsReply{}, nil
	}
	later, err := p.takeCloses(ctx, req)
	if err != nil {
		return nil, err
	}
	reply := &fsop.DraftsReply{Stored: p.log.LastCheckpoint().TrimThrough, Later: later}
	return reply, p.commits.View(ctx, func(v commit.View) (err error) {
		reply.SalvagedAt, reply.Marked = v.SalvagedAt, p.commits.Summary().LastChange
		if req.File != nil {
			reply.LastWrite, err = v.LastWrite(*req.File)
		}
		return err
	})
}

// takeCloses returns fsop.DraftsReply.Later.
func (p publisher) takeCloses(ctx context.Context, req *fsop.DraftsRequest) (later fsop.FileVersions, err error) {
	if len(req.Doubted) == 0 {
		return nil, nil
	}
	// A rename usually follows a close at once, and builds on its record.
	err = p.commits.Propose(ctx, &commit.Proposal{Answer: p.commits.MarkUnseen, Build: func(t *namespace.Txn) (err error) {
		if err = t.MarkShort(req.Client, req.Doubted); err != nil {
			return err
		}
		if later, err = t.StillWriting(req.Client, req.Doubted); err != nil {
			return err
		}
		return t.CloseAgain(req.Client, req.Finished)
	}})
	return later, err
}
