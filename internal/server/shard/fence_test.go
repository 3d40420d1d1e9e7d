package shard

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/config"
)

func TestDeletersShareReadsOfTheConfigurationThatBeginAfterTheyAsk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var begun atomic.Uint64
		h := &Host{ctx: t.Context(), Options: Options{Clock: clock.Virtual{}, ReadConfig: func(context.Context) (*config.Config, error) {
			defer time.Sleep(200 * time.Millisecond)
			return &config.Config{Epoch: ident.Epoch(begun.Add(1))}, nil
		}}}
		var asking sync.WaitGroup
		for range 300 {
			asking.Go(func() {
				before := begun.Load()
				if got, err := h.readFence(t.Context()); err != nil || uint64(got.Epoch) <= before {
					t.Errorf("after read %d had begun, the answer is %+v and %v", before, got, err)
				}
			})
			time.Sleep(10 * time.Millisecond)
		}
		if asking.Wait(); begun.Load() > 4 {
			t.Errorf("3 s of deletes took %d reads", begun.Load())
		}
	})
}
