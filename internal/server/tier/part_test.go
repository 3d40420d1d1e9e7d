package tier

import (
	"fmt"
	"testing"

	"github.com/shoal-fs/shoal/internal/base/bucket"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/proto/chunk"
)

func TestAPacksIndexIsReadWithoutItsChunks(t *testing.T) {
	for _, count := range []int{1, 3000} {
		b := bucket.NewMemory(bucket.MemoryOptions{})
		tier := newTier(b, Options{})
		pack := must(tier.Open(t.Context(), testShard, 1, nil)).NewPack()
		for i := range count {
			name := chunk.Name{Ino: ident.Ino(i + 1), Version: 1}
			pack.Add(name, chunk.SumBlocks(name, 0, fmt.Append(nil, i)))
		}
		check(t, pack.Put(t.Context()))
		size := must(tier.Sizes(t.Context(), testShard))[pack.Object()]
		entries := must(tier.ReadPackIndex(t.Context(), testShard, pack.Object(), size))
		if len(entries) != count || entries[count-1].Name.Ino != ident.Ino(count) {
			t.Errorf("the index of %d chunks has %d entries", count, len(entries))
		}
		flipBit(t, b, pack.Object(), int(size)-packTrailerSize-20)
		if _, err := tier.ReadPackIndex(t.Context(), testShard, pack.Object(), size); !wire.Is(err, wire.Corrupt) {
			t.Errorf("a damaged index of %d chunks gives %v", count, err)
		}
	}
}
