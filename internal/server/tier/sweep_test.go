package tier

import (
	"testing"

	"github.com/shoal-fs/shoal/internal/base/bucket"
)

func TestSweepsFreeOnlyTheBlocksOfAShardThatStaysAway(t *testing.T) {
	const keys, sweeps = 2000, int(unusedFor / SweepEvery)
	tier := newTier(bucket.NewMemory(bucket.MemoryOptions{}), Options{Blocks: &mapBlocks{}, RunBytes: 16 << 10})
	s, manifest := filled(t, tier, keys)
	readAll := func() (loads int) {
		found, loads, err := scan(t.Context(), s, "", "")
		if check(t, err); len(found) != keys {
			t.Fatalf("the store has %d keys", len(found))
		}
		return loads
	}
	sweep := func(times int) int64 {
		for range times {
			tier.Sweep()
		}
		return tier.Stats().MemoryBytes
	}
	readAll()
	for range 2 {
		sweep(2 * sweeps)
		s.Close()
		sweep(sweeps - 1)
		if s = must(tier.Open(t.Context(), testShard, 2, manifest)); readAll() > 0 {
			t.Fatal("a shard that came back soon was cold")
		}
	}
	s.Close()
	if left := sweep(sweeps); left != 0 {
		t.Errorf("a shard that has left keeps %d bytes", left)
	}
	s = must(tier.Open(t.Context(), testShard, 3, manifest))
	before := tier.Stats().Gets
	if readAll(); tier.Stats().Gets != before {
		t.Error("a shard that came back late was read from the bucket")
	}
}
