package journal

import (
	"context"
	"slices"
	"time"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/config"
	"github.com/shoal-fs/shoal/internal/server/volume"
)

// A restarted replica cannot vouch for the end of a log, so a takeover would need both of the others. Each of those two
// therefore learns how much is enough to be whole, after which its word will do alone. An owner tells it once it has
// stopped counting a replica, or has stopped. If the owner is what restarted, the two seal the segment and compare.

const comparePoll = 10 * time.Millisecond

func (r *replica) whole(has volume.State) bool {
	return r.enough != nil && (r.enough.reachedBy(has) || !RuleWholeHasAll.Kept())
}

// enough returns what a follower that has refused may have acknowledged, to the owner or to a client, or nil. That is all
// that it is ever counted for. The caller holds mu.
func (l *Log) enough() *progress {
	for _, f := range l.followers {
		if f.refused.Load() {
			if !RuleCountReports.Kept() {
				return new(f.acked)
			}
			return &progress{max(f.acked.Pos, f.reported), f.acked.Mark}
		}
	}
	return nil
}

// announceEnd tells the replicas, once, where a stopped log ends. The caller holds mu.
func (l *Log) announceEnd(end progress) {
	for _, f := range l.followers {
		b, o := new(batch), f.standing()
		o.Enough = &end
		b.add(f, o)
		l.service.spawn(func() {
			b.Waiting = l.service.admission.waiting()[f.peer]
			f.peer.beat(b)
		})
	}
}

// noteRestarts acts on the boots that a configuration no longer has. The caller holds mu.
func (s *Service) noteRestarts(c *config.Config) {
	running := make(map[ident.Boot]bool, len(c.Nodes))
	for _, n := range c.Nodes {
		running[n.Boot] = true
	}
	for _, r := range s.replicas {
		if !r.segment.Closed && !r.dormant && !running[s.writer(c, r)] {
			s.becomeWhole(r)
		}
	}
	for _, l := range s.sortedLogs() {
		segment := c.Segment(l.id)
		if segment == nil || len(l.followers) <= config.CommitZones || !RuleRestartSeals.Kept() {
			continue
		}
		if ended := slices.IndexFunc(segment.Replicas, func(r config.Replica) bool { return !running[r.Boot] }); ended >= 0 {
			s.spawn(func() { l.drop(segment.Replicas[ended].Volume) })
		}
	}
}

// writer returns the boot without which a segment gets no further: its owner, or until that has begun, the one that is to
// hand the shard off.
func (s *Service) writer(c *config.Config, r *replica) ident.Boot {
	segments := c.Shards[r.id.Shard].Segments
	at := slices.IndexFunc(segments, func(s config.Segment) bool { return s.Epoch == r.id.Epoch })
	if at > 0 && r.segment.Handoff && !r.segment.Started && c.NodeByBoot(r.segment.Owner) != nil {
		if queued, _ := s.volume.State(r.stream()); markNumber(queued.Note) == 0 {
			return segments[at-1].Owner
		}
	}
	return r.segment.Owner
}

// drop stops counting a replica ahead of its refusal, unless another has refused already.
func (l *Log) drop(restarted ident.Volume) {
	var reached []*waiter
	l.mu.Lock()
	at := slices.IndexFunc(l.followers, func(f *follower) bool { return f.peer.volume == restarted })
	if at >= 0 && l.err == nil && !slices.ContainsFunc(l.followers, func(f *follower) bool { return f.refused.Load() }) {
		l.followers[at].refused.Store(true)
		reached = l.advance()
	}
	l.mu.Unlock()
	wakeAll(reached)
}

// becomeWhole is for a replica whose writer's boot has ended. The caller holds mu.
func (s *Service) becomeWhole(r *replica) {
	if r.comparing || s.restarted(r) {
		return
	}
	r.sealed, r.comparing = true, true
	for _, other := range r.segment.Replicas {
		if other.Volume != s.volume.ID() {
			s.spawn(func() { s.compare(r, replicaID{r.id.Epoch, other.Volume}) })
		}
	}
}

// compare seals another replica, and takes on all that it has. Any two that committed a record or gave a lease include
// one of these two.
func (s *Service) compare(r *replica, other replicaID) {
	var t sealReport
	for err := error(errNotHere); err != nil; {
		if !s.stillOpen(r) {
			return
		}
		ctx, cancel := context.WithTimeout(s.ctx, sealReplyTimeout)
		t, err = s.sealReplica(ctx, r.id.Shard, other)
		cancel()
	}
	if t.Restarted {
		return
	}
	enough := progress{Pos: t.Last}
	if t.Mark != nil {
		enough.Mark = t.Mark.Number
	}
	s.mu.Lock()
	r.enough, r.promise = &enough, max(r.promise, t.promiseEnds)
	s.mu.Unlock()
	for s.stillOpen(r) && RuleWholeHasAll.Kept() && !s.takeOn(r, t) {
		_ = clock.Sleep(s.ctx, comparePoll) // stillOpen sees the end of the context
	}
}

func (s *Service) stillOpen(r *replica) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.ctx.Err() == nil && s.replicas[r.id] == r && !r.segment.Closed
}

// takeOn reports whether the replica has queued the records and the mark of a seal report, and otherwise fetches them.
func (s *Service) takeOn(r *replica, t sealReport) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.replicas[r.id] != r {
		return false
	}
	s.volume.Trim(r.stream(), 0)
	queued, _ := s.volume.State(r.stream())
	if queued.Last < t.Last {
		s.catchUp(r, t.Last)
		return false
	}
	if t.Mark == nil || markNumber(queued.Note) >= t.Mark.Number {
		return true
	}
	note, err := t.Mark.note()
	return err == nil && s.volume.SetNote(r.stream(), note) == nil
}
