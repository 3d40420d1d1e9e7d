package tier

import (
	"fmt"
	"maps"
	"testing"

	"github.com/shoal-fs/shoal/internal/base/bucket"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/proto/chunk"
)

// missedDifferences counts the pairs of a churned store's checkpoints for which Differences leaves out a key that differs.
// The values are few, so a key often goes back to an earlier one.
func missedDifferences(t *testing.T, seed uint64) (missed int) {
	random, ctx := ident.SeededRandom(seed), t.Context()
	s := must(newTier(bucket.NewMemory(bucket.MemoryOptions{}), Options{RunBytes: 1 << 10}).Open(ctx, testShard, 1, nil))
	var snapshots []*Snapshot
	var contents []map[string]string
	for round := range 40 {
		for range 1 + random.IntN(1<<random.IntN(10)) {
			if key := testKey(random.IntN(1500)); random.IntN(3) == 0 {
				s.Delete(key)
			} else {
				s.Put(key, testValue(random.IntN(2)))
			}
		}
		_, _, err := s.Freeze().Write(ctx)
		check(t, err)
		now, content := s.Snapshot(), map[string]string{}
		must(now.Walk(ctx, "", "", func(key string, value []byte) { content[key] = string(value) }))
		snapshots, contents = append(snapshots, now), append(contents, content)

		earlier := max(0, round-random.IntN(6))
		was, is := maps.Clone(contents[earlier]), maps.Clone(content)
		check(t, now.Differences(ctx, snapshots[earlier], func(key string) {
			if earlier == round {
				t.Errorf("%s differs from itself", key)
			}
			delete(was, key)
			delete(is, key)
		}))
		if !maps.Equal(was, is) {
			missed++
		}
	}
	return missed
}

func TestDifferencesNamesEveryKeyThatDiffersEvenAfterFaultyMerges(t *testing.T) {
	all := func() (missed int) {
		for seed := range uint64(2) {
			missed += missedDifferences(t, seed)
		}
		return missed
	}
	sound := all()
	defer RuleKeepTombstones.Omit()()
	if faulty := all(); sound+faulty > 0 {
		t.Errorf("%d comparisons have missed a key, and %d with faulty merges", sound, faulty)
	}
	defer RuleDifferencesSeeRemovals.Omit()()
	if all() == 0 {
		t.Error("nothing went wrong without the rule")
	}
}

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
