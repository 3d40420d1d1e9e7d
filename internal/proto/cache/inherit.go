package cache

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"

	"golang.org/x/time/rate"

	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/proto/chunk"
)

// After a resize most chunks have a new holder, and a few old holders have them all. A small read does not wait for its
// whole chunk to move: the new holder borrows just those blocks, and takes the chunk when the old one has time.
const (
	borrowedBlocks = 8

	// mostPeeks bounds the work that a node does at once for its successors. Beyond it they go to the bucket.
	mostPeeks = 64
	// mostUnhurried is how many chunks that no reader waits for a node takes, and how many it gives, at once.
	mostUnhurried = 2
)

var errNotHeld = errors.New("no earlier holder has the chunk")

// inheritance counts the transfers that are under way, and paces those that no reader waits for.
type inheritance struct {
	peeks, giving      atomic.Int32
	sending, receiving *rate.Limiter
}

func newPace() *rate.Limiter { return rate.NewLimiter(rate.Limit(wire.BackgroundRate()), 2*chunk.Size) }

// within counts one more transfer, unless that would be over the limit.
func within(count *atomic.Int32, limit int32) bool {
	if count.Add(1) > limit {
		count.Add(-1)
		return false
	}
	return true
}

// borrow gets a few blocks from a chunk's earlier holder, and sees to it that the chunk follows.
func (s *Service) borrow(ctx context.Context, name chunk.Name, first, count int) (chunk.Summed, error) {
	p := s.placement()
	got, err := s.fromPreviousHolder(ctx, p, &peekRequest{Name: name, First: uint16(first), Count: uint16(count)})
	switch {
	case err != nil:
	case got.whole:
		s.local.put(name, got.blocks)
	default:
		s.mu.Lock()
		defer s.mu.Unlock()
		if _, taking := s.takes[name]; !taking && len(s.takes) < mostUnhurried && s.ctx.Err() == nil {
			s.takes[name] = struct{}{}
			s.running.Go(func() { s.take(got.from, name) })
		}
	}
	return got.blocks, err
}

// take moves a chunk here in the background. If its holder is busy, a later read tries again.
func (s *Service) take(from string, name chunk.Name) {
	ctx, cancel := context.WithTimeout(s.ctx, flightTimeout)
	defer cancel()
	if got, err := s.peek(ctx, from, &peekRequest{Name: name, Count: blocksPerChunk, Unhurried: true}); err == nil {
		s.local.put(name, got.blocks)
		_ = s.inherit.receiving.WaitN(ctx, len(got.blocks.Data)) // only holds back the next
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.takes, name)
}

// peeked is what another node had.
type peeked struct {
	blocks chunk.Summed
	whole  bool
	from   string
}

func (s *Service) fromPreviousHolder(ctx context.Context, p *placement, request *peekRequest) (peeked, error) {
	if len(p.caching) == 0 {
		return peeked{}, errNotHeld
	}
	select {
	case <-s.learned:
	case <-ctx.Done():
	}
	failure := errNotHeld
	hash := placeHash(request.Name)
	holders := s.history.holders(hash)
	if present := p.caching.best(hash, anyMember).name; request.Count <= borrowedBlocks && !slices.Contains(holders, present) {
		holders = slices.Insert(holders, 0, present) // for a reader that has spread or failed over to this node
	}
	for _, holder := range holders {
		addr := p.addrs[holder]
		if holder == s.self.name || addr == "" || !s.watchdog.trusts(addr) {
			continue
		}
		got, err := s.peek(ctx, addr, request)
		if err == nil {
			return got, nil
		}
		if wire.Is(err, wire.Busy) {
			failure = err
		}
	}
	return peeked{}, failure
}

func (s *Service) peek(ctx context.Context, addr string, request *peekRequest) (got peeked, err error) {
	method := peekMethod
	if request.Count > borrowedBlocks {
		method = takeMethod
	}
	got.from = addr
	got.blocks, err = s.ask(ctx, addr, 1, request.Name, int(request.First), int(request.Count), func(ctx context.Context) ([]byte, error) {
		reply, payload, err := method.Call(ctx, s.peers, addr, request)
		if err != nil {
			return nil, err
		}
		if got.whole = reply.Whole; !reply.Found {
			return nil, errNotHeld
		}
		return payload, nil
	})
	if err == nil && got.whole {
		s.fromPrevious.Add(1)
	}
	return got, err
}

func (s *Service) handlePeek(ctx context.Context, _ creds.Identity, request *peekRequest, _ []byte) (*peekReply, [][]byte, error) {
	first, count := int(request.First), int(request.Count)
	if count == 0 || first+count > blocksPerChunk {
		return nil, nil, wire.Errorf(wire.Invalid, "%v has no %d blocks from block %d", request.Name, count, first)
	}
	transfers, limit := &s.inherit.peeks, int32(mostPeeks)
	if request.Unhurried {
		transfers, limit = &s.inherit.giving, mostUnhurried
	}
	if !within(transfers, limit) {
		return nil, nil, wire.Errorf(wire.Busy, "node %s is handing over too many chunks at once", s.self.name)
	}
	// One block more than was asked for shows whether the chunk goes on.
	blocks, found := s.local.get(request.Name, first, min(count+1, blocksPerChunk-first))
	reply := &peekReply{Found: found, Whole: found && first == 0 && len(blocks.Data) <= count*chunk.BlockSize}
	defer transfers.Add(-1)
	if request.Unhurried && found {
		if err := s.inherit.sending.WaitN(ctx, len(blocks.Data)); err != nil {
			return nil, nil, err
		}
	}
	if !found {
		return reply, nil, nil
	}
	return reply, blocks.Blocks(first, count).Parts(), nil
}
