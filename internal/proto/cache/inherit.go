package cache

import (
	"context"
	"errors"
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

	// mostPeeks bounds the work that a node does at once for those who borrow. Beyond it they go to the bucket.
	mostPeeks = 1024
	// mostUnhurried is how many chunks that no reader waits for a node takes, and how many it gives, at once.
	mostUnhurried = 2
)

var (
	errNotHeld  = errors.New("no other node has the chunk")
	errHeldNear = errors.New("a node of this zone may have the chunk")
)

// inheritance counts the transfers that are under way, and paces those that no reader waits for.
type inheritance struct {
	peeks, giving, taking atomic.Int32
	sending, receiving    *rate.Limiter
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

// borrow gets blocks from another node that has them, and sees to it that the chunk follows. A large read does not borrow
// within its zone, since the next reads will need the rest of the chunk at once. Nor does it cross zones for what its zone's replica has.
func (s *Service) borrow(ctx context.Context, name chunk.Name, first, count int, stage referral) (chunk.Summed, error) {
	lenders, far := s.lenders(s.informedPlacement(ctx), name)
	if count > borrowedBlocks {
		if s.mayHave(ctx, lenders, name) {
			return chunk.Summed{}, errHeldNear
		}
		if stage == referable && s.isInLog(ctx, name) {
			return chunk.Summed{}, errNotHeld
		}
		lenders = nil
	}
	if stage != referable {
		lenders, far = append(lenders, far...), nil
	}
	got, err := s.peekAmong(ctx, lenders, &peekRequest{Name: name, First: uint16(first), Count: uint16(count)})
	switch {
	case len(far) > 0 && errors.Is(err, errNotHeld):
		return chunk.Summed{}, s.refer(name, count, far)
	case err != nil:
		return chunk.Summed{}, err
	case got.whole:
		s.local.put(name, got.blocks)
	default:
		s.follow(name, s.demand.of(name)+pointsOf(count), got.from)
	}
	s.tiles.note(first, count, true)
	s.borrowed.Add(1)
	return got.blocks, nil
}

// take moves a chunk here, unless its lender is busy.
func (s *Service) take(lender *member, name chunk.Name) {
	ctx, cancel := context.WithTimeout(s.ctx, flightTimeout)
	defer cancel()
	if got, err := s.peek(ctx, lender, &peekRequest{Name: name, Count: blocksPerChunk, Unhurried: true}); err == nil {
		s.local.put(name, got.blocks)
		_ = s.inherit.receiving.WaitN(ctx, len(got.blocks.Data)) // only holds back the next
	}
}

// peeked is what another node had.
type peeked struct {
	blocks chunk.Summed
	whole  bool
	from   *member
}

// peekAmong asks the lenders in turn. It fails with wire.Busy if one was too busy to look, and otherwise with errNotHeld.
func (s *Service) peekAmong(ctx context.Context, lenders []*member, request *peekRequest) (peeked, error) {
	failure := errNotHeld
	var silent shunned
	for _, lender := range lenders {
		if silent.has(lender) || !s.watchdog.trusts(lender.addr) {
			continue
		}
		switch got, err := s.peek(ctx, lender, request); {
		case err == nil:
			return got, nil
		case wire.Is(err, wire.Busy):
			failure = err
		default:
			silent.note(lender, err)
		}
	}
	return peeked{}, failure
}

// mayHave reports whether one of the lenders has a chunk, or was too busy to look.
func (s *Service) mayHave(ctx context.Context, lenders []*member, name chunk.Name) bool {
	_, err := s.peekAmong(ctx, lenders, &peekRequest{Name: name, Count: 1, OnlyAsks: true})
	return !errors.Is(err, errNotHeld)
}

func (s *Service) peek(ctx context.Context, lender *member, request *peekRequest) (got peeked, err error) {
	method := peekMethod
	if request.Count > borrowedBlocks {
		method = takeMethod
	}
	got.from = lender
	got.blocks, err = s.ask(ctx, lender.addr, 1, request.Name, int(request.First), int(request.Count), func(ctx context.Context) ([]byte, error) {
		reply, payload, err := method.Call(ctx, s.peers, lender.addr, request)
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
	if request.OnlyAsks {
		_, found := s.local.renew(request.Name)
		return &peekReply{Found: found}, nil, nil
	}
	transfers, limit := &s.inherit.peeks, int32(mostPeeks)
	if request.Unhurried {
		transfers, limit = &s.inherit.giving, mostUnhurried
	}
	if !within(transfers, limit) {
		return nil, nil, wire.Errorf(wire.Busy, "node %s is handing over too many chunks at once", s.self.name)
	}
	// One block more than was asked for shows whether the chunk goes on.
	blocks, buffer, found := s.local.lend(request.Name, first, min(count+1, blocksPerChunk-first))
	reply := &peekReply{Found: found, Whole: found && first == 0 && len(blocks.Data) <= count*chunk.BlockSize, buffer: buffer, forFlush: request.ForFlush}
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
