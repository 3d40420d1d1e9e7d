package journal

import (
	"context"
	"fmt"
	"time"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/retry"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/proto/config"
)

const (
	// A seal is asked again after sealPause if it fails, and after sealTimeout if it is not answered. An answer waits for the
	// replica's disk, as would that to the next request, so it is still taken until sealReplyTimeout.
	sealPause        = 50 * time.Millisecond
	sealTimeout      = 2 * time.Second
	sealReplyTimeout = 15 * time.Second
	// ownersHandicap lets a segment's other replicas answer before its owner's. An owner that is cut off from them goes
	// on renewing with its own, and a promise that has been heard must be waited out.
	ownersHandicap = 100 * time.Millisecond
	// copyTimeout is how long a takeover waits for uncertain records whose only holder has gone since it was sealed.
	// The next takeover will do without them.
	copyTimeout = 3 * time.Second
	copyBytes   = 1 << 20
	leasePoll   = 10 * time.Millisecond
)

// Takeover begins the segment that the configuration declares for this node at epoch, without help from the last owner.
// It seals the earlier segments, copies their uncertain records, commits the start record and waits out their leases.
// Before that wait it calls meanwhile, if that is set. After an error the shard needs a new segment.
func (s *Service) Takeover(ctx context.Context, shard ident.Shard, epoch ident.Epoch, meanwhile func(*Log, Overlap) error) (*Log, error) {
	id := config.SegmentID{Shard: shard, Epoch: epoch}
	ctx, cancel := s.scope(ctx)
	defer cancel()
	defer s.setWaiting(id, "")
	plan, err := s.sealEarlier(ctx, id)
	if err != nil {
		return nil, err
	}
	l, err := s.open(id, plan.from, plan.earlier)
	if err != nil {
		return nil, err
	}
	l.mustSkip, l.skips, l.renewals = plan.mustSkip, plan.skips, plan.renewals
	if err = l.recover(ctx, plan); err == nil && meanwhile != nil {
		s.setWaiting(id, "")
		err = meanwhile(l, plan.overlap)
	}
	if err == nil {
		err = l.waitOut(ctx, plan.notBefore)
	}
	if err != nil {
		l.fail(err)
		return nil, err
	}
	return l, nil
}

// Overlap is the part of a takeover in which the log's end is final, but an earlier owner may still answer reads. The new
// owner must append nothing meanwhile. Nor may it report its segment, so that any later takeover waits out the same leases.
type Overlap struct {
	// Until is about when the last lease ends, which may be in the past. No safety rests on it.
	Until clock.Instant
	// Visible is a position up to which every record is visible at those owners. They may hide any later one.
	Visible ident.Pos
}

// NoteVisible tells the replicas, with the next message, that readers see every record up to pos.
func (l *Log) NoteVisible(pos ident.Pos) { l.visible.Store(uint64(pos)) }

// waitOut returns with a lease once the earlier owners' leases are over.
func (l *Log) waitOut(ctx context.Context, promiseEnds clock.Instant) error {
	s := l.service
	s.setWaiting(l.id, "waiting for the last owner's lease to run out")
	for RuleWaitOutPromises.Kept() && s.clock.Now() < promiseEnds {
		if err := clock.Sleep(ctx, promiseEnds.Sub(s.clock.Now())); err != nil {
			return err
		}
	}
	return l.awaitLease(ctx)
}

func (l *Log) awaitLease(ctx context.Context) (err error) {
	for err == nil && l.LeaseUntil() <= l.service.clock.Now() {
		if err = l.Err(); err == nil {
			err = clock.Sleep(ctx, leasePoll)
		}
	}
	return err
}

// Continue begins the segment that the configuration declares for this node at epoch, from where the last owner
// stopped. It takes one commit. After an error the shard needs a takeover.
func (s *Service) Continue(ctx context.Context, shard ident.Shard, epoch ident.Epoch, from Tail) (*Log, error) {
	id := config.SegmentID{Shard: shard, Epoch: epoch}
	ctx, cancel := s.scope(ctx)
	defer cancel()
	defer s.setWaiting(id, "")
	v, err := s.awaitOwn(ctx, id)
	if err != nil {
		return nil, err
	}
	open := mustSeal(v.Config, id, nil)
	follows := len(open) == 1 && from.Segment == config.SegmentID{Shard: shard, Epoch: open[0].Epoch}
	if !v.Segment(id).Handoff || !follows && config.RuleHandoffFollowsServing.Kept() {
		return nil, wire.Errorf(wire.NotOwner, "epoch %d of shard %d is not a handoff from epoch %d of shard %d",
			epoch, shard, from.Segment.Epoch, from.Segment.Shard)
	}
	l, err := s.open(id, from.End, from.Needed)
	if err != nil {
		return nil, err
	}
	l.skips = from.Skips
	l.renewals.merge(from.Silences, s.clock.Now())
	if err := l.start(ctx, from.Checkpoint); err != nil {
		l.fail(err)
		return nil, err
	}
	return l, nil
}

// Waiting says in plain words what a running Takeover or Continue of the shard waits for. It is empty if none runs.
func (s *Service) Waiting(shard ident.Shard) (what string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if v := s.view.Load(); int(shard) < len(v.Shards) {
		for _, segment := range v.Shards[shard].WithDormant() {
			if text, ok := s.waiting[config.SegmentID{Shard: shard, Epoch: segment.Epoch}]; ok {
				what = text
			}
		}
	}
	return what
}

func (s *Service) setWaiting(id config.SegmentID, what string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.waiting[id] = what; what == "" {
		delete(s.waiting, id)
	}
}

// awaitOwn returns a view in which the segment is this boot's to write.
func (s *Service) awaitOwn(ctx context.Context, id config.SegmentID) (*view, error) {
	v, err := s.awaitEpoch(ctx, id.Epoch)
	if err != nil {
		return nil, err
	}
	return v, s.checkOwn(v, id)
}

// sealEarlier seals until the answers are enough. A newer configuration may close a segment or declare a volume lost,
// so it weighs them again with each.
func (s *Service) sealEarlier(ctx context.Context, id config.SegmentID) (recovery, error) {
	type sealed struct {
		replicaID
		sealReport
	}
	// Sealing goes on until ctx ends, so that the old owner hears of it from as many replicas as can be.
	arrived := make(chan sealed)
	asked, answers, void := map[replicaID]bool{}, map[replicaID]sealReport{}, map[ident.Epoch]bool{}
	witnessed := map[ident.Epoch]ident.Pos{}
	for {
		v, err := s.awaitOwn(ctx, id)
		if err != nil {
			return recovery{}, err
		}
		for _, segment := range mustSeal(v.Config, id, answers) {
			for _, r := range segment.Replicas {
				replica := replicaID{segment.Epoch, r.Volume}
				if asked[replica] {
					continue
				}
				asked[replica] = true
				s.spawn(func() {
					if r.Boot == segment.Owner && clock.Sleep(ctx, ownersHandicap) != nil {
						return
					}
					if t, err := s.sealReplica(ctx, id.Shard, replica); err == nil {
						select {
						case arrived <- sealed{replica, t}:
						case <-ctx.Done():
						}
					}
				})
			}
		}
		found := decide(v.Config, id, answers, witnessed)
		if len(found.unwitnessed) > 0 && s.options.Witness != nil && RuleAskTheWitness.Kept() {
			if err := s.askWitness(ctx, id, found.unwitnessed[0], witnessed); err != nil {
				return recovery{}, err
			}
			continue
		}
		s.mu.Lock()
		for _, epoch := range found.void {
			s.void[config.SegmentID{Shard: id.Shard, Epoch: epoch}], void[epoch] = id.Epoch, true
		}
		for _, epoch := range found.spoilt {
			s.spoilt[config.SegmentID{Shard: id.Shard, Epoch: epoch}] = true
		}
		s.mu.Unlock()
		if found.waitingFor == "" {
			for _, answer := range answers {
				found.overlap.Visible = max(found.overlap.Visible, answer.Visible)
				if answer.Visible != 0 { // Its owner has served.
					found.overlap.Until = max(found.overlap.Until, answer.promiseEnds.Add(-answer.Unleased))
				}
			}
			found.renewals = weighRenewals(v.Config, id, answers)
			return found.recovery, checkConsent(v.Config, id, answers)
		}
		s.setWaiting(id, found.waitingFor)
		select {
		case a := <-arrived:
			if !void[a.epoch] || !RuleVoidIsFinal.Kept() { // the planner may drop it at any moment
				answers[a.replicaID] = a.sealReport
			}
		case <-v.replaced:
		case <-ctx.Done():
			return recovery{}, context.Cause(ctx)
		}
	}
}

// askWitness makes one attempt, and fails only if ctx ends. Two disks that have gone back look like a log that ended earlier.
func (s *Service) askWitness(ctx context.Context, id config.SegmentID, about *config.Segment, witnessed map[ident.Epoch]ident.Pos) error {
	committed, err := s.options.Witness(ctx, id.Shard, about)
	if err != nil {
		s.setWaiting(id, fmt.Sprintf("waiting for the watermarks in the bucket, which show whether disks have gone back: %v", err))
		return clock.Sleep(ctx, longPause)
	}
	witnessed[about.Epoch] = committed
	return nil
}

// sealReplica asks one replica until it answers or ctx ends.
func (s *Service) sealReplica(ctx context.Context, shard ident.Shard, replica replicaID) (sealReport, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	answered := make(chan sealReport)
	backoff := retry.Backoff{First: sealPause, Longest: longPause}
	for {
		pause, again := backoff.Next(), make(chan struct{})
		s.spawn(func() {
			if t, err := s.askToSeal(ctx, shard, replica); err == nil {
				select {
				case answered <- t:
				case <-ctx.Done():
				}
			} else if clock.Sleep(ctx, pause) == nil {
				close(again)
			}
		})
		select {
		case t := <-answered:
			return t, nil
		case <-again:
		case <-time.After(sealTimeout):
		case <-ctx.Done():
			return sealReport{}, context.Cause(ctx)
		}
	}
}

func (s *Service) askToSeal(ctx context.Context, shard ident.Shard, replica replicaID) (sealReport, error) {
	envelope, addr, err := s.address(replica.volume)
	if err != nil {
		return sealReport{}, err
	}
	ctx, cancel := context.WithTimeout(ctx, sealReplyTimeout)
	defer cancel()
	req := &sealRequest{Envelope: envelope, Segment: config.SegmentID{Shard: shard, Epoch: replica.epoch}}
	answer, _, err := sealMethod.Call(ctx, s.options.Peers, addr, req)
	if err != nil {
		return sealReport{}, err
	}
	now := s.clock.Now()
	return sealReport{*answer, now.Add(time.Duration(answer.PromiseNanos)), now}, nil
}

// recover carries out the part of a takeover that follows the seals.
func (l *Log) recover(ctx context.Context, plan recovery) error {
	s := l.service
	if !RuleStartComesLast.Kept() {
		if _, err := l.issueMark(plan.from, plan.checkpoint); err != nil {
			return err
		}
	}
	s.setWaiting(l.id, fmt.Sprintf("copying the last %d records of epoch %d to two zones", plan.last-plan.from, plan.source))
	if err := l.copyTail(ctx, plan); err != nil {
		return err
	}
	return l.start(ctx, plan.checkpoint)
}

func (l *Log) copyTail(ctx context.Context, plan recovery) error {
	req := fetchRequest{Segment: config.SegmentID{Shard: l.id.Shard, Epoch: plan.source}, Last: plan.last, Bytes: copyBytes}
	for req.First = plan.from + 1; req.First <= plan.last; req.First = l.Last() + 1 {
		attempt, cancel := context.WithTimeout(ctx, copyTimeout)
		records, err := l.fetchVital(attempt, req)
		cancel()
		if err != nil {
			return fmt.Errorf("copy position %d of shard %d from epoch %d: %w", req.First, l.id.Shard, plan.source, err)
		}
		for _, record := range records {
			l.Append(record.Header, record.Payload)
		}
		// One stretch is fetched while the one before commits.
		if err := l.Wait(ctx, req.First-1); err != nil {
			return err
		}
	}
	return nil
}

// start commits the start record after all that has been appended, and returns with a lease.
func (l *Log) start(ctx context.Context, checkpoint config.Checkpoint) error {
	s := l.service
	s.setWaiting(l.id, "waiting for two zones to store the start record")
	number, err := l.issueMark(l.Last(), checkpoint)
	if err == nil {
		err = l.await(ctx, progress{l.Last(), number})
	}
	if err == nil {
		err = l.awaitLease(ctx)
	}
	if err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if newest := s.newest[l.id.Shard].Load(); newest == nil || newest.id.Epoch < l.id.Epoch {
		s.newest[l.id.Shard].Store(l)
	}
	return nil
}
