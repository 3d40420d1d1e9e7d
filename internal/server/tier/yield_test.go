package tier

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shoal-fs/shoal/internal/base/bucket"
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

func TestOneThrottledPrefixDoesNotSlowTheOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newTier(bucket.NewMemory(bucket.MemoryOptions{ThrottledEnding: "refused"}), Options{}).gateway
		refusing, stop := context.WithCancel(t.Context())
		var writing, refused sync.WaitGroup
		defer refused.Wait()
		defer stop()
		for range 2 {
			refused.Go(func() { _ = g.put(refusing, "hot", []byte("refused")) })
		}
		time.Sleep(10 * time.Second)
		began := time.Now()
		for range 100 {
			writing.Go(func() { check(t, g.put(Yielding(t.Context(), func() bool { return true }), "small", nil)) })
		}
		if writing.Wait(); time.Since(began) > 15*time.Second {
			t.Errorf("the other writes took %v", time.Since(began))
		}
	})
}

type throttledDeletes struct{ bucket.Bucket }

func (throttledDeletes) Delete(context.Context, []string) error { return bucket.ErrThrottled }

func TestThrottledDeletesSlowNoWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newTier(throttledDeletes{bucket.NewMemory(bucket.MemoryOptions{})}, Options{}).gateway
		ctx, stop := context.WithCancel(Yielding(t.Context(), func() bool { return true }))
		var writing, deleting sync.WaitGroup
		defer deleting.Wait()
		defer stop()
		for range 40 {
			deleting.Go(func() { _, _ = g.delete(ctx, []string{"old"}) })
		}
		time.Sleep(time.Minute)
		began := time.Now()
		for range 100 {
			writing.Go(func() { check(t, g.put(ctx, "small", nil)) })
		}
		if writing.Wait(); time.Since(began) > time.Second {
			t.Errorf("the writes took %v", time.Since(began))
		}
	})
}
