package shard

import (
	"context"

	"github.com/shoal-fs/shoal/internal/chunk"
	"github.com/shoal-fs/shoal/internal/namespace"
	"github.com/shoal-fs/shoal/internal/wire"
)

// unreadable reports whether a source has no good copy. Only whoever keeps the source from being dropped may ask.
func unreadable(err error) bool { return wire.Is(err, wire.Corrupt) || wire.Is(err, wire.Stale) }

// assembleInto fills a chunk's zeroed room in a pack. Blocks of which some source has no good copy get a wrong checksum,
// so that the log can be trimmed and the chunk still reads as an error until they are overwritten. The caller has the turn.
func (o *owner) assembleInto(ctx context.Context, recipe *namespace.Recipe, room chunk.Summed) (whole bool, err error) {
	var lost []int
	if err = o.assemble(ctx, recipe, room.Data, 0); unreadable(err) {
		cause := err
		if lost, err = o.assembleRemains(ctx, recipe, room.Data); len(lost) > 0 {
			o.logger.Error("part of a file is lost: `shoal fsck` names it", "chunk", recipe.Name, "error", cause)
		}
	}
	summed := chunk.AddSums(recipe.Name, room.Data)
	copy(room.Sums, summed.Sums)
	for _, block := range lost {
		room.Blocks(block, 1).Sums[0] = ^summed.Blocks(block, 1).Sums[0]
	}
	return len(lost) == 0, err
}

// assembleRemains copies the spans that can be read, and returns the blocks that the others touch.
func (o *owner) assembleRemains(ctx context.Context, recipe *namespace.Recipe, data []byte) (lost []int, err error) {
	var source []byte
	var lostInBase []bool
	for i, span := range recipe.Spans {
		if i == 0 || span.Record != recipe.Spans[i-1].Record {
			source, err = o.source(ctx, recipe, span.Record)
			if unreadable(err) && span.Record == 0 {
				base := recipe.Name
				base.Version = recipe.BaseVersion
				source, lostInBase, err = o.host.Tier.SalvageChunk(ctx, base, recipe.Base)
			}
			if err != nil && !unreadable(err) {
				return nil, err
			}
		}
		found := int(span.SourceOffset+span.Length) <= len(source)
		if found {
			copy(data[span.Offset:], source[span.SourceOffset:][:span.Length])
		}
		for block := int(span.Offset / chunk.BlockSize); block*chunk.BlockSize < int(span.Offset+span.Length); block++ {
			if !found || span.Record == 0 && lostInBase != nil && lostInBase[block] {
				lost = append(lost, block)
			}
		}
	}
	return lost, nil
}
