package tier

import (
	"math/rand/v2"
	"testing"

	"github.com/shoal-fs/shoal/internal/base/bucket"
)

func BenchmarkStore(b *testing.B) {
	const count = 1_000_000
	s, _ := filled(b, newTier(bucket.NewMemory(bucket.MemoryOptions{}), Options{}), count)
	keys, value := make([]string, 1<<16), testValue(0)
	for i := range keys {
		keys[i] = testKey(rand.IntN(count)*2 + i%2)
	}
	each := func(name string, odd int, do func(key string) error) {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for i := 0; b.Loop(); i++ {
				if err := do(keys[(2*i+odd)%len(keys)]); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
	getKey := func(key string) error {
		_, err := s.Get(key)
		return err
	}
	each("GetPresent", 0, getKey)
	each("GetAbsent", 1, getKey)
	each("Scan100", 0, func(key string) error {
		left := 100
		return s.Scan(key, "", func(string, []byte) bool { left--; return left > 0 })
	})
	each("Put", 1, func(key string) error { s.Put(key, value); return nil })
}

// BenchmarkGrowth writes three million keys, 20,000 to a checkpoint, and reports the bytes put for each byte stored.
func BenchmarkGrowth(b *testing.B) {
	for name, scatter := range map[string]int{"InOrder": 1, "Scattered": 1_000_003} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				const count = 3_000_000
				memory := bucket.NewMemory(bucket.MemoryOptions{})
				tier := newTier(memory, Options{})
				s := must(tier.Open(b.Context(), testShard, 1, nil))
				var most, last uint64
				for n := range count {
					if s.Put(testKey(n*scatter%count), testValue(n)); n%20_000 == 19_999 {
						checkpoint(b, s)
						put := tier.Stats().PutBytes
						most, last = max(most, put-last), put
					}
				}
				b.ReportMetric(float64(last)/float64(memory.Stats().Bytes), "amplification")
				b.ReportMetric(float64(most)/1e6, "MB/largest-write")
				b.ReportMetric(float64(len(s.Runs())), "runs")
			}
		})
	}
}
