package tier

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shoal-fs/shoal/internal/base/bucket"
)

// getFor has each reader fetch one byte after another, and returns how long each fetch took.
func getFor(t *testing.T, tier *Tier, readers int, span time.Duration) (took []time.Duration) {
	var mu sync.Mutex
	var reading sync.WaitGroup
	end := time.Now().Add(span)
	for range readers {
		reading.Go(func() {
			for began := time.Now(); began.Before(end); began = time.Now() {
				if err := tier.gateway.get(t.Context(), "key", bucket.Range{Length: 1}, func([]byte) error { return nil }); err != nil {
					t.Error(err)
				}
				mu.Lock()
				took = append(took, time.Since(began))
				mu.Unlock()
			}
		})
	}
	reading.Wait()
	return took
}

func underSlowDowns(t *testing.T, test func(t *testing.T, tier *Tier, share float64)) {
	for _, share := range []float64{0.1, 0.3, 0.5} {
		t.Run(fmt.Sprint(share), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				b, grudging := bucket.NewMemory(slowBucket), slowBucket
				must(b.Put(t.Context(), "key", []byte{1}, bucket.Always))
				grudging.SlowDowns = share
				b.SetOptions(grudging)
				test(t, newTier(b, Options{}), share)
			})
		})
	}
}

func TestAmbientSlowDownsStarveNoReader(t *testing.T) {
	underSlowDowns(t, func(t *testing.T, tier *Tier, share float64) {
		getFor(t, tier, 1, 45*time.Second) // The burst finds a pace that has followed a trickle.
		took := getFor(t, tier, 100, 40*time.Second)
		unhindered := 100 * 40 * 8 * (1 - share)
		t.Logf("%d reads of a possible %.0f, the longest in %v; %+v", len(took), unhindered, slices.Max(took), tier.Throttling())
		if slices.Max(took) > 10*time.Second || float64(len(took)) < unhindered/2 {
			t.Error("the readers were held back")
		}
		if told := tier.Throttling().Share; told < share/3 || told > share*2 {
			t.Errorf("the operator is told of a share of %v", told)
		}
	})
}

func TestAmbientSlowDownsStarveNoFlush(t *testing.T) {
	underSlowDowns(t, func(t *testing.T, tier *Tier, share float64) {
		_, total := putFor(t, tier, 8, 2*time.Minute)
		unhindered := 8 * 120 * 8 * (1 - share)
		if t.Logf("%d PUTs of a possible %.0f", total, unhindered); float64(total) < unhindered/2 {
			t.Error("the flushes were held back")
		}
	})
}

func TestReadersStillSlowDownAtALimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limited := slowBucket
		limited.RequestsPerSecond = 50
		b := bucket.NewMemory(limited)
		must(b.Put(t.Context(), "key", []byte{1}, bucket.Always))
		tier := newTier(b, Options{})
		getFor(t, tier, 50, 10*time.Second)
		before := b.Stats().Throttled
		took := getFor(t, tier, 50, time.Minute)
		refused := b.Stats().Throttled - before
		t.Logf("%d reads of a possible 3,000, with %d refused, the longest in %v", len(took), refused, slices.Max(took))
		if len(took) < 2700 || refused > len(took) || !tier.Throttling().Paced {
			t.Error("the pace does not follow the limit")
		}
	})
}

func TestATenthOfSlowDownsHoldsNoPressedWriteBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		grudging := slowBucket
		grudging.SlowDowns = 0.1
		tier := newTier(bucket.NewMemory(grudging), Options{})
		var writing sync.WaitGroup
		took := make([]time.Duration, 2000)
		for i := range took {
			time.Sleep(70 * time.Millisecond)
			writing.Go(func() {
				began := time.Now()
				if err := tier.gateway.put(Pressed(t.Context(), func() bool { return true }), "key", nil); err != nil {
					t.Error(err)
				}
				took[i] = time.Since(began)
			})
		}
		if writing.Wait(); slices.Max(took) > 1500*time.Millisecond {
			t.Errorf("a PUT took %v", slices.Max(took))
		}
	})
}

// Each of many shards checkpoints again and again, as when their node's overlays are full.
func TestAHurriedWriteIsNotHeldBackWhenSlowDownsBegin(t *testing.T) {
	underSlowDowns(t, func(t *testing.T, tier *Tier, _ float64) {
		var writing sync.WaitGroup
		longest, end := make([]time.Duration, 30), time.Now().Add(20*time.Second)
		for i := range longest {
			writing.Go(func() {
				time.Sleep(time.Duration(i) * 150 * time.Millisecond)
				for began := time.Now(); began.Before(end); began = time.Now() {
					if err := tier.gateway.put(t.Context(), "key", nil); err != nil {
						t.Error(err)
					}
					longest[i] = max(longest[i], time.Since(began))
					time.Sleep(4 * time.Second)
				}
			})
		}
		for ; time.Now().Before(end); time.Sleep(250 * time.Millisecond) {
			tier.Hurry()
		}
		writing.Wait()
		if t.Logf("the longest PUT took %v", slices.Max(longest)); slices.Max(longest) > 4*time.Second {
			t.Error("the writes were held back")
		}
	})
}
