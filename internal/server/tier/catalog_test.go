package tier

import (
	"slices"
	"testing"

	"github.com/shoal-fs/shoal/internal/base/bucket"
	"github.com/shoal-fs/shoal/internal/base/wire"
)

func TestAManifestStaysSmallAsItsStoreGrowsAndShrinks(t *testing.T) {
	ctx, b := t.Context(), bucket.NewMemory(bucket.MemoryOptions{})
	options := Options{RunBytes: 2 << 10}
	tier := newTier(b, options)
	s := must(tier.Open(ctx, testShard, 1, nil))
	const rounds, perRound = 30, 100
	cataloged := 0
	for round := range 2 * rounds {
		for n := round % rounds * perRound; n < (round%rounds+1)*perRound; n++ {
			if round < rounds {
				s.Put(testKey(n), testValue(n))
			} else {
				s.Delete(testKey(n))
			}
		}
		manifest := checkpoint(t, s)
		if s.base.Load().Catalog != nil {
			cataloged++
		}
		all, _, err := scan(ctx, must(newTier(b, options).Open(ctx, testShard, 2, manifest)), "", "")
		if want := perRound * min(round+1, 2*rounds-round-1); err != nil || len(all) != want || len(manifest) > inlineManifestBytes {
			t.Fatalf("round %d: a manifest of %d bytes gives %d keys of %d, and %v", round, len(manifest), len(all), want, err)
		}
		if kept := listed(t, tier); len(kept) != len(s.Runs()) {
			t.Fatalf("round %d: the bucket has %d objects, and the store needs %d", round, len(kept), len(s.Runs()))
		}
	}
	if cataloged < rounds {
		t.Errorf("only %d checkpoints had a catalog", cataloged)
	}
}

func TestADamagedCatalogIsMendedOrReported(t *testing.T) {
	ctx, b := t.Context(), bucket.NewMemory(bucket.MemoryOptions{})
	options := Options{RunBytes: 2 << 10}
	s, manifest := filled(t, newTier(b, options), 2000)
	catalog := s.base.Load().Catalog.Object
	flipBit(t, b, catalog, 10)
	cold := must(newTier(b, options).Open(ctx, testShard, 2, manifest))
	damage := must(cold.Snapshot().Walk(ctx, "", "", func(string, []byte) {}))
	if !slices.Equal(cold.Runs(), s.Runs()) || len(damage) != 1 || !damage[0].Mended {
		t.Errorf("with a flipped bit the catalog lists %d runs of %d, and a walk finds %+v", len(cold.Runs()), len(s.Runs()), damage)
	}
	check(t, s.tier.Delete(ctx, testShard, s.Runs()[:1]))
	if _, err := newTier(b, options).Open(ctx, testShard, 3, manifest); !wire.Is(err, wire.Corrupt) {
		t.Errorf("without its catalog a store opens with %v", err)
	}
}
