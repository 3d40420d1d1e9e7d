package mount

import (
	"context"
	"math/rand/v2"
	"testing"
)

type fileBytes []byte

func (f fileBytes) Read(_ context.Context, buf []byte, offset uint64) (int, error) {
	return copy(buf, f[min(offset, uint64(len(f))):]), nil
}

func TestADigestNoticesExactlyTheChangesOfItsPages(t *testing.T) {
	source := rand.NewChaCha8([32]byte{})
	random := rand.New(source)
	for range 30 {
		size := 1 + random.Uint64N(3*pagesInGroup*pageSize)
		file := make(fileBytes, size+1) // It has grown by a byte.
		_, _ = source.Read(file)
		var digest pageDigest
		given := map[uint64]bool{}
		for range 3 {
			from := random.Uint64N(size) &^ (pageSize - 1)
			to := min(from+(1+random.Uint64N(2*pagesInGroup))*pageSize, size)
			for digest.add(hashPages(file[from:to], from)); from < to; from += pageSize {
				given[from/pageSize] = true
			}
		}
		for _, at := range []uint64{0, size - 1, size, random.Uint64N(size), random.Uint64N(size)} {
			file[at]++
			if same, err := digest.matches(t.Context(), file.Read); err != nil || same == (at < size && given[at/pageSize]) {
				t.Fatalf("after a change at %d of %d bytes, whether the digest matches is %v, with error %v", at, size, same, err)
			}
			file[at]--
		}
	}
}

func BenchmarkDigestOfAFill(b *testing.B) {
	var digest pageDigest
	data := make([]byte, probeSize)
	for b.SetBytes(probeSize); b.Loop(); {
		digest.add(hashPages(data, 0))
	}
}
