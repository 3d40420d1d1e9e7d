package cache

import (
	"context"
	"errors"
	"fmt"

	"github.com/shoal-fs/shoal/internal/base/rule"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/proto/chunk"
)

// RuleVerifyReplies keeps a bit that flipped in one node's memory from reaching a program or another cache.
var RuleVerifyReplies = rule.Declare("blocks from a cache node are checked against their checksums")

// errBadCopy differs from wire.Corrupt, which says that there is no good copy.
var errBadCopy = errors.New("a cache node sent a bad copy")

// verifyReply checks the blocks that addr sent. If they are bad, it has that node check its own copy.
func verifyReply(ctx context.Context, client *wire.Client, addr string, name chunk.Name, first, count int, payload []byte) (chunk.Summed, error) {
	if !RuleVerifyReplies.Kept() {
		length := dataLength(len(payload))
		return chunk.Summed{First: first, Data: payload[:length], Sums: payload[length:]}, nil
	}
	blocks, err := chunk.Verify(name, first, payload)
	if err == nil && len(blocks.Data) <= count*chunk.BlockSize {
		return blocks, nil
	}
	_, _, _ = recheckMethod.Call(ctx, client, addr, &name) // if this fails, the next reader tries
	return chunk.Summed{}, fmt.Errorf("%w of %v: %s", errBadCopy, name, addr)
}

func cut(data []byte, skip, length int) []byte {
	return data[min(skip, len(data)):min(skip+length, len(data))]
}

// cutReply returns the payload of a read. A part of its blocks gets a checksum of its own, before the blocks are checked
// against theirs, so that no moment is covered by neither. Damaged blocks go whole, for the reader to reject.
func cutReply(request *readRequest, reply *readReply, blocks chunk.Summed) [][]byte {
	part := cut(blocks.Data, int(request.Skip), int(request.Length))
	if request.Length == 0 || len(part) == len(blocks.Data) {
		return blocks.Parts()
	}
	if reply.Sum = chunk.Sum(part); RuleVerifyReplies.Kept() && blocks.Check(request.Name) != nil {
		return blocks.Parts()
	}
	reply.Cut = true
	return [][]byte{part}
}

func verifyCut(addr string, request *readRequest, reply *readReply, payload []byte) error {
	if len(payload) > int(request.Length) || chunk.Sum(payload) != reply.Sum {
		return fmt.Errorf("%w of %v: %s", errBadCopy, request.Name, addr)
	}
	return nil
}

// final reports whether asking again or elsewhere would give the same error. An errno refuses a project's credential.
func final(err error) bool {
	return wire.Is(err, wire.Stale) || wire.Is(err, wire.Corrupt) || wire.Is(err, wire.BucketDenied) || wire.Is(err, wire.Posix)
}
