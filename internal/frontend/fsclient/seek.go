package fsclient

import (
	"context"
	"syscall"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/chunk"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

// BlockSize is st_blksize of a file with bytes. It is the unit of the holes that programs see, since tar and fallocate take that for granted.
// Each write is a round trip, so it is not small.
const BlockSize = 64 << 10

// SeekExtent finds the next hole, or the next data, as lseek does. A hole is the whole units that no chunk reaches. Calling a hole
// data is always right, and so it does that in a file that may have dirty pages, or changes meanwhile. The caller says whether
// it has any itself.
func (c *Client) SeekExtent(ctx context.Context, ino ident.Ino, offset, unit uint64, hole, hasStores bool) (uint64, error) {
	inode, _, err := c.Contents(ctx, ino)
	if err != nil {
		return 0, err
	}
	return c.seekIn(ctx, &inode, offset, unit, hole, hasStores)
}

func (c *Client) seekIn(ctx context.Context, inode *fsop.Inode, offset, unit uint64, hole, hasStores bool) (uint64, error) {
	if offset >= inode.Size {
		return 0, syscall.ENXIO
	}
	const pageBytes = fsop.ChunksPerPage * chunk.Size
	chunks, listed := inode.Chunks, uint64(pageBytes) // no other chunk starts between offset and listed
	for !hasStores && !inode.LeasedAgainst(c.id) && inode.Allocated < inode.Size {
		for _, ref := range chunks {
			start := ref.Index * chunk.Size
			switch end := start + (uint64(ref.Length)+unit-1)/unit*unit; {
			case end <= offset:
			case !hole:
				return max(offset, start), nil
			case start <= offset:
				offset = end
			}
		}
		switch {
		case hole && (offset < listed || offset >= inode.Size):
			return min(offset, inode.Size), nil
		case listed >= inode.Size:
			return 0, syscall.ENXIO
		}
		offset = max(offset, listed)
		req := &fsop.ChunksRequest{Ino: inode.Ino, Page: offset / pageBytes, Onward: true, Snapshot: inode.Snapshot}
		reply, err := call(ctx, c, liveOrPast(req.Snapshot, fsop.Chunks, fsop.PastChunks), req.Ino.Shard(), req)
		if err != nil {
			return 0, err
		}
		if reply.Attr.DataVersion != inode.DataVersion {
			break
		}
		if chunks, listed = reply.Chunks, inode.Size; len(chunks) == fsop.ChunksPerPage {
			listed = (chunks[len(chunks)-1].Index + 1) * chunk.Size
		}
	}
	if hole {
		return inode.Size, nil
	}
	return offset, nil
}
