package tier

import (
	"math/bits"

	"github.com/zeebo/xxh3"
)

// filter is a Bloom filter that keeps all of a key's bits in one cache line. It passes about 1 absent key in 200.
type filter []byte

const (
	filterLineBytes  = 64
	filterBitsPerKey = 12
	filterProbes     = 7
)

func hashKey(key string) uint64 { return xxh3.HashString(key) }

func newFilter(hashes []uint64) filter {
	f := make(filter, (len(hashes)*filterBitsPerKey/8/filterLineBytes+1)*filterLineBytes)
	for _, hash := range hashes {
		line, probes := f.place(hash)
		for range filterProbes {
			line[probes>>3%filterLineBytes] |= 1 << (probes & 7)
			probes >>= 9
		}
	}
	return f
}

func (f filter) mayHold(hash uint64) bool {
	line, probes := f.place(hash)
	for range filterProbes {
		if line[probes>>3%filterLineBytes]&(1<<(probes&7)) == 0 {
			return false
		}
		probes >>= 9
	}
	return true
}

// place returns a key's line, and nine bits for each probe of it.
func (f filter) place(hash uint64) (line *[filterLineBytes]byte, probes uint64) {
	number, _ := bits.Mul64(hash, uint64(len(f)/filterLineBytes))
	return (*[filterLineBytes]byte)(f[number*filterLineBytes:]), hash * 0x9e3779b97f4a7c15
}
