package shard

import (
	"context"

	"github.com/shoal-fs/shoal/internal/chunk"
	"github.com/shoal-fs/shoal/internal/ident"
	"github.com/shoal-fs/shoal/internal/namespace"
	"github.com/shoal-fs/shoal/internal/wire"
)

// unreadable reports whether a source has no good copy. Only whoever keeps the source from being dropped may ask.
func unreadable(err error) bool { return wire.Is(err, wire.Corrupt) || wire.Is(err, wire.Stale) }

// assembleInto fills a chunk's zeroed room in a pack. Blocks of which some source has no good copy get a wrong checksum,
// so that the log can be trimmed and the chunk still reads as an error until they are overwritten. The caller has the turn.
func (o *owner) assembleInto(ctx context.Context, recipe *namespace.Recipe, room chunk.Summed) (err error) {
	var lost []int
	if err = o.assemble(ctx, recipe, room.Data, 0); unreadable(err) {
		cause := err
		lost, err = recipe.AssembleRemains(room.Data, func(record ident.Pos) ([]byte, []bool, error) { return o.remainsOf(ctx, recipe, record) })
		if len(lost) > 0 {
			o.logger.Error("part of a file is lost: `shoal fsck` names it", "chunk", recipe.Name, "error", cause)
		}
	}
	room.Seal(recipe.Name, lost)
	recipe.Scarred = len(lost) > 0
	return err
}

// remainsOf returns as much of a source as has a good copy, for namespace.Recipe.AssembleRemains.
func (o *owner) remainsOf(ctx context.Context, recipe *namespace.Recipe, record ident.Pos) (source []byte, lost []bool, _ error) {
	source, err := o.source(ctx, recipe, record)
	if !unreadable(err) {
		return source, nil, err
	}
	if p, packed := recipe.Packed(record); packed {
		return o.host.Tier.SalvageChunk(ctx, p.Name, p.Location)
	}
	return nil, nil, nil
}
