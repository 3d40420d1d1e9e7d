package tier

import (
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shoal-fs/shoal/internal/base/bucket"
	"github.com/shoal-fs/shoal/internal/proto/chunk"
)

func TestColdReadsGiveWayToAFlushThatChangesWaitFor(t *testing.T) {
	const readers, latency = 12, 400 * time.Millisecond
	for name, test := range map[string]struct {
		flushing, busy, throttled bool
		size, atOnce              int
	}{
		"the link is full":       {flushing: true, busy: true, size: chunk.Size, atOnce: 2},
		"the files are small":    {flushing: true, busy: true, size: 1000, atOnce: readers},
		"the link has room":      {flushing: true, size: chunk.Size, atOnce: readers},
		"the flush has ended":    {busy: true, size: chunk.Size, atOnce: readers},
		"the store refuses PUTs": {flushing: true, busy: true, throttled: true, size: chunk.Size, atOnce: readers},
	} {
		synctest.Test(t, func(t *testing.T) {
			b := bucket.NewMemory(bucket.MemoryOptions{})
			tier := newTier(b, Options{LinkBusy: func() bool { return test.busy }})
			pack := packOf(t, tier, test.size)
			check(t, pack.Put(t.Context()))
			b.SetOptions(bucket.MemoryOptions{MinLatency: latency})
			if done := tier.GoFirst(); !test.flushing {
				done()
			}
			if test.throttled {
				tier.gateway.failures.throttled(request{"put", "pack", chunk.Size}, promptTries)
			}
			took, began := make([]time.Duration, readers), time.Now()
			var reading sync.WaitGroup
			for i := range took {
				reading.Go(func() {
					if _, _, err := tier.ReadChunkAndNeighbours(t.Context(), pack.entries[0].Name, pack.entries[0].Location); err != nil {
						t.Error(err)
					}
					took[i] = time.Since(began)
				})
			}
			reading.Wait()
			slices.Sort(took)
			if atOnce, _ := slices.BinarySearch(took, 2*latency); atOnce != test.atOnce {
				t.Errorf("%s: %d reads began at once, and not %d", name, atOnce, test.atOnce)
			}
		})
	}
}

func TestAColdReadGivesWayOnlyForAWhile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		tier := newTier(bucket.NewMemory(bucket.MemoryOptions{}), Options{LinkBusy: func() bool { return true }})
		defer tier.GoFirst()()
		defer tier.giveWay(t.Context(), yieldingBytes)()
		began := time.Now()
		if tier.giveWay(t.Context(), 1)(); time.Since(began) != longestYield {
			t.Errorf("behind a read that does not end, another waited for %v", time.Since(began))
		}
	})
}
