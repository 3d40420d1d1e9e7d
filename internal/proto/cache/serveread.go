package cache

import (
	"context"
	"errors"

	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/proto/chunk"
)

// A read of a popular chunk that is longer than redirectBlocks is sent to one of its copies.
const redirectBlocks = 4

// servedRead is a client's read on its node.
type servedRead struct {
	*Service
	request *readRequest
	reply   readReply
	answer  func(*readReply, [][]byte, error)
}

func (s *Service) handleRead(ctx context.Context, _ creds.Identity, request *readRequest, _ []byte, answer func(*readReply, [][]byte, error)) {
	first, count := int(request.First), int(request.Count)
	if request.Name.Ino == 0 || count == 0 || first+count > blocksPerChunk {
		answer(nil, nil, wire.Errorf(wire.Invalid, "%v has no %d blocks from block %d", request.Name, count, first))
		return
	}
	if request.Keep {
		wire.WillWait(ctx)
		if err := s.keep(ctx, request.Name); err != nil {
			answer(nil, nil, err)
			return
		}
	}
	// A reader may ask for more than the chunk has, which must not make a small chunk look popular.
	size := count * chunk.BlockSize
	whole, inMemory := s.local.memory.peek(request.Name)
	if inMemory {
		size = len(whole.Blocks(first, count).Data)
	}
	read := &servedRead{Service: s, request: request, answer: answer}
	switch {
	case read.redirect(size):
	case !inMemory && read.startOnDisk(ctx):
	case !inMemory || size > borrowedBlocks*chunk.BlockSize:
		wire.WillWait(ctx)
		fallthrough
	default:
		read.serve(ctx)
	}
}

// redirect counts the demand for so many bytes, and reports whether it has sent the reader to the chunk's copies.
func (r *servedRead) redirect(size int) bool {
	request, p := r.request, r.placements.current()
	zones := p.zones
	if request.Near {
		zones = 1
	}
	if request.isNew() {
		r.reply.Spread = deservedSpread(r.heat.note(placeHash(request.Name), size), request.Spread, zones)
	}
	if r.reply.Spread > 0 && request.Spread == 0 && request.MayRedirect && size > redirectBlocks*chunk.BlockSize && len(p.caching) > 1 {
		r.redirects.Add(1)
		r.reply.Redirect = true
		r.answer(&r.reply, nil, nil)
		return true
	}
	return false
}

// startOnDisk reports whether a short read has begun, and so will be answered.
func (r *servedRead) startOnDisk(ctx context.Context) bool {
	first, count, skip, length := int(r.request.First), int(r.request.Count), int(r.request.Skip), int(r.request.Length)
	from := first*chunk.BlockSize + skip
	return length > 0 && skip+length <= count*chunk.BlockSize && r.local.startPart(r.request.Name, from, from+length, func(part diskPart, found bool) {
		if !found {
			go r.serve(ctx)
			return
		}
		r.noteHit(first, count)
		r.reply.Cut, r.reply.Sum, r.reply.buffer = true, part.sum, part.buffer
		r.send([][]byte{part.data})
	})
}

// serve answers from wherever the blocks are.
func (r *servedRead) serve(ctx context.Context) {
	request, reply := r.request, &r.reply
	wanted := fillRequest{Name: request.Name, Spread: request.Spread > 0}
	blocks, buffer, err := r.blocks(ctx, wanted, int(request.First), int(request.Count), request.Referral, waitTurn)
	if reply.buffer = buffer; err == nil {
		r.send(cutReply(request, reply, blocks))
		return
	}
	r.ahead.noteRead(request.Name)
	if reply.Lenders, reply.Missed = errors.AsType[referralError](err); reply.Missed {
		err = nil
	}
	r.answer(reply, nil, err)
}

func (r *servedRead) send(payload [][]byte) {
	r.ahead.noteRead(r.request.Name)
	r.servedBytes.Add(uint64(len(payload[0])))
	if r.request.isNew() {
		r.demand.add(r.request.Name, pointsOf(int(r.request.Count)))
	}
	r.copies.add(-copyRepays * float64(len(payload[0])))
	r.answer(&r.reply, payload, nil)
}
