package fsclient

import (
	"context"
	"time"

	"github.com/shoal-fs/shoal/internal/proto/chunk"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

const (
	// minFreshRead keeps tiles away from the owner, which reads whole records of its log for any part of one.
	minFreshRead = 64 << 10
	// freshTimeout is how long the owner gets. A cache node may have the bytes even if the owner is gone.
	freshTimeout = 500 * time.Millisecond
)

// readFresh tries once to get an extent from the owner's log, and returns nil if the caches must be asked.
func (c *Client) readFresh(ctx context.Context, name chunk.Name, e *extent) []byte {
	id := windowID(name, 0)
	flushed := bucketOf(c.data.flushed[:], id)
	if flushed.Load() == id {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, freshTimeout)
	defer cancel()
	req := &fsop.FreshRequest{Name: name, Offset: uint32(e.from), Length: uint32(e.to - e.from)}
	reply, data, err := fsop.ReadFresh.Call(ctx, c.wire, c.router.Addr(name.Ino.Shard()), req)
	if err != nil || chunk.Sum(data) != reply.Sum {
		flushed.Store(id)
		return nil
	}
	c.freshBytes.Add(uint64(len(data)))
	return data
}
