package simcluster

import (
	"bytes"
	"math/rand/v2"
	"testing"
)

func TestStampsDoNotKeepAWriteFromBeingCondensed(t *testing.T) {
	const sectors = 100
	plain := make([]byte, sectors*sectorRoom)
	Generate(plain, 7, 0)
	stored := make([]byte, sectors*sector)
	(&stampedSectors{condense(0, plain), 9}).read(stored, 0)
	stored[0]++ // A label has no stamp.
	held, got := condenseWrite(0, [][]byte{stored}), make([]byte, len(stored)-100)
	if held.read(got, 100); !bytes.Equal(got, stored[100:]) || len(held) > 4 || len(held[len(held)-1].stamped.bodies) > 3 {
		t.Errorf("the write takes %d extents, and reads back: %v", len(held), bytes.Equal(got, stored[100:]))
	}
}

func TestCondensedBytesReadBackExactly(t *testing.T) {
	const size = 1 << 16
	random := rand.New(rand.NewPCG(1, 1))
	plain := make([]byte, size)
	var held extents
	for range 2000 {
		offset := random.IntN(size)
		p := plain[offset:min(size, offset+1+random.IntN(4000))]
		Generate(p, random.Uint64(), random.Int64N(1000))
		for range random.IntN(3) {
			p[random.IntN(len(p))] ^= 1
		}
		cut := random.IntN(len(p))
		held = held.replace(int64(offset), int64(offset+len(p)), condense(int64(offset), p[:cut], p[cut:]))

		offset = random.IntN(size)
		got := make([]byte, random.IntN(size-offset))
		if held.read(got, int64(offset)); !bytes.Equal(got, plain[offset:][:len(got)]) {
			t.Fatalf("%d bytes at %d differ", len(got), offset)
		}
	}
	if Generate(plain, 7, 3); len(condense(0, plain)) > 3 {
		t.Errorf("one generated stretch takes %d extents", len(condense(0, plain)))
	}
}
