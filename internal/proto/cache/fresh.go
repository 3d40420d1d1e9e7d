package cache

import (
	"context"
	"sync/atomic"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/proto/chunk"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// Bytes that only the log has come from its replica in the reader's zone, if the owner names one, and otherwise from the owner.

// nearReplicas remembers where the owners of a few files have sent this reader, which saves asking them for each read.
type nearReplicas [64]atomic.Pointer[nearReplica]

type nearReplica struct {
	ino  ident.Ino
	addr string
}

// ReadFresh tries once to get bytes of a chunk from the log, and returns nil if the caches must be asked. lent is as in Borrow.
func (r *Reader) ReadFresh(ctx context.Context, name chunk.Name, offset, length int, lent *wire.Lent) []byte {
	request := &fsop.FreshRequest{Name: name, Offset: uint32(offset), Length: uint32(length), Zone: r.options.Zone}
	remembered := &r.replicas[placeHash(chunk.Name{Ino: name.Ino})%nameHash(len(r.replicas))]
	near := remembered.Load()
	for range 2 {
		if near != nil && near.ino == name.Ino && length >= fsop.LeastNearRead {
			if data, _ := r.watchdog.callFresh(ctx, fsop.ReadNear, near.addr, request, lent); data != nil {
				return data
			}
			remembered.CompareAndSwap(near, nil)
		}
		data, addr := r.watchdog.callFresh(ctx, fsop.ReadFresh, r.options.Router.Addr(name.Ino.Shard()), request, lent)
		if addr == "" {
			return data
		}
		near, request.Zone = &nearReplica{name.Ino, addr}, ""
		remembered.Store(near)
	}
	return nil
}

// ownerStretch is the patience with an owner. A cache node would have to ask the same owner, and for the whole chunk.
const ownerStretch = 7

// callFresh verifies the bytes of a reply that names no replica.
func (w *watchdog) callFresh(ctx context.Context, method wire.Method[fsop.FreshRequest, fsop.FreshReply], addr string, request *fsop.FreshRequest, lent *wire.Lent) (data []byte, near string) {
	if !w.trusts(addr) {
		return nil, ""
	}
	stretch := 1
	if method.ID == fsop.ReadFresh.ID {
		stretch = ownerStretch
	}
	_ = w.read(ctx, addr, stretch, int(request.Length), func(ctx context.Context, lane wire.Lane) (int, error) { // The caller has another way.
		reply, payload, err := method.In(lane).Borrow(ctx, w.client, addr, request, lent)
		if err != nil {
			return 0, err
		}
		if near = reply.Near; len(payload) == int(request.Length) && chunk.Sum(payload) == reply.Sum {
			data = payload
		}
		return len(data), nil
	})
	return data, near
}

// isInLog reports whether a chunk's owner promptly says that only the log has it. It asks by reading none of its bytes.
func (s *Service) isInLog(ctx context.Context, name chunk.Name) bool {
	hash := hashName(name)
	flushed := &s.flushed[hash%nameHash(len(s.flushed))]
	if flushed.Load() == uint64(hash) {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, pingAfter)
	defer cancel()
	_, _, err := fsop.ReadFresh.Call(ctx, s.peers, s.placements.router.Addr(name.Ino.Shard()), &fsop.FreshRequest{Name: name})
	if wire.Is(err, wire.Stale) {
		flushed.Store(uint64(hash))
	}
	return err == nil
}

// askOwner returns a chunk's place in a pack, or else its bytes. If those fail their checksums, the error is errBadCopy.
// The packed parts of a changed or cloned chunk come from the bucket too, unless a reader would wait for that.
func (s *Service) askOwner(ctx context.Context, name chunk.Name, f *flight) (chunk.Location, chunk.Summed, error) {
	unawaited := f.reach == ownZone
	fromPacks := unawaited || f.overtaken
	for refer := true; ; refer = false {
		var reply *fsop.LocateReply
		var payload []byte
		err := s.placements.router.Do(ctx, name.Ino.Shard(), func(ctx context.Context, addr string) (err error) {
			if refer {
				reply, payload, err = fsop.LocateNear.Call(ctx, s.peers, addr, &fsop.LocateRequest{Name: name, Zone: s.self.zone, FromPacks: fromPacks, Unawaited: unawaited})
			} else {
				reply, payload, err = fsop.Locate.Call(ctx, s.peers, addr, &name)
			}
			return err
		})
		switch {
		case err != nil:
			return chunk.Location{}, chunk.Summed{}, err
		case reply.Location != (chunk.Location{}):
			return reply.Location, chunk.Summed{}, nil
		case reply.Near == "":
			whole, err := chunk.Verify(name, 0, payload)
			if err != nil {
				return chunk.Location{}, whole, errBadCopy
			}
			s.fromOwner.Add(1)
			return chunk.Location{}, whole, nil
		}
		if f.overtaken {
			f.announce(chunk.Location{}, int(reply.Length))
		}
		if data, _ := s.watchdog.callFresh(ctx, fsop.ReadNear, reply.Near, &fsop.FreshRequest{Name: name, Length: reply.Length, FromPacks: fromPacks}, nil); data != nil {
			s.fromOwner.Add(1)
			return chunk.Location{}, chunk.AddSums(name, data), nil
		}
	}
}

// tileFromOwner tries once to get some blocks of a chunk of a length, which a replica is still putting together.
func (s *Service) tileFromOwner(ctx context.Context, name chunk.Name, length, first, count int) (chunk.Summed, bool) {
	from, to := first*chunk.BlockSize, min((first+count)*chunk.BlockSize, length)
	if from >= to {
		return chunk.Summed{}, false
	}
	request := &fsop.FreshRequest{Name: name, Offset: uint32(from), Length: uint32(to - from), FromPacks: true}
	data, _ := s.watchdog.callFresh(ctx, fsop.ReadFresh, s.placements.router.Addr(name.Ino.Shard()), request, nil)
	return chunk.SumBlocks(name, first, data), data != nil
}
