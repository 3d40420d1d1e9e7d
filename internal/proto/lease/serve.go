package lease

import (
	"context"
	"slices"

	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

func (g *Grantor) servePoll(ctx context.Context, _ creds.Identity, req *pollRequest, _ []byte) (*pollReply, [][]byte, error) {
	after := req.After
	if req.Grantor != g.id {
		after = 0
	}
	g.confirm(req)
	s := g.lockSession(req.Holder, g.clock.Now())
	if s == nil {
		return nil, nil, errNoMoreHolders
	}
	defer s.mu.Unlock()
	if g.closed.Err() != nil {
		return nil, nil, errNoMoreHolders
	}
	s.hearPoll(s.seen, req.Behind)
	s.takesRepeats, s.name = req.TakesRepeats, wire.CallerName(ctx)
	if s.nextPollBy = s.seen.Add(pollWait + repollWithin); req.Contact {
		s.contactPolled, s.saidBehind = s.seen, req.Behind
	}
	reply := &pollReply{Grantor: g.id}
	if !g.news(s, after, reply) {
		woken := s.park()
		s.mu.Unlock()
		select {
		case <-woken:
		case <-ctx.Done():
		}
		if s.mu.Lock(); s.wake == woken { // the caller has gone, and must not count among the pollers
			s.wakePoll()
		}
		g.news(s, after, reply)
	}
	if s.nextPollBy = 0; ctx.Err() == nil && (req.Contact || len(reply.Revocations) > 0) {
		s.nextPollBy = g.clock.Now().Add(repollWithin)
	}
	return reply, nil, nil
}

var errNoMoreHolders = wire.Errorf(wire.Busy, "this node takes no more lease holders")

// news fills in a poll's reply, and reports whether it has anything to tell.
func (g *Grantor) news(s *session, after noticeID, reply *pollReply) bool {
	reply.Through = noticeID(g.lastNotice.Load())
	first, _ := s.find(after + 1)
	for _, n := range s.notices[first:] {
		if maxPollBatch.Reached(len(reply.Revocations)) {
			reply.Through = n.ID - 1
			break
		}
		if n.away == nil {
			reply.Revocations = append(reply.Revocations, n.revocation)
		}
	}
	for _, f := range s.follow {
		if f.id > after {
			reply.Follow = append(reply.Follow, f.addr)
		}
	}
	return len(reply.Revocations)+len(reply.Follow) > 0
}

func (g *Grantor) serveConfirm(_ context.Context, _ creds.Identity, req *pollRequest, _ []byte) (*wire.Empty, [][]byte, error) {
	g.confirm(req)
	return &wire.Empty{}, nil, nil
}

func (g *Grantor) confirm(req *pollRequest) {
	if len(req.Confirmed) == 0 || req.Grantor != g.id {
		return
	}
	if s := g.knownSession(req.Holder); s != nil {
		for _, c := range req.Confirmed {
			if n := s.numbered(c.ID); n != nil {
				s.confirm(n)
			}
		}
	}
}

func (g *Grantor) serveRenew(_ context.Context, _ creds.Identity, req *renewRequest, _ []byte) (*renewReply, [][]byte, error) {
	if len(req.Shards) > ident.MaxShards {
		return nil, nil, wire.Errorf(wire.Invalid, "a heartbeat names %d shards, and there are at most %d", len(req.Shards), ident.MaxShards)
	}
	for _, shard := range req.Shards {
		if shard >= ident.MaxShards {
			return nil, nil, wire.Errorf(wire.Invalid, "a heartbeat names shard %d, and there are at most %d", shard, ident.MaxShards)
		}
	}
	reply := &renewReply{For: make([]byte, len(req.Shards))}
	terms, digest, now := make([]fsop.Term, len(req.Shards)), uint64(0), g.clock.Now()

	// A table is looked up under the session's lock, so it cannot have given up its seat.
	s := g.knownSession(req.Holder)
	if s == nil {
		s = &session{}
	}
	s.mu.Lock()
	for i, shard := range req.Shards {
		if t := g.places[shard].table.Load(); t == nil {
			reply.For[i] = notHere
			if to := g.places[shard].forward.Load(); to != nil && now.Sub(to.at) < forwardFor {
				reply.Moved = append(reply.Moved, move{shard, to.addr})
			}
		} else if held := s.term(t); held != nil {
			terms[i], reply.For[i] = held.id, byte(s.renew(t, held, now)/renewUnit)
		}
		digest = digestWith(digest, terms[i])
	}
	s.roundTrip = min(req.RoundTrip, longestRoundTrip)
	s.contacts, reply.Poll = req.Contacts, slices.ContainsFunc(s.notices, func(n *notice) bool { return n.away == nil })
	s.mu.Unlock()
	if digest != req.Digest {
		reply.Terms = terms
	}
	return reply, nil, nil
}

func (g *Grantor) serveRenewMany(ctx context.Context, from creds.Identity, many *renewals, _ []byte) (*renewed, [][]byte, error) {
	replies := make([]*renewReply, len(many.Requests))
	for i := range many.Requests {
		replies[i], _, _ = g.serveRenew(ctx, from, &many.Requests[i], nil) // the holder asks directly, and gets the error
	}
	return &renewed{Replies: replies}, nil, nil
}

func (g *Grantor) serveLeave(_ context.Context, _ creds.Identity, req *leaveRequest, _ []byte) (*wire.Empty, [][]byte, error) {
	// The session stays for a while, to refuse requests and handoffs that are still on their way.
	if s := g.lockSession(req.Holder, g.clock.Now()); s != nil {
		s.left = true
		s.mu.Unlock()
		for _, t := range g.tables() {
			t.dismiss(s)
		}
	}
	return &wire.Empty{}, nil, nil
}
