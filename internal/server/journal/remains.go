package journal

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/retry"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/proto/config"
	"github.com/shoal-fs/shoal/internal/server/volume"
)

// remainsTries is how often a volume's node is asked before it counts as silent.
const remainsTries = 4

// These are a seal that seals nothing, and a fetch, for an operator.
var (
	inspectMethod = wire.Method[sealRequest, sealAnswer]{ID: 520, Name: "journal.Inspect", Lane: wire.Control, Role: creds.Admin}
	extractMethod = wire.Method[fetchRequest, fetchAnswer]{ID: 521, Name: "journal.Extract", Lane: wire.Background, Role: creds.Admin}
)

// handleInspect answers only under the caller's configuration or a later one, so a salvage's fence is in force by then.
func (s *Service) handleInspect(ctx context.Context, _ creds.Identity, req *sealRequest, _ []byte) (*sealAnswer, [][]byte, error) {
	if err := s.receive(req.Envelope); err != nil {
		return nil, nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, epochWait)
	defer cancel()
	if _, err := s.awaitEpoch(ctx, req.Envelope.Epoch); err != nil {
		return nil, nil, wire.Errorf(wire.Busy, "epoch %d has not arrived here", req.Envelope.Epoch)
	}
	if err := s.volume.Sync(); err != nil {
		return nil, nil, err
	}
	_, durable := s.volume.State(volume.StreamID(req.Segment))
	answer := &sealAnswer{Last: durable.Last, Committed: max(durable.Floor, s.notedCommits()[req.Segment])}
	answer.Mark, _ = markOf(durable.Note) // the records count without it
	s.mu.Lock()
	defer s.mu.Unlock()
	if r := s.replicas[req.Segment]; r != nil {
		answer.Committed = max(answer.Committed, r.committed)
	}
	return answer, nil, nil
}

// Remains is what the volumes that are left still hold of a shard's log. Reading it changes nothing.
type Remains struct {
	// Checkpoints are those that the volumes know of. Each describes only committed records.
	Checkpoints []config.Checkpoint
	// Last is the highest position that any of them has.
	Last ident.Pos
	// Certain is the position up to which the records that can be read are surely those that clients were told of.
	Certain ident.Pos
	// Disproved is set if a client has shown that the log lacks committed records in its middle, at a time that is not known.
	Disproved bool

	client   *wire.Client
	config   *config.Config
	shard    ident.Shard
	links    []config.Link                  // the log's way through its segments
	untraced ident.Epoch                    // the first segment after those that may have started without leaving a trace
	holders  map[ident.Epoch][]*config.Node // of each segment
}

// NoRemains is what is left of a log when every volume is given up.
func NoRemains() *Remains { return &Remains{Certain: math.MaxUint64} }

// FindRemains asks every volume of the shard that has not been declared lost, and fails unless each answers.
func FindRemains(ctx context.Context, client *wire.Client, c *config.Config, shard ident.Shard) (*Remains, error) {
	r := &Remains{client: client, config: c, shard: shard, Certain: math.MaxUint64, holders: map[ident.Epoch][]*config.Node{}}
	var closed, open []config.Link
	var committed ident.Pos // in the last of open
	var consented bool      // by its owner, to a successor
	for _, segment := range c.Shards[shard].WithDormant() {
		dormant := c.Shards[shard].IsDormant(segment.Epoch)
		if dormant && !RuleSalvageReadsSuccessor.Kept() {
			continue
		}
		heard, err := r.inspect(ctx, &segment)
		if err != nil {
			return nil, err
		}
		next, started, _ := continuation(&segment, heard)
		consented = consented && dormant
		switch {
		case segment.Closed:
			closed = append(closed, config.Link{Epoch: segment.Epoch, End: segment.End})
		case started:
			open, committed = extended(next.earlier, next.from, config.Link{Epoch: segment.Epoch, End: next.last}), next.from
			r.Certain, r.untraced, consented = math.MaxUint64, 0, latestConsent(heard) != withheld
		case dormant && !consented:
		case len(open) > 0 && !segment.Handoff && len(segment.Replicas)-len(heard) >= config.CommitZones:
			// This takeover may have started and left no trace, and given other records the positions after the committed ones.
			r.Certain, r.untraced = committed, cmp.Or(r.untraced, segment.Epoch)
		}
		if started {
			r.Disproved = r.Disproved || next.lost != 0
			r.Checkpoints = append(r.Checkpoints, next.checkpoint)
		}
	}
	r.links = slices.Concat(closed, open)
	return r, nil
}

// CertainGiven is Certain, given that an owner is known to have committed its segment through a position. No takeover
// replaces those records, but a volume that has restarted may not have noted the last of them.
func (r *Remains) CertainGiven(epoch ident.Epoch, owner ident.Boot, committed ident.Pos) ident.Pos {
	if len(r.links) > 0 && r.links[len(r.links)-1].Epoch == epoch && slices.ContainsFunc(r.config.Shards[r.shard].WithDormant(),
		func(s config.Segment) bool { return s.Epoch == epoch && s.Owner == owner }) {
		return max(r.Certain, committed)
	}
	return r.Certain
}

// Follow leaves out the records that may be at odds with a checkpoint that the owner of an epoch has written.
func (r *Remains) Follow(epoch ident.Epoch) {
	if r.untraced != 0 && epoch >= r.untraced {
		r.links = slices.DeleteFunc(r.links, func(link config.Link) bool { return link.End > r.Certain })
	}
}

func (r *Remains) inspect(ctx context.Context, segment *config.Segment) (heard []sealReport, _ error) {
	for _, replica := range segment.Replicas {
		node := r.config.NodeByVolume(replica.Volume)
		if node == nil {
			continue
		}
		req := &sealRequest{Envelope: r.envelope(node), Segment: config.SegmentID{Shard: r.shard, Epoch: segment.Epoch}}
		answer, _, err := askHolder(ctx, r.client, node, inspectMethod, req)
		if err != nil {
			return nil, err
		}
		heard, r.holders[segment.Epoch] = append(heard, sealReport{sealAnswer: *answer}), append(r.holders[segment.Epoch], node)
		r.Last = max(r.Last, answer.Last)
	}
	return heard, nil
}

func (r *Remains) envelope(to *config.Node) envelope {
	return envelope{To: to.Volume, Epoch: r.config.Epoch}
}

// askHolder returns only the errors by which a volume says that it lacks a record as they are.
func askHolder[Req, Resp any](ctx context.Context, client *wire.Client, node *config.Node, method wire.Method[Req, Resp], req *Req) (*Resp, []byte, error) {
	var failure error = wire.Errorf(wire.Unreachable, "another volume has taken its name")
	backoff := retry.Backoff{First: sealPause, Longest: time.Second, Eager: true}
	for try := 0; try < remainsTries && node.Addr != "" && backoff.Wait(ctx) == nil; try++ {
		attempt, cancel := context.WithTimeout(ctx, callTimeout)
		reply, payload, err := method.Call(attempt, client, node.Addr, req)
		if cancel(); err == nil || lacking(err) {
			return reply, payload, err
		}
		failure = err
	}
	if ctx.Err() != nil {
		return nil, nil, context.Cause(ctx)
	}
	return nil, nil, fmt.Errorf("volume %s may have part of its log, and does not answer (%s): start the node, or if that disk is gone for good, "+
		"run `shoal node lost %[1]s`", node.VolumeName(), failure.Error())
}

func lacking(err error) bool { return wire.Is(err, wire.Stale) || wire.Is(err, wire.Corrupt) }

// Read returns records from first on, through last at most. It returns none only if no volume has a sound copy of the first.
func (r *Remains) Read(ctx context.Context, first, last ident.Pos, headerOnly bool) ([]volume.Record, error) {
	i := slices.IndexFunc(r.links, func(link config.Link) bool { return first <= link.End })
	if i < 0 {
		return nil, nil
	}
	link := r.links[i]
	for _, node := range r.holders[link.Epoch] {
		req := &fetchRequest{
			Envelope: r.envelope(node), Segment: config.SegmentID{Shard: r.shard, Epoch: link.Epoch},
			First: first, Last: min(last, link.End), Bytes: maxFetchBytes.Value(), HeaderOnly: headerOnly,
		}
		answer, payload, err := askHolder(ctx, r.client, node, extractMethod, req)
		if lacking(err) || err == nil && answer.Floor >= first {
			continue
		} else if err != nil {
			return nil, err
		}
		return splitRecords(answer.Sizes, payload)
	}
	return nil, nil
}
