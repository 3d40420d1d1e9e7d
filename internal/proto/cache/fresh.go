package cache

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/level"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/proto/chunk"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// Bytes that only the log has come from its replica in the reader's zone, if the owner names one, and otherwise from the owner.

// freshTimeout is how long an owner or a replica gets. A cache node may have the bytes even if the owner is gone.
const freshTimeout = 500 * time.Millisecond

// nearReplicas remembers where the owners of a few files have sent this reader, which saves asking them for each read.
type nearReplicas [64]atomic.Pointer[nearReplica]

type nearReplica struct {
	ino  ident.Ino
	addr string
}

// ReadFresh tries once to get bytes of a chunk from the log, and returns nil if the caches must be asked.
func (r *Reader) ReadFresh(ctx context.Context, name chunk.Name, offset, length int) []byte {
	request := &fsop.FreshRequest{Name: name, Offset: uint32(offset), Length: uint32(length), Zone: r.options.Zone}
	remembered := &r.replicas[placeHash(chunk.Name{Ino: name.Ino})%nameHash(len(r.replicas))]
	near := remembered.Load()
	for range 2 {
		if near != nil && near.ino == name.Ino && length >= fsop.LeastNearRead {
			if data := r.watchdog.readNear(ctx, near.addr, request); data != nil {
				return data
			}
			remembered.CompareAndSwap(near, nil)
		}
		reply, data, err := callFresh(ctx, fsop.ReadFresh, r.options.Client, r.options.Router.Addr(name.Ino.Shard()), request)
		if err != nil || reply.Near == "" {
			return data
		}
		near, request.Zone = &nearReplica{name.Ino, reply.Near}, ""
		remembered.Store(near)
	}
	return nil
}

// callFresh verifies the bytes of a reply that names no replica.
func callFresh(ctx context.Context, method wire.Method[fsop.FreshRequest, fsop.FreshReply], client *wire.Client, addr string, request *fsop.FreshRequest) (*fsop.FreshReply, []byte, error) {
	ctx, cancel := context.WithTimeout(ctx, freshTimeout*time.Duration(max(1, request.Length/fsop.MaxIO)))
	defer cancel()
	reply, data, err := method.Call(ctx, client, addr, request)
	if err == nil && reply.Near == "" && (len(data) != int(request.Length) || chunk.Sum(data) != reply.Sum) {
		err = errBadCopy
	}
	if err != nil {
		return nil, nil, err
	}
	return reply, data, nil
}

// readNear returns nil if the replica fails, or has lately been silent.
func (w *watchdog) readNear(ctx context.Context, addr string, request *fsop.FreshRequest) (data []byte) {
	if w.trusts(addr) {
		_ = w.call(ctx, addr, 1, func(ctx context.Context) (err error) {
			_, data, err = callFresh(ctx, fsop.ReadNear, w.client, addr, request)
			return err
		})
	}
	return data
}

// isInLog reports whether a chunk's owner promptly says that only the log has it. It asks by reading none of its bytes.
func (s *Service) isInLog(ctx context.Context, name chunk.Name) bool {
	if !s.readsNear() {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, pingAfter)
	defer cancel()
	_, _, err := fsop.ReadFresh.Call(ctx, s.peers, s.placements.router.Addr(name.Ino.Shard()), &fsop.FreshRequest{Name: name})
	return err == nil
}

func (s *Service) readsNear() bool { return level.NearReads.Open(s.placements.current().table.Level) }

// askOwner returns a chunk's place in a pack, or else its bytes. If those fail their checksums, the error is errBadCopy.
func (s *Service) askOwner(ctx context.Context, name chunk.Name) (chunk.Location, chunk.Summed, error) {
	for refer := s.readsNear(); ; refer = false {
		var reply *fsop.LocateReply
		var payload []byte
		err := s.placements.router.Do(ctx, name.Ino.Shard(), func(ctx context.Context, addr string) (err error) {
			if refer {
				reply, payload, err = fsop.LocateNear.Call(ctx, s.peers, addr, &fsop.LocateRequest{Name: name, Zone: s.self.zone})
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
		if data := s.watchdog.readNear(ctx, reply.Near, &fsop.FreshRequest{Name: name, Length: reply.Length}); data != nil {
			s.fromOwner.Add(1)
			return chunk.Location{}, chunk.AddSums(name, data), nil
		}
	}
}
