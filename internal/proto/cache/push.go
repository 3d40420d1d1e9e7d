package cache

import (
	"context"
	"iter"
	"slices"
	"sync"
	"time"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/limit"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/proto/chunk"
)

const (
	insertBacklogBytes = 256 << 20

	// One push ends once it has pushBytes or pushChunks.
	pushChunks = 1024
	// Nobody waits for a push, so it is more patient than a read.
	pushStretch = 8
	linkPoll    = 20 * time.Millisecond

	// A leaving node pushes at most leaveMemories times its memory.
	leaveMemories = 4
)

var (
	pushBytes = limit.Declare("bytes in a push", 2<<20, 4<<10)
	// leaveStepBytes is what a leaving node pushes at a time.
	leaveStepBytes = limit.Declare("bytes in a step of a leaving cache", 32<<20, 16<<10)
)

// Insert sends a whole chunk that has just been written to its holder in this zone, in the background. It never blocks. If too
// many are waiting, it is Hold. Nobody may change the chunk afterwards.
func (s *Service) Insert(name chunk.Name, whole chunk.Summed) {
	if !s.enqueue(named{name: name, whole: whole, queue: expected, zone: s.self.zone}) {
		s.Hold(name, whole)
	}
}

// Hold caches a chunk that has just been written on this node, which owns its file. That takes nothing of the link, and a
// reader asks the owner before it turns to the bucket.
func (s *Service) Hold(name chunk.Name, whole chunk.Summed) {
	if whole = whole.Clone(); whole.Check(name) == nil { // The copy frees the rest of its pack, which may have lost blocks.
		s.local.putIn(name, whole, expected, expected)
	}
}

func (s *Service) enqueue(item named) (taken bool) {
	if taken = s.inserts.add(item); !taken {
		s.droppedInserts.Add(1)
	}
	return taken
}

// YieldTo has the chunks that wait for other nodes stay here while busy reports that the link has better things to carry.
func (s *Service) YieldTo(busy func() bool) { s.linkBusy.Store(&busy) }

// awaitLink returns once a push to addr would delay nothing that YieldTo has named.
func (s *Service) awaitLink(ctx context.Context, addr string) error {
	for busy := s.linkBusy.Load(); busy != nil && addr != s.placement().addrs[s.self.name] && (*busy)(); {
		if err := clock.Sleep(ctx, linkPoll); err != nil {
			return err
		}
	}
	return nil
}

// Leave saves the list of this node's hot chunks, and pushes them to their next holders, the hottest first, until it is
// done or ctx ends. The service keeps answering, so nothing needs undoing if the node stays after all.
func (s *Service) Leave(ctx context.Context) {
	s.leave(ctx, leaveMemories*s.local.memory.capacity, manner{leaving: true}, s.local.hottest)
}

// leave is Leave for up to so many bytes of some chunks.
func (s *Service) leave(ctx context.Context, left int64, how manner, chunks iter.Seq2[chunk.Name, chunk.Summed]) {
	var saving sync.WaitGroup
	defer saving.Wait()
	saving.Go(func() {
		ctx, cancel := context.WithTimeout(ctx, leavingSave)
		defer cancel()
		s.warmer.save(ctx, false)
	})
	var step []named
	stepBytes := 0
	for name, whole := range chunks {
		item := named{name: name, whole: whole, queue: how.into, zone: s.self.zone}
		step, stepBytes, left = append(step, item), stepBytes+item.size()+backlogEntryOverhead, left-int64(item.size())
		if left <= 0 || ctx.Err() != nil {
			break
		}
		if leaveStepBytes.Reached(stepBytes) {
			s.distribute(ctx, step, how)
			step, stepBytes = nil, 0
		}
	}
	s.distribute(ctx, step, how)
}

// leaving reports whether this node is in the cluster, and no longer among those that chunks are placed on.
func (s *Service) leaving() bool {
	p := s.placement()
	return p.addrs[s.self.name] != "" && !slices.ContainsFunc(p.caching, func(m member) bool { return m.name == s.self.name })
}

// manner says how chunks are pushed.
type manner struct {
	leaving  bool  // This node keeps none of them, and offers each before it sends it.
	yielding bool  // They wait for the link, as YieldTo describes.
	into     queue // The chunks that leave pushes start there.
}

// distribute sends chunks to their holders, all holders at once. A holder that fails loses its share.
func (s *Service) distribute(ctx context.Context, items []named, how manner) {
	p, shares := s.placement(), map[*member][]named{}
	for _, item := range items {
		holder := p.caching.nearest(placeHash(item.name), item.zone, func(m *member) bool {
			return (!how.leaving || m.name != s.self.name) && s.watchdog.trusts(m.addr)
		})
		shares[holder] = append(shares[holder], item)
	}
	var sending sync.WaitGroup
	for i := range p.caching {
		if holder := &p.caching[i]; len(shares[holder]) > 0 {
			sending.Go(func() {
				if err := s.send(ctx, holder.addr, shares[holder], how); err != nil && ctx.Err() == nil {
					s.log.Debug("chunks did not reach their cache node", "node", holder.name, "error", err)
				}
			})
		}
	}
	sending.Wait()
}

func (s *Service) send(ctx context.Context, addr string, items []named, how manner) error {
	for len(items) > 0 {
		if how.yielding {
			if err := s.awaitLink(ctx, addr); err != nil {
				return err
			}
		}
		count, size := 0, 0
		for ; count < min(len(items), pushChunks) && !pushBytes.Reached(size); count++ {
			size += items[count].size()
		}
		err := s.watchdog.call(ctx, addr, pushStretch, func(ctx context.Context) (err error) {
			batch := items[:count]
			if how.leaving { // after a cluster has grown and shrunk, the holder may still have most of them
				if batch, err = s.offer(ctx, addr, batch); err != nil || len(batch) == 0 {
					return err
				}
			}
			return s.push(ctx, addr, batch)
		})
		if err != nil {
			return err
		}
		items = items[count:]
	}
	return nil
}

func describe(items []named) *pushRequest {
	request := &pushRequest{}
	for _, item := range items {
		request.Names, request.Sizes = append(request.Names, item.name), append(request.Sizes, uint32(item.size()))
		request.Written = append(request.Written, item.queue == expected)
		request.Proven = append(request.Proven, item.queue == protected)
	}
	return request
}

func (s *Service) offer(ctx context.Context, addr string, items []named) (wanted []named, err error) {
	reply, _, err := offerMethod.Call(ctx, s.peers, addr, describe(items))
	if err != nil {
		return nil, err
	}
	if len(reply.Wanted) != len(items) {
		return nil, wire.Errorf(wire.Invalid, "%s gave %d answers to an offer of %d chunks", addr, len(reply.Wanted), len(items))
	}
	for i, item := range items {
		if reply.Wanted[i] {
			wanted = append(wanted, item)
		}
	}
	return wanted, nil
}

func (s *Service) push(ctx context.Context, addr string, items []named) error {
	var payload [][]byte
	for _, item := range items {
		payload = append(payload, item.whole.Parts()...)
	}
	_, _, err := pushMethod.Call(ctx, s.peers, addr, describe(items), payload...)
	if err == nil {
		s.pushed.Add(uint64(len(items)))
	}
	return err
}
