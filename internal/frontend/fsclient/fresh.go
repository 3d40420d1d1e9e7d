package fsclient

import (
	"context"

	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/proto/chunk"
)

const (
	// minFreshRead keeps tiles away from the log, since a whole record is read for any part of it. A stream's short reads go there
	// all the same, or a cache node would take the whole chunk from the log, and the reader would then take it again.
	minFreshRead = 64 << 10
	// A read in order that begins past longestHeader takes the rest of its window from the log, so that no record is read many times.
	longestHeader = 16 << 10
)

// readFresh tries once to get an extent from the owner's log, and returns nil if the caches must be asked.
func (c *Client) readFresh(ctx context.Context, name chunk.Name, e *extent, lent *wire.Lent) []byte {
	id := windowID(name, 0)
	flushed := bucketOf(c.data.flushed[:], id)
	if flushed.Load() == id {
		return nil
	}
	c.fetches.Add(1)
	data := c.chunks.ReadFresh(ctx, name, e.from, e.to-e.from, lent)
	if data == nil {
		flushed.Store(id)
		return nil
	}
	c.freshBytes.Add(uint64(len(data)))
	return data
}
