package lease

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/shoal-fs/shoal/internal/clock"
	"github.com/shoal-fs/shoal/internal/creds"
	"github.com/shoal-fs/shoal/internal/fsop"
	"github.com/shoal-fs/shoal/internal/ident"
	"github.com/shoal-fs/shoal/internal/wire"
)

// retellAfter is how soon a holder is told again to follow the same node. Holders follow for longer than this plus a
// lease term, so one notice serves a whole batch of handoffs.
const retellAfter = 15 * time.Second

// session is what a grantor knows of one holder.
type session struct {
	holder   ident.Client
	holdings map[ident.Shard]*holding
	notices  []*notice // unconfirmed, in order of ID
	follow   []followNotice
	wake     chan struct{} // of the waiting poll, if any
	seen     clock.Instant
	left     bool
}

type followNotice struct {
	id noticeID
	forward
}

// session returns the holder's session, or nil if it is new and there is no room.
func (g *Grantor) session(holder ident.Client, now clock.Instant) *session {
	s := g.sessions[holder]
	if s == nil {
		if len(g.sessions) >= maxHolders {
			return nil
		}
		s = &session{holder: holder, holdings: map[ident.Shard]*holding{}}
		g.sessions[holder] = s
	}
	s.seen = now
	return s
}

func (s *session) wakePoll() {
	if s.wake != nil {
		close(s.wake)
		s.wake = nil
	}
}

// find returns the index of the notice, or of the next one.
func (s *session) find(id noticeID) (int, bool) {
	return slices.BinarySearchFunc(s.notices, id, func(n *notice, id noticeID) int { return cmp.Compare(n.ID, id) })
}

func (g *Grantor) tellToFollow(s *session, to forward) {
	s.follow = slices.DeleteFunc(s.follow, func(f followNotice) bool { return to.at.Sub(f.at) >= retellAfter })
	if slices.ContainsFunc(s.follow, func(f followNotice) bool { return f.addr == to.addr }) {
		return
	}
	g.lastNotice++
	s.follow = append(s.follow, followNotice{g.lastNotice, to})
	s.wakePoll()
}

func (g *Grantor) servePoll(ctx context.Context, _ creds.Identity, req *pollRequest, _ []byte) (*pollReply, [][]byte, error) {
	after := req.After
	if req.Grantor != g.id {
		after = 0
	}
	g.mu.Lock()
	s := g.session(req.Holder, g.clock.Now())
	if s == nil || g.closed.Err() != nil {
		g.mu.Unlock()
		return nil, nil, wire.Errorf(wire.Busy, "this node takes no more lease holders")
	}
	g.confirm(req)
	if reply := g.news(s, after); len(reply.Revocations)+len(reply.Follow) > 0 {
		g.mu.Unlock()
		return reply, nil, nil
	}
	s.wakePoll()
	wake := make(chan struct{})
	s.wake = wake
	g.mu.Unlock()

	select {
	case <-wake:
	case <-time.After(pollWait):
	case <-ctx.Done():
	case <-g.closed.Done():
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.news(s, after), nil, nil
}

func (g *Grantor) news(s *session, after noticeID) *pollReply {
	reply := &pollReply{Grantor: g.id, Through: g.lastNotice}
	first, _ := s.find(after + 1)
	unsent := s.notices[first:]
	if len(unsent) > maxPollBatch {
		unsent = unsent[:maxPollBatch]
		reply.Through = unsent[maxPollBatch-1].ID
	}
	for _, n := range unsent {
		reply.Revocations = append(reply.Revocations, n.revocation)
	}
	for _, f := range s.follow {
		if f.id > after {
			reply.Follow = append(reply.Follow, f.addr)
		}
	}
	return reply
}

func (g *Grantor) serveConfirm(_ context.Context, _ creds.Identity, req *pollRequest, _ []byte) (*wire.Empty, [][]byte, error) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.confirm(req)
	return &wire.Empty{}, nil, nil
}

func (g *Grantor) confirm(req *pollRequest) {
	s := g.sessions[req.Holder]
	if s == nil || req.Grantor != g.id {
		return
	}
	for _, c := range req.Confirmed {
		if i, open := s.find(c.ID); open {
			s.notices[i].settle(c.Pages)
		}
	}
}

func (g *Grantor) serveRenew(_ context.Context, _ creds.Identity, req *renewRequest, _ []byte) (*renewReply, [][]byte, error) {
	if len(req.Shards) > ident.MaxShards {
		return nil, nil, wire.Errorf(wire.Invalid, "a heartbeat names %d shards, and there are at most %d", len(req.Shards), ident.MaxShards)
	}
	reply := &renewReply{For: make([]byte, len(req.Shards))}
	terms := make([]fsop.Term, len(req.Shards))
	var digest uint64

	g.mu.Lock()
	defer g.mu.Unlock()
	now := g.clock.Now()
	var holdings map[ident.Shard]*holding
	if s := g.sessions[req.Holder]; s != nil {
		holdings = s.holdings
	}
	for i, shard := range req.Shards {
		if h := holdings[shard]; h != nil {
			terms[i] = h.term
			reply.For[i] = byte(h.renew(now) / renewUnit)
		} else if g.tables[shard] == nil {
			reply.For[i] = notHere
			if to, moved := g.forwards[shard]; moved && now.Sub(to.at) < forwardFor {
				reply.Moved = append(reply.Moved, move{shard, to.addr})
			}
		}
		digest = digestWith(digest, terms[i])
	}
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
	g.mu.Lock()
	defer g.mu.Unlock()
	// The session stays for a while, to refuse requests and handoffs that are still on their way.
	if s := g.session(req.Holder, g.clock.Now()); s != nil {
		s.left = true
		for _, h := range s.holdings {
			h.end()
		}
	}
	return &wire.Empty{}, nil, nil
}
