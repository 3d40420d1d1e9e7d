package journal

import (
	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/proto/config"
	"github.com/shoal-fs/shoal/internal/server/volume"
)

// Every record of a segment comes from its owner. So once the owner's log has ended, and has handed all that it issued over to
// the replica on its own node, that replica can vouch alone. A takeover then needs neither of the other two, which may
// both be dead.

// handOver gives this node's replica what it lacks of a log that has just ended, and tells it how much that is in all, and
// how long its last lease ran. The caller holds the log's mu and the service's.
func (l *Log) handOver(leasedUntil clock.Instant) {
	s := l.service
	r := s.replicas[l.id]
	if r == nil {
		return
	}
	r.issued = &progress{Pos: l.tail.last()}
	if l.latest != nil {
		r.issued.Mark = l.latest.Number
	}
	// The other two replicas may have given a later lease than this one, and this one's own promises gave none without them.
	if RuleOwnerTellsItsLease.Kept() {
		r.promise = leasedUntil.Add(clock.DriftMargin)
	}
	queued, _ := s.volume.State(r.stream())
	o := offer{Segment: l.id, From: l.from, Trim: l.checkpoint.TrimThrough, Committed: l.Committed(), Mark: l.latest}
	o = l.followers[len(l.followers)-1].addRenewals(o)
	o.First = max(queued.Last, l.tail.dropped) + 1
	var records []volume.Record
	for record, kept := l.tail.at(o.First); kept; record, kept = l.tail.at(o.First + ident.Pos(len(records))) {
		records = append(records, record)
	}
	_, _ = s.take(s.options.Self, &o, records, 0) // a replica that cannot take them does not vouch alone
}

// endOwnLog makes sure that this boot writes no more of a segment which is about to be sealed here.
func (s *Service) endOwnLog(id config.SegmentID) {
	s.mu.Lock()
	r := s.replicas[id]
	if r == nil || r.segment.Owner != s.options.Self {
		s.mu.Unlock()
		return
	}
	s.written[id.Shard] = max(s.written[id.Shard], id.Epoch)
	var open *Log
	for l := range s.logs {
		if l.id == id {
			open = l
		}
	}
	if r.issued == nil && (open == nil || !RuleOwnerEndsFirst.Kept()) { // the log was never begun, and now never will be
		r.issued = &progress{}
	}
	s.mu.Unlock()
	if open != nil && RuleOwnerEndsFirst.Kept() {
		open.fail(wire.Errorf(wire.NotOwner, "shard %d is being taken over from epoch %d", id.Shard, id.Epoch))
	}
}

// hasAllIssued reports whether the replica may vouch alone by its owner's word. It does not once the operator has been told
// to salvage the shard, so that a salvage never races a takeover. The caller holds mu.
func (s *Service) hasAllIssued(r *replica, has volume.State) bool {
	if r.issued == nil || s.view.Load().Stranded(r.id.Shard) {
		return false
	}
	return r.issued.reachedBy(has) || !RuleOwnerHasAll.Kept()
}

// CanHandOver reports whether this node's replica would be all that a takeover needs if the log ended now, unless its volume is full.
func (l *Log) CanHandOver() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	own := l.followers[len(l.followers)-1]
	return own.peer.local() && !own.refused.Load() && own.acked.Pos >= l.tail.dropped && l.latest.Consent == withheld
}
