package tier

import (
	"context"

	"golang.org/x/sync/errgroup"

	"github.com/shoal-fs/shoal/internal/base/bucket"
	"github.com/shoal-fs/shoal/internal/proto/chunk"
)

// ReadBlocks returns some blocks of a chunk, verified, and fetches no others. It also returns all of the chunk's
// checksums, which spare a later call one of its two GETs. It does not ask again for damaged bytes.
func (t *Tier) ReadBlocks(ctx context.Context, name chunk.Name, location chunk.Location, first, count int, sums []byte) (_ chunk.Summed, allSums []byte, _ error) {
	length := int(location.Length)
	start, end := min(first*chunk.BlockSize, length), min((first+count)*chunk.BlockSize, length)
	if start == end {
		return chunk.Summed{First: first}, sums, nil
	}
	group, ctx := errgroup.WithContext(ctx)
	fetch := func(from, to int, into *[]byte) {
		part := bucket.Range{Offset: int64(location.Offset) + recordHeadSize + int64(from), Length: int64(to - from)}
		group.Go(func() error {
			return t.gateway.get(ctx, Key(name.Ino.Shard(), location.Pack), part, func(body []byte) error {
				*into = body
				return nil
			})
		})
	}
	blocks := chunk.Summed{First: first}
	if fetch(start, end, &blocks.Data); length+len(sums) != chunk.StoredSize(length) {
		fetch(length, chunk.StoredSize(length), &sums)
	}
	if err := group.Wait(); err != nil {
		return chunk.Summed{}, nil, err
	}
	blocks.Sums = sums[chunk.StoredSize(start)-start : chunk.StoredSize(end)-end]
	if err := blocks.Check(name); err != nil {
		return chunk.Summed{}, nil, err
	}
	return blocks, sums, nil
}
