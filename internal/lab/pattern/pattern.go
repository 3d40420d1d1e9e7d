// Package pattern makes file contents that do not compress, that no two files share, and that any process can check at
// any offset without having seen them written.
package pattern

import (
	"encoding/binary"
	"math/bits"

	"github.com/zeebo/xxh3"
)

// Stream is the endless contents of one version of one file.
type Stream uint64

// For returns the stream of a version of the named file.
func For(seed uint64, name string, version uint64) Stream {
	return Stream(Stream(xxh3.HashStringSeed(name, seed)).word(version))
}

// word returns the i'th eight bytes. It is the wyrand generator, whose state is a counter and so can be sought.
func (s Stream) word(i uint64) uint64 {
	state := uint64(s) + i*0xa0761d6478bd642f
	high, low := bits.Mul64(state, state^0xe7037ed1a0b428db)
	return high ^ low
}

func (s Stream) byteAt(offset uint64) byte { return byte(s.word(offset/8) >> (offset % 8 * 8)) }

// Size picks a length from least to most that depends on the stream alone.
func (s Stream) Size(least, most int64) int64 { return least + int64(uint64(s)%uint64(most-least+1)) }

// Fill writes the stream's bytes from offset on into p.
func (s Stream) Fill(p []byte, offset int64) {
	at := uint64(offset)
	for ; len(p) > 0 && at%8 != 0; p, at = p[1:], at+1 {
		p[0] = s.byteAt(at)
	}
	for ; len(p) >= 8; p, at = p[8:], at+8 {
		binary.LittleEndian.PutUint64(p, s.word(at/8))
	}
	for i := range p {
		p[i] = s.byteAt(at + uint64(i))
	}
}

// Mismatch compares p with the stream's bytes from offset on, and returns the offset of the first that differs.
func (s Stream) Mismatch(p []byte, offset int64) (first int64, differs bool) {
	at := uint64(offset)
	for ; len(p) > 0 && at%8 != 0 && p[0] == s.byteAt(at); p, at = p[1:], at+1 {
	}
	if at%8 == 0 {
		for ; len(p) >= 8 && binary.LittleEndian.Uint64(p) == s.word(at/8); p, at = p[8:], at+8 {
		}
	}
	for ; len(p) > 0 && p[0] == s.byteAt(at); p, at = p[1:], at+1 {
	}
	return int64(at), len(p) > 0
}
