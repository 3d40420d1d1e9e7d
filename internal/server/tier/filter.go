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

func filterLines(keys int) int { return keys*filterBitsPerKey/8/filterLineBytes + 1 }

func newFilter(hashes []uint64) filter {
	lines := filterLines(len(hashes))
	f := make(filter, lines*filterLineBytes)
	for _, hash := range hashes {
		line, probes := f.place(lineFor(hash, lines), hash)
		for range filterProbes {
			line[probes>>3%filterLineBytes] |= 1 << (probes & 7)
			probes >>= 9
		}
	}
	return f
}

func lineFor(hash uint64, lines int) int {
	number, _ := bits.Mul64(hash, uint64(lines))
	return int(number)
}

// passes reports whether a line has all of a key's bits.
func (f filter) passes(number int, hash uint64) bool {
	line, probes := f.place(number, hash)
	for range filterProbes {
		if line[probes>>3%filterLineBytes]&(1<<(probes&7)) == 0 {
			return false
		}
		probes >>= 9
	}
	return true
}

// place returns a line, and nine bits for each probe of it.
func (f filter) place(number int, hash uint64) (line *[filterLineBytes]byte, probes uint64) {
	return (*[filterLineBytes]byte)(f[number*filterLineBytes:]), hash * 0x9e3779b97f4a7c15
}
