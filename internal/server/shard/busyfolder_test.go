package shard_test

import (
	"fmt"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/frontend/fsclient"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

func TestMostCreatesInAWatchedBusyFolderAreAnsweredEarly(t *testing.T) {
	simulate(t, simcluster.Options{Seed: 34, Shards: 1}, func(w world) {
		const makers, each = 12, 100
		clients, watcher := make([]*fsclient.Client, makers), w.client("watcher")
		for i := range clients {
			clients[i] = w.client(fmt.Sprint("maker", i))
		}
		w.Net.SetDelay(time.Millisecond, 2*time.Millisecond)
		time.Sleep(time.Minute) // Nodes ask for reports only once they have learned that distance.
		var busy sync.WaitGroup
		var early, ended atomic.Uint64
		began := time.Now()
		for i, c := range clients {
			busy.Go(func() {
				defer ended.Add(1)
				for n := range each {
					if _, err := c.Create(w.ctx, root, fsop.Create{Dir: ident.Root, Name: fmt.Sprint(i, "-", n), Mode: syscall.S_IFIFO}); err != nil {
						w.Error(err)
					}
				}
				early.Add(c.Stats().EarlyAnswers)
			})
		}
		for ; ended.Load() < makers; time.Sleep(250 * time.Millisecond) {
			w.list(watcher, ident.Root)
		}
		busy.Wait()
		if w.Logf("%d of %d were early, in %v", early.Load(), makers*each, time.Since(began)); early.Load() < makers*each/2 {
			w.Error("that is under half")
		}
	})
}
