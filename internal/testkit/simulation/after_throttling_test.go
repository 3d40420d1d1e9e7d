package simulation_test

import (
	"context"
	"fmt"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/bucket"
	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

// This is the end of `shoal check hard-cases`: the journals are full, many shards wait to flush, and the bucket stops throttling.
func TestWaitingWritesEndWithinTenSecondsOfTheEndOfThrottling(t *testing.T) {
	t.Parallel()
	inWorld(t, simcluster.Options{Seed: 1, Nodes: 3, Shards: 1024}, func(w world) {
		writer := w.client("writer")
		var files []*file
		for i := range 2500 {
			files = append(files, w.newFile(writer, w.create(writer, ident.Root, fmt.Sprint(i), syscall.S_IFDIR), "f", 1))
		}
		usual := bucket.MemoryOptions{MinLatency: 50 * time.Millisecond, MaxLatency: 200 * time.Millisecond}
		throttling := usual
		throttling.RequestsPerSecond = 1
		w.Bucket.SetOptions(throttling)

		ctx, stop := context.WithCancel(w.ctx)
		var lanes sync.WaitGroup
		for lane := range 32 {
			lanes.Go(func() {
				for i := lane; clock.Sleep(ctx, 100*time.Millisecond) == nil; i += 32 {
					open := writer.Open(files[i%len(files)].ino)
					if _, err := open.Write(w.ctx, root, make([]byte, 32<<10), 0); err != nil {
						w.Error(err)
					}
					open.Close()
				}
			})
		}
		time.Sleep(30 * time.Second)
		stop()
		w.Bucket.SetOptions(usual)
		lifted := time.Now()
		lanes.Wait()
		if waited := time.Since(lifted); waited > 10*time.Second {
			w.Errorf("the last write ended %v after the bucket had stopped throttling", waited.Round(10*time.Millisecond))
		}
	})
}
