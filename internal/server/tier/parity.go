package tier

import (
	"context"
	"crypto/subtle"
	"slices"

	"github.com/shoal-fs/shoal/internal/base/bucket"
)

// The bucket has the only copy of a run, and one block of it may describe a whole shard. So a run is followed by the
// XOR of its stripes, from which damage within any one stripe can be undone. The blocks' checksums tell which.
const stripeBytes = 4 << 10

func parityOf(body []byte) []byte {
	parity := make([]byte, min(len(body), stripeBytes))
	for stripe := range slices.Chunk(body, stripeBytes) {
		subtle.XORBytes(parity, parity, stripe)
	}
	return parity
}

func withParity(body []byte) []byte { return append(body, parityOf(body)...) }

func (r *run) sizeWithParity() int { return int(r.Size) + min(int(r.Size), stripeBytes) }

// syndrome returns the bits in which a stored run differs from its parity.
func (r *run) syndrome(stored []byte) []byte {
	differing := parityOf(stored[:r.Size])
	subtle.XORBytes(differing, differing, stored[r.Size:])
	return differing
}

// undoDamage changes the stripes from start up to end in turn, and leaves the change with which sound succeeds.
func (r *run) undoDamage(stored []byte, start, end uint32, sound func() error) error {
	err, differing := sound(), r.syndrome(stored)
	for at := start - start%stripeBytes; at < end && err != nil; at += stripeBytes {
		stripe := stored[at:min(at+stripeBytes, r.Size)]
		subtle.XORBytes(stripe, stripe, differing)
		if sound() == nil {
			return nil
		}
		subtle.XORBytes(stripe, stripe, differing)
	}
	return err
}

// mend is fetch for a range that is damaged in the bucket.
func (l loader) mend(ctx context.Context, r *run, start, end uint32, accept func(body []byte) error) error {
	return l.gateway.get(ctx, Key(l.shard, r.Object), bucket.Range{Length: int64(r.sizeWithParity())}, func(stored []byte) error {
		return r.undoDamage(stored, start, end, func() error { return accept(stored[start:end]) })
	})
}
