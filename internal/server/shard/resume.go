package shard

import (
	"cmp"
	"context"
	"errors"

	"github.com/tinylib/msgp/msgp"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/server/namespace"
	"github.com/shoal-fs/shoal/internal/server/shard/commit"
	"github.com/shoal-fs/shoal/internal/server/tier"
)

// resumption is what an owner reads from the state before it serves.
type resumption struct {
	summary     namespace.Summary
	oldestPatch ident.Pos // It may also be a position before the oldest patch.
	intents     []namespace.Intent
	decisions   []namespace.Decision
}

// resume reads a store that nobody else uses yet. It needs the bucket only if the runs have no digest.
func resume(ctx context.Context, store commit.Store) (r resumption, _ error) {
	err := tier.RetryWhileCold(ctx, func() (err error) {
		r, err = readResumption(store)
		return err
	})
	return r, err
}

func readResumption(store commit.Store) (r resumption, err error) {
	whole := namespace.View{Map: store}
	scanned, written := whole, resumption{}
	digest, since := store.Digest()
	if len(digest) > 0 {
		if written, err = parseDigest(digest); err != nil {
			return r, err
		}
		scanned.Map = since
	}
	r.summary, err = whole.Summary()
	if _, isCold := errors.AsType[*tier.Cold](err); isCold && len(digest) > 0 { // A summary that is not in memory has not changed.
		r.summary, err = written.summary, nil
	}
	if err != nil {
		return r, err
	}
	if r.oldestPatch, err = scanned.OldestPatch(); err != nil {
		return r, err
	}
	r.oldestPatch = cmp.Or(written.oldestPatch, r.oldestPatch)
	r.intents, r.decisions, err = scanned.Unfinished()
	return r, err
}

// digestOf describes a store that is about to be frozen. It is nil unless the store is known to hold no unfinished
// transaction. The caller holds the owner's mu.
func digestOf(store commit.Store, oldestPatch ident.Pos) []byte {
	r, err := readResumption(store)
	if err != nil || len(r.intents)+len(r.decisions) > 0 {
		return nil
	}
	digest, _ := r.summary.MarshalMsg(msgp.AppendUint64(nil, uint64(oldestPatch))) // appending plain fields cannot fail
	return digest
}

func parseDigest(digest []byte) (r resumption, _ error) {
	oldestPatch, rest, err := msgp.ReadUint64Bytes(digest)
	if err == nil {
		_, err = r.summary.UnmarshalMsg(rest)
	}
	if err != nil {
		return r, wire.Errorf(wire.Corrupt, "the manifest's digest cannot be read: %v", err)
	}
	r.oldestPatch = ident.Pos(oldestPatch)
	return r, nil
}
