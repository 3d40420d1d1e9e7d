package journal

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/proto/config"
	"github.com/shoal-fs/shoal/internal/server/volume"
)

// epochWait is how long a seal waits for the configuration that declares its segment.
const epochWait = 250 * time.Millisecond

// replica is a segment that the configuration puts on this volume. Only its receipt outlives the process: a restart is a seal.
type replica struct {
	id       config.SegmentID
	segment  *config.Segment
	declared *config.Replica
	dormant  bool

	receipt   *receipt // nil if it has none
	sealed    bool
	promise   clock.Instant
	committed ident.Pos
	visible   ident.Pos
	renewals  lastRenewals
	// enough is as in offer. comparing is set once the replica has set out to learn it from another.
	enough    *progress
	comparing bool
	// issued is set if this boot is the segment's owner, and writes no more of it. It is all that it has written.
	issued *progress
	// These are as in Standby. consentedIn is zero unless the latest mark lets the segment's successor wake.
	consentedIn  uint64
	checkpointed ident.Pos
	sieve        *sieve // nil unless this node stands by, and the log has grown long

	lackedRoom bool // its next record has been refused, since the volume was full

	wanted   ident.Pos // to be fetched from the other replicas
	fetching bool
	large    bool // it has been found to lack more than a smallSegment
}

func (r *replica) stream() volume.StreamID { return volume.StreamID(r.id) }

// sender is an owner that appends to this volume.
type sender struct {
	advanced  chan struct{} // if anyone waits: closed when a batch is taken
	lastWrite clock.Instant // or heartbeat that told of waiting changes
	waiting   int64         // as in its last heartbeat
	weight    float64       // as in room, or zero if it has not written lately
}

// configureReplicas makes the volume hold just the segments that c puts on it, and returns how many nodes may write
// to them. The caller holds mu.
func (s *Service) configureReplicas(c *config.Config) (owners int64) {
	replicas := make(map[config.SegmentID]*replica, len(s.replicas))
	var added []*replica
	writing, inherited := map[ident.Boot]bool{}, false
	for shard := range c.Shards {
		segments := c.Shards[shard].WithSuccessorsOf(func(before *config.Segment) bool { return before.Replica(s.volume.ID()) != nil })
		for i := range segments {
			segment := &segments[i]
			declared := segment.Replica(s.volume.ID())
			if declared == nil {
				continue
			}
			id := config.SegmentID{Shard: ident.Shard(shard), Epoch: segment.Epoch}
			r := s.replicas[id]
			if r == nil {
				r = &replica{id: id}
				added = append(added, r)
			}
			r.segment, r.declared, r.dormant = segment, declared, c.Shards[shard].IsDormant(id.Epoch)
			replicas[id] = r
			if !segment.Closed && !r.dormant {
				writing[segment.Owner], inherited = true, inherited || s.restarted(r)
			}
		}
	}
	s.replicas = replicas
	s.configureReceipts(added)
	if !inherited && c.NodeByBoot(s.options.Self) != nil { // from here on, no earlier boot is given a segment
		s.volume.ForgetLoss()
	}
	s.noteRestarts(c)
	for _, stream := range s.volume.Streams() {
		if stream.Epoch <= c.Epoch && replicas[config.SegmentID(stream)] == nil && (stream != commitStream || len(replicas) == 0) {
			s.volume.Drop(stream)
		}
	}
	return int64(len(writing))
}

func (s *Service) restarted(r *replica) bool { return r.declared.Boot != s.options.Self }

func (s *Service) room() room {
	space := s.volume.Space()
	return room{space.Used, space.Capacity, space.Reserve, s.view.Load().owners, s.writers.Load(), 0, space.Freed, false}
}

func (s *Service) handleAppend(ctx context.Context, _ creds.Identity, batch *offerBatch, payload []byte, reply func(*answerBatch, error)) {
	records, err := splitRecords(batch.Sizes, payload)
	if err != nil {
		reply(nil, err)
		return
	}
	if batch.Ahead != nil {
		reply(nil, wire.Errorf(wire.Busy, "this replica takes a payload only with its record"))
		return
	}
	if batch.After != 0 {
		s.awaitEarlier(ctx, batch)
	}
	answers, err := s.takeOffers(batch, records)
	s.answerOnceSynced(batch, answers, err, reply)
}

// handleHeartbeat waits for no disk, so a lease does not depend on how busy the volume is. But one that hangs could take
// no record and answer no seal, so it counts as absent.
func (s *Service) handleHeartbeat(_ context.Context, _ creds.Identity, batch *offerBatch, padding []byte) (*answerBatch, [][]byte, error) {
	if s.volume.Hung(clock.LeaseTerm) && RuleHungIsAbsent.Kept() {
		return nil, nil, wire.Errorf(wire.Unreachable, "the journal's disk hangs")
	}
	answers, err := s.takeOffers(batch, nil)
	if err != nil {
		return nil, nil, err
	}
	return s.answer(batch, answers), [][]byte{large[:min(len(padding), len(large))]}, nil
}

// answerOnceSynced follows takeOffers. Even after an error some records may be queued, and their bytes are only borrowed.
func (s *Service) answerOnceSynced(batch *offerBatch, answers []answer, failure error, reply func(*answerBatch, error)) {
	s.volume.SyncThen(func(err error) {
		if err = cmp.Or(err, failure); err != nil {
			reply(nil, err)
		} else {
			answered := s.answer(batch, answers)
			s.giveReports(batch, answered.Answers)
			reply(answered, nil)
		}
	})
}

func (s *Service) sender(boot ident.Boot) *sender {
	if s.senders[boot] == nil {
		s.senders[boot] = &sender{}
	}
	return s.senders[boot]
}

func (s *Service) takeOffers(batch *offerBatch, records []volume.Record) ([]answer, error) {
	if err := s.receive(batch.Envelope); err != nil {
		return nil, err
	}
	answers := make([]answer, len(batch.Offers))
	now := s.clock.Now()
	s.mu.Lock()
	defer s.mu.Unlock()
	owner := s.sender(batch.Envelope.From)
	if len(records) > 0 || batch.Waiting > 0 {
		owner.lastWrite = now
	}
	if batch.Serial == 0 { // a heartbeat
		owner.waiting = batch.Waiting
	} else if owner.advanced != nil {
		close(owner.advanced)
		owner.advanced = nil
	}
	for i := range batch.Offers {
		o := &batch.Offers[i]
		if int(o.Count) > len(records) {
			return nil, wire.Errorf(wire.Invalid, "a journal message has fewer records than it offers")
		}
		var err error
		if answers[i].Verdict, err = s.take(batch.Envelope.From, o, records[:o.Count], now); err != nil {
			return nil, err
		}
		records = records[o.Count:]
	}
	return answers, nil
}

// take acts on one offer. The caller holds mu, so a seal comes wholly before it or wholly after.
func (s *Service) take(from ident.Boot, o *offer, records []volume.Record, now clock.Instant) (verdict, error) {
	r := s.replicas[o.Segment]
	switch {
	case o.Segment.Epoch > s.view.Load().Epoch:
		return undeclared, nil
	case r == nil || r.sealed || r.segment.Closed || r.segment.Owner != from:
		return refused, nil
	case s.restarted(r) && RuleRestartSeals.Kept():
		return refused, nil
	}
	if o.Lease {
		r.promise = max(r.promise, now.Add(clock.LeaseTerm))
	}
	s.hearCommitted(r, o.Committed)
	r.visible, r.enough = max(r.visible, o.Visible), cmp.Or(o.Enough, r.enough)
	r.renewals.hear(o.Renewals, s.clock.Now())
	s.volume.Trim(r.stream(), max(o.From, o.Trim))
	s.trimClosed(o.Segment.Shard, o.Trim)
	if o.Behind {
		s.catchUp(r, o.Committed)
	}

	var overdraft int64
	if o.First+ident.Pos(len(records)) > o.Committed+1 && RuleOverdraft.Kept() {
		overdraft = s.room().overdraft()
	}
	err := s.volume.Overdraw(overdraft, r.stream(), o.First, records...)
	if len(records) > 0 && !errors.Is(err, volume.ErrGap) {
		r.lackedRoom = errors.Is(err, volume.ErrFull)
	}
	if errors.Is(err, volume.ErrGap) || errors.Is(err, volume.ErrFull) {
		return notTaken, nil
	}
	if err != nil || o.Mark == nil {
		return taken, err
	}
	switch queued, _ := s.volume.State(r.stream()); {
	case queued.Last < o.Mark.At:
		return notTaken, nil
	case markNumber(queued.Note) >= o.Mark.Number:
		return taken, nil
	}
	note, err := o.Mark.note()
	if err != nil {
		return 0, err
	}
	r.noteConsent(o.Mark)
	return taken, s.volume.SetNote(r.stream(), note)
}

// trimClosed frees room in a shard's closed segments without waiting for the configuration to drop them.
func (s *Service) trimClosed(shard ident.Shard, through ident.Pos) {
	segments := s.view.Load().Shards[shard].Segments
	for i := 0; i < len(segments) && segments[i].Closed; i++ {
		if r := s.replicas[config.SegmentID{Shard: shard, Epoch: segments[i].Epoch}]; r != nil {
			s.volume.Trim(r.stream(), min(through, segments[i].End))
		}
	}
}

// answer adds what is synced to the verdicts. That may include records taken after this batch, so a replica that has
// since been sealed refuses: it may have fetched some that its seal did not show.
func (s *Service) answer(batch *offerBatch, answers []answer) *answerBatch {
	for i := range answers {
		_, durable := s.volume.State(volume.StreamID(batch.Offers[i].Segment))
		answers[i].Synced = progress{durable.Last, markNumber(durable.Note)}
	}
	room := s.room()
	s.mu.Lock()
	defer s.mu.Unlock()
	for i := range answers {
		r := s.replicas[batch.Offers[i].Segment]
		if answers[i].Verdict != undeclared && (r == nil || r.sealed) {
			answers[i].Verdict = refused
		}
		if r != nil && r.receipt != nil && (answers[i].Verdict == taken || answers[i].Verdict == notTaken) {
			r.receipt.note(answers[i].Synced)
		}
	}
	now := s.clock.Now()
	if room.fill() == 1 {
		s.reopenedUntil = now.Add(reopenedFor)
	}
	if room.Reopened = now < s.reopenedUntil; room.Reopened || room.fill() > paceFrom {
		room.Weight = s.sender(batch.Envelope.From).weight
	}
	return &answerBatch{Epoch: s.view.Load().Epoch, Room: room, Answers: answers, DueIn: s.dueIn(now), CommitTime: s.commitTime.value(), Queue: s.queue(now)}
}

func (s *Service) handleSeal(ctx context.Context, _ creds.Identity, req *sealRequest, _ []byte) (*sealAnswer, [][]byte, error) {
	if err := s.receive(req.Envelope); err != nil {
		return nil, nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, epochWait)
	defer cancel()
	if _, err := s.awaitEpoch(ctx, req.Segment.Epoch); err != nil {
		return nil, nil, wire.Errorf(wire.Busy, "epoch %d has not arrived here", req.Segment.Epoch)
	}
	answer, err := s.seal(req.Segment)
	return answer, nil, err
}

func (s *Service) seal(id config.SegmentID) (*sealAnswer, error) {
	s.endOwnLog(id)
	s.mu.Lock()
	r := s.replicas[id]
	if r != nil {
		r.sealed = true
	}
	s.mu.Unlock()

	// What was taken before the seal may yet be acknowledged, so the answer must include it.
	if err := s.volume.Sync(); err != nil {
		return nil, err
	}

	s.mu.Lock()
	defer s.mu.Unlock()
	if r == nil || s.replicas[id] != r || r.segment.Closed {
		return nil, wire.Errorf(wire.Stale, "the segment of shard %d at epoch %d is closed or dropped", id.Shard, id.Epoch)
	}
	promise := r.promise
	if s.restarted(r) && RuleRestartKeepsPromise.Kept() {
		promise = max(promise, s.booted.Add(clock.LeaseTerm))
	}
	_, durable := s.volume.State(r.stream())
	latest, err := markOf(durable.Note)
	if latest != nil && latest.Number > 1 && !RuleStartOutlivesTrim.Kept() {
		latest = nil
	}
	return &sealAnswer{
		Visible: r.visible, Forgetful: s.restarted(r), Silences: r.renewals.describe(s.clock.Now()), Unleased: max(0, s.clock.Now().Sub(promise)),
		Restarted: s.restarted(r) && !s.reachesReceipt(r, durable), Acknowledged: r.acknowledged().Pos,
		PromiseNanos: int64(max(0, promise.Sub(s.clock.Now()))),
		Last:         durable.Last, Committed: max(r.committed, durable.Floor), Mark: latest, Damaged: s.volume.Damaged(r.stream()),
		Whole: r.whole(durable) || s.hasAllIssued(r, durable), MayHaveLost: s.restarted(r) && s.volume.MayHaveLost(r.stream()),
	}, err
}
