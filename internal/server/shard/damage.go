package shard

import (
	"context"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/proto/chunk"
	"github.com/shoal-fs/shoal/internal/server/namespace"
)

// A flush never replaces what it cannot read, since an error is no evidence that the bytes are gone. It stores the newer
// bytes as a layer, and keeps the reference to the rest. Only the log cannot be kept for ever: a record is given up once
// each replica has said that it lacks the record, or has read it and found a wrong checksum.

// unreadable reports whether a source has no good copy now. Only whoever keeps the source from being dropped may ask.
func unreadable(err error) bool { return wire.Is(err, wire.Corrupt) || wire.Is(err, wire.Stale) }

// assembleInto fills a chunk's zeroed room in a pack, or else returns the Records of the sources that it cannot read.
func (o flusher) assembleInto(ctx context.Context, recipe *namespace.Recipe, room chunk.Summed) (unread []ident.Pos, err error) {
	if err = o.forFlush().assemble(ctx, recipe, nil, room.Data, 0); unreadable(err) || wire.Is(err, wire.BucketDenied) {
		cause := err
		unread, err = recipe.AssembleOrList(room.Data, func(record ident.Pos) ([]byte, []bool, error) { return o.remainsOf(ctx, recipe, record) })
		if len(unread) > 0 && err == nil {
			o.logger.Warn("part of a file cannot be read now, so only what is newer is flushed: `shoal fsck` names it if that lasts", "chunk", recipe.Name, "error", cause)
		}
	}
	room.Seal(recipe.Name, nil)
	return unread, err
}

// remainsOf returns what can still be read of one source of a recipe. It is a namespace.ReadRemains.
func (o flusher) remainsOf(ctx context.Context, recipe *namespace.Recipe, record ident.Pos) (source []byte, lost []bool, err error) {
	source, err = o.forFlush().source(ctx, recipe, record)
	p, packed := recipe.Packed(record)
	if packed && wire.Is(err, wire.Corrupt) { // The damaged blocks may have been overwritten.
		source, lost, err = o.host.Tier.SalvageChunk(ctx, p.Name, p.Location)
	}
	switch {
	case packed && (wire.Is(err, wire.Stale) || wire.Is(err, wire.BucketDenied)):
		return nil, nil, nil
	case !packed && wire.Is(err, wire.Corrupt):
		return nil, nil, nil
	case !packed && record <= o.log.LastCheckpoint().TrimThrough: // A salvage by release 0.1 could leave this.
		return nil, nil, nil
	}
	return source, lost, err
}
