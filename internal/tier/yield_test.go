package tier

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shoal-fs/shoal/internal/bucket"
)

func TestWritesThatYieldDelayNoOtherAndStillEnd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newTier(bucket.NewMemory(bucket.MemoryOptions{RequestsPerSecond: 2}), Options{}).gateway
		var crowd sync.WaitGroup
		defer crowd.Wait()
		for range 200 {
			crowd.Go(func() { check(t, g.put(Yielding(t.Context(), func() bool { return true }), "small", nil)) })
		}
		time.Sleep(10 * time.Second)
		var awaited atomic.Bool
		time.AfterFunc(3*time.Second, func() { awaited.Store(true) })
		began := time.Now()
		check(t, g.put(Yielding(t.Context(), func() bool { return !awaited.Load() }), "awaited", nil))
		check(t, g.put(t.Context(), "large", nil))
		if took := time.Since(began); took > 20*time.Second {
			t.Errorf("two PUTs took %v", took)
		}
	})
}
