package tier

import (
	"cmp"
	"context"
	"slices"

	"github.com/shoal-fs/shoal/internal/base/bucket"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/proto/chunk"
)

// No pack or run names its cluster, so another tree can hold it under the same key.

// Sizes lists a shard's packs and runs, and believes the listing only once the bucket has repeated it. If some objects are
// wanted it stops after the newest of those, and so does not chase an owner that goes on writing. A listing that has them all needs no repeat.
func (t *Tier) Sizes(ctx context.Context, shard ident.Shard, wanted ...chunk.Object) (map[chunk.Object]int64, error) {
	s := &Search{tier: t, shard: shard}
	if len(wanted) > 0 {
		s.through = slices.MaxFunc(wanted, byAge)
	}
	err := s.list(ctx, wanted...)
	return s.sizes, err
}

// LeastPackSize returns the size of a pack with so many bytes of chunks, but for its index and all labels after the first.
func LeastPackSize(data int64) int64 {
	return int64(recordHeadSize + chunk.StoredSize(int(data)) + packTrailerSize)
}

// CopyRun checks one of the snapshot's runs, mends what its parity allows, and stores it in another tier's bucket.
// It fails with wire.Corrupt, and stores nothing, if any of the run's keys is lost.
func (s *Snapshot) CopyRun(ctx context.Context, object chunk.Object, to *Tier) error {
	stored, _, damage, err := s.readWhole(ctx, s.find(object), 0)
	if err = cmp.Or(err, lossIn(damage)); err != nil {
		return err
	}
	return to.gateway.put(ctx, Key(s.store.shard, object), stored)
}

// IsSoundIn reports whether another tier's bucket has one of the snapshot's runs, with no fault.
func (s *Snapshot) IsSoundIn(ctx context.Context, object chunk.Object, other *Tier) (bool, error) {
	err := other.gateway.get(ctx, Key(s.store.shard, object), bucket.Range{}, func(body []byte) error {
		if _, _, damage := s.parseWhole(s.find(object), body); len(damage) > 0 {
			return damage[0].Cause
		}
		return nil
	})
	if wire.Is(err, wire.Corrupt) || wire.Is(err, wire.Stale) {
		return false, nil
	}
	return err == nil, err
}

// PackCopy is a whole pack on its way to another bucket.
type PackCopy struct {
	// Damage is nil if each chunk that is needed reads as it was stored, and Fault if all the rest does too.
	Damage, Fault error

	key    string
	stored []byte
}

// FetchPack reads a pack of a known size, and checks that it has the needed chunks in their places.
func (t *Tier) FetchPack(ctx context.Context, shard ident.Shard, pack chunk.Object, size int64, needed []PackEntry) (*PackCopy, error) {
	p := &PackCopy{key: Key(shard, pack)}
	err := t.gateway.get(ctx, p.key, bucket.Range{Length: size}, func(body []byte) error {
		p.stored, p.Damage = body, firstDamage(body, needed)
		p.Fault = cmp.Or(p.Damage, parsePack(pack, body).Fault)
		return p.Fault // Even where no file needs the bytes, the damage may have been done on the way.
	})
	if err != nil && (p.stored == nil || !wire.Is(err, wire.Corrupt)) {
		return nil, err
	}
	return p, nil
}

// firstDamage passes over the blocks that a salvage has stored as lost.
func firstDamage(stored []byte, needed []PackEntry) error {
	for _, e := range needed {
		record := stored[min(len(stored), int(e.Location.Offset)):]
		if err := verifyEntry(&e, record); err != nil && !isAsSealed(e, record) {
			return err
		}
	}
	return nil
}

// Put stores the pack in a tier's bucket, as it was read.
func (p *PackCopy) Put(ctx context.Context, to *Tier) error {
	return to.gateway.put(bucket.AsFileData(ctx), p.key, p.stored)
}
