package shard

import (
	"cmp"
	"slices"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/level"
	"github.com/shoal-fs/shoal/internal/proto/config"
	"github.com/shoal-fs/shoal/internal/proto/project"
	"github.com/shoal-fs/shoal/internal/server/watermark"
)

// Status describes one segment that this node owns or is taking up.
type Status struct {
	Shard             ident.Shard
	Epoch             ident.Epoch
	Serving           bool
	Log               config.ShardReport // if Serving
	Waiting           string             // what a takeover waits for
	Failed            bool               // the node has given up on Epoch, or cannot read what it needs, so a takeover should follow
	Ahead             bool               // it is Serving, and its log cannot be handed over to its own replica
	Lapsed            bool               // it is Serving, and its lease has run out
	Stalled, MustSkip bool               // as in journal.Log
	Entered           level.Level        // as in planner.ShardStatus

	// Used is the shard's part in the tree's usage, if it is Counted.
	Used    project.Usage
	Counted bool

	DirtyBytes int64
	DirtyAge   time.Duration
	Watermarks watermark.Report
	// Counts since the owner began.
	WrittenBytes, Ops uint64
}

// Report returns the status of each segment, in order of shard and epoch. A shard appears twice while the node hands
// it to itself.
func (h *Host) Report() (all []Status) {
	assignments := h.claimed()
	for _, o := range h.owners() {
		if s := assignments[o.id]; s == nil || s.epoch != o.epoch {
			all = append(all, o.status())
		}
	}
	for id, s := range assignments {
		select {
		case <-s.settled:
			if s.owner != nil {
				all = append(all, s.owner.status())
			} else {
				all = append(all, Status{Shard: id, Epoch: s.epoch, Failed: true, Waiting: s.err.Error()})
			}
		default:
			status := Status{Shard: id, Epoch: s.epoch, Waiting: h.Journal.Waiting(id)}
			if err := s.balked.Load(); err != nil {
				status.Failed, status.Waiting = true, (*err).Error()
			}
			all = append(all, status)
		}
	}
	slices.SortFunc(all, func(a, b Status) int { return cmp.Or(cmp.Compare(a.Shard, b.Shard), cmp.Compare(a.Epoch, b.Epoch)) })
	return all
}

// status describes the owner's segment for the node's report.
func (o *owner) status() Status {
	status := Status{Shard: o.id, Epoch: o.epoch, WrittenBytes: o.writtenBytes.Load(), Ops: o.ops.Load(), Stalled: o.log.Stalled(), MustSkip: o.log.MustSkip()}
	if ended := o.ctx.Err() != nil; ended || o.life.hasStopped() {
		status.Failed = ended && o.life.successorAddr() == ""
		return status
	}
	status.Serving, status.Log, status.Entered = true, o.log.Report(), o.entry.committed()
	status.Lapsed, status.Ahead = o.host.Clock.Now() >= o.log.LeaseUntil(), !o.log.CanHandOver()
	o.mu.Lock()
	defer o.mu.Unlock()
	status.DirtyBytes, status.DirtyAge = o.commits.Summary().DirtyBytes, o.dirtyAge()
	status.Used, status.Counted = accountant{o}.usage()
	status.Watermarks = watermark.Report{
		Began: o.began, Latest: o.watermark(), Flushed: o.log.LastCheckpoint().TrimThrough,
		Committed: watermark.Commit{Epoch: o.epoch, Owner: o.host.Self, Pos: o.log.Committed()},
	}
	return status
}

// watermark says how far the changes go that have been acknowledged so far. The caller holds o.mu.
func (o *owner) watermark() watermark.Mark {
	return o.markAt(cmp.Or(o.commits.Summary().LastChange, o.commits.Last()))
}

// markAt returns a watermark at a position. It gives no time unless the owner has its lease, since another owner may have
// acknowledged more. The caller holds o.mu.
func (o *owner) markAt(pos ident.Pos) watermark.Mark {
	if mark := watermark.At(pos, o.host.Clock.Wall()); o.commits.MayReply() && !o.life.gone() {
		return mark
	}
	return watermark.Mark{Pos: pos}
}

// TotalOps counts the requests that this node's owners have taken since its boot.
func (h *Host) TotalOps() uint64 { return h.totalOps.Load() }

func (o *owner) countOp() {
	o.ops.Add(1)
	o.host.totalOps.Add(1)
}
