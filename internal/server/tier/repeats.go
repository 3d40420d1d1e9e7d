package tier

import "github.com/zeebo/xxh3"

// Repeats tells damage in the bucket from damage on the way, for a reader who will act on it for good. Damage on the way
// may strike every reply, and may well strike the same bit twice.
type Repeats map[uint64]int

// Settled counts one reply that is not sound, and reports whether the same has come so often that the object must be so.
func (r Repeats) Settled(body []byte) bool {
	sum := xxh3.Hash(body)
	r[sum]++
	return r[sum] >= readsOfDamage
}
