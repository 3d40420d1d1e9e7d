package journal

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/proto/config"
)

// A dormant successor takes a shard over without the bucket, on two replicas of which neither is the owner's. If it could do
// so at any time, nobody could go on without asking one of those two, not even an owner that has outlived them. So it may
// wake only with the owner's consent, which the owner gives while the bucket fails it, and keeps in its marks.
//
// Between withheld and given, in either direction, the owner commits a mark that says changing. The successor starts only if
// the latest mark that its seals show says given, and a later takeover passes it over only if the latest that its own show
// says withheld. Both sets of seals have every committed mark, so the two cannot both happen.
type consent uint8

const (
	withheld consent = iota
	changing
	given
)

// forsakenAfter is how long an owner must be silent for its successor to wake. By then a planner that has the bucket would
// have replaced it, and the last lease has nearly run out.
const forsakenAfter = clock.LeaseTerm - 750*time.Millisecond

const renewConsentEvery = 5 * time.Second

var forsakenMethod = wire.Method[segmentList, segmentList]{ID: 504, Name: "journal.Forsaken", Lane: wire.Control, Role: creds.Node}

// SteerConsent takes each log a step towards giving its consent, or towards withholding it. It reports whether all have arrived.
func (s *Service) SteerConsent(give bool) (arrived bool) {
	arrived = true
	v := s.view.Load()
	for _, l := range s.openLogs() {
		goal := withheld
		if segment := v.Config.Segment(l.id); give && segment != nil && segment.Successor.Epoch != 0 {
			goal = given
		}
		if arrived = l.stepTowards(goal) && arrived; goal == given {
			l.renewConsent(s.clock.Now())
		}
	}
	return arrived
}

func (l *Log) stepTowards(goal consent) (arrived bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	switch {
	case l.err != nil || l.stopping || l.latest == nil || l.latest.Consent == goal:
		return true
	case l.committedMark == 0: // A second mark tells a takeover that the start record is committed.
	case !RuleConsentInTwoSteps.Kept() || l.latest.Consent == changing && l.committedMark == l.latest.Number:
		l.markConsent(goal)
	case l.latest.Consent != changing:
		l.markConsent(changing)
	}
	return l.latest.Consent == goal
}

// renewConsent marks now and then how far the log is committed, since the bucket takes no watermarks for a salvage meanwhile.
func (l *Log) renewConsent(now clock.Instant) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.err == nil && !l.stopping && l.latest != nil && l.latest.Consent == given && l.latest.At < l.Committed() && now >= l.renewConsentAt {
		l.renewConsentAt = now.Add(renewConsentEvery)
		l.markConsent(given)
	}
}

// markConsent begins to replicate a mark that has the latest one's checkpoint. The caller holds mu.
func (l *Log) markConsent(now consent) {
	next := *l.latest
	next.Number, next.Consent, next.At = next.Number+1, now, max(next.At, l.Committed())
	l.replicate(&next)
}

// withdrawConsent leaves the log with a latest mark that, once committed, keeps the successor from ever starting. The
// caller holds mu.
func (l *Log) withdrawConsent() error {
	if l.latest.Consent != given || !RuleStopWithdrawsConsent.Kept() {
		return nil
	}
	if l.err == nil {
		l.markConsent(changing)
	}
	return l.err
}

// consentIn returns that of the latest mark which the seals of a segment show.
func consentIn(segment *config.Segment, answers map[replicaID]sealReport) consent {
	var heard []sealReport
	for _, r := range segment.Replicas {
		heard = append(heard, answers[replicaID{segment.Epoch, r.Volume}])
	}
	return latestConsent(heard)
}

func latestConsent(heard []sealReport) consent {
	var latest mark
	for _, t := range heard {
		if t.Mark != nil && t.Mark.Number > latest.Number {
			latest = *t.Mark
		}
	}
	return latest.Consent
}

// segmentsInDoubt returns a shard's segments, and among them each dormant one unless the answers show that it never woke.
func segmentsInDoubt(shard *config.Shard, answers map[replicaID]sealReport) []config.Segment {
	return shard.WithSuccessorsOf(func(before *config.Segment) bool {
		return consentIn(before, answers) != withheld && RuleSealTheSuccessor.Kept()
	})
}

// checkConsent fails if a segment is a successor, and the final answers to its seals do not let it start.
func checkConsent(c *config.Config, id config.SegmentID, answers map[replicaID]sealReport) error {
	before := c.Shards[id.Shard].Predecessor(id.Epoch)
	if before == nil || consentIn(before, answers) == given || !RuleWakeOnlyWithConsent.Kept() {
		return nil
	}
	return wire.Errorf(wire.NotOwner, "the owner of shard %d at epoch %d has not consented to a takeover without the bucket", id.Shard, before.Epoch)
}

// Segment is that of the configuration, but also finds a dormant one.
func (v *view) Segment(id config.SegmentID) *config.Segment {
	if int(id.Shard) < len(v.Shards) && v.Shards[id.Shard].IsDormant(id.Epoch) {
		return v.Shards[id.Shard].Dormant(id.Epoch)
	}
	return v.Config.Segment(id)
}

// Standby is a dormant segment of this node's, to whose waking the shard's owner has consented.
type Standby struct {
	config.SegmentID
	// Since numbers the mark that gave the consent, and Checkpointed is the last position in the owner's runs.
	Since        uint64
	Checkpointed ident.Pos
}

// noteConsent follows each mark that the replica takes.
func (r *replica) noteConsent(m *mark) {
	if m.Consent != given || m.Checkpoint.Through != r.checkpointed {
		r.sieve = nil
	}
	if r.consentedIn, r.checkpointed = cmp.Or(r.consentedIn, m.Number), m.Checkpoint.Through; m.Consent != given {
		r.consentedIn = 0
	}
}

// standsBy reports whether the successor of a replica's segment is this node's, and may wake. The caller holds mu.
func (s *Service) standsBy(r *replica) bool {
	return r.consentedIn != 0 && r.segment.Successor.Owner == s.options.Self
}

// Standbys returns them all, in order of shard.
func (s *Service) Standbys() (all []Standby) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, r := range s.replicas {
		if s.standsBy(r) {
			all = append(all, Standby{config.SegmentID{Shard: r.id.Shard, Epoch: r.segment.Successor.Epoch}, r.consentedIn, r.checkpointed})
		}
	}
	slices.SortFunc(all, func(a, b Standby) int { return cmp.Compare(a.Shard, b.Shard) })
	return all
}

// Forsaken calls wake for each of the dormant segments whose two replicas have both stopped hearing from the shard's owner. It
// does not wait for that. Asking the other replica keeps a node that is itself cut off from deposing a sound owner.
func (s *Service) Forsaken(dormant []config.SegmentID, wake func(config.SegmentID)) {
	v, byPartner := s.view.Load(), map[ident.Volume][]config.SegmentID{}
	for _, id := range s.forsakenHere(dormant) {
		for _, r := range cmp.Or(v.Segment(id), &config.Segment{}).Replicas {
			byPartner[r.Volume] = append(byPartner[r.Volume], id)
		}
	}
	delete(byPartner, s.volume.ID())
	for _, partner := range slices.Sorted(maps.Keys(byPartner)) {
		envelope, addr, err := s.address(partner)
		if err != nil {
			continue
		}
		s.spawn(func() {
			ctx, cancel := context.WithTimeout(s.ctx, silentAfter)
			defer cancel()
			agreed, _, err := forsakenMethod.Call(ctx, s.options.Peers, addr, &segmentList{envelope, byPartner[partner]})
			if err != nil { // The caller asks again.
				return
			}
			for _, id := range s.forsakenHere(agreed.Segments) {
				wake(id)
			}
		})
	}
}

func (s *Service) handleForsaken(_ context.Context, _ creds.Identity, req *segmentList, _ []byte) (*segmentList, [][]byte, error) {
	if err := s.receive(req.Envelope); err != nil {
		return nil, nil, err
	}
	return &segmentList{Segments: s.forsakenHere(req.Segments)}, nil, nil
}

// forsakenHere returns those dormant segments which this volume could take, and whose shards' owners have gone silent
// or deaf here.
func (s *Service) forsakenHere(dormant []config.SegmentID) (forsaken []config.SegmentID) {
	s.mu.Lock()
	defer s.mu.Unlock()
	v, now := s.view.Load(), s.clock.Now()
	for _, id := range dormant {
		if r := s.replicas[id]; r == nil || !r.dormant || r.sealed || s.restarted(r) {
			continue
		}
		before := s.replicas[config.SegmentID{Shard: id.Shard, Epoch: v.Shards[id.Shard].Predecessor(id.Epoch).Epoch}]
		if heard := before.promise.Add(-clock.LeaseTerm); now.Sub(heard) >= forsakenAfter || s.isDeaf(before.segment) {
			forsaken = append(forsaken, id)
		}
	}
	return forsaken
}

// isDeaf reports whether a segment's owner leaves this node's heartbeats unanswered. Behind a firewall that lets only its own
// connections through, it keeps its lease though nobody can call it. The caller holds mu.
func (s *Service) isDeaf(segment *config.Segment) bool {
	p := s.ownerOf(segment)
	return p != nil && time.Duration(p.missedBeats.Load()-1)*heartbeatInterval >= forsakenAfter
}

// consentingOwners returns the peers whose successors could wake on this volume. The caller holds mu.
func (s *Service) consentingOwners() (owners []*peer) {
	for _, r := range s.replicas {
		if r.consentedIn == 0 || r.segment.Successor.Epoch == 0 {
			continue
		}
		if p := s.ownerOf(r.segment); p != nil && !slices.Contains(owners, p) {
			owners = append(owners, p)
		}
	}
	slices.SortFunc(owners, func(a, b *peer) int { return cmp.Compare(a.volume, b.volume) })
	return owners
}

// ownerOf returns nil unless the segment's owner has one of its replicas. The caller holds mu.
func (s *Service) ownerOf(segment *config.Segment) *peer {
	for _, r := range segment.Replicas {
		if r.Boot == segment.Owner && s.view.Load().nodes[r.Volume] != nil {
			return s.peer(r.Volume)
		}
	}
	return nil
}
