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
	"github.com/shoal-fs/shoal/internal/server/shard/commit"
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

// readBusyFolder has readers look at a folder without a pause, while makers hear of their commits long before the owner does.
// It returns how many creates were not early, and how many looks lacked one that had returned.
func readBusyFolder(t *testing.T) (late, stale uint64) {
	simulateAlone(t, simcluster.Options{Seed: 35, Shards: 1}, func(w world) {
		const makers, each = 4, 30
		dir := w.create(w.client("founder"), ident.Root, "dir", syscall.S_IFDIR)
		clients, lister, statter := make([]*fsclient.Client, makers), w.client("lister"), w.client("statter")
		for i := range clients {
			clients[i] = w.client(fmt.Sprint("maker", i))
		}
		w.Net.SetDelay(time.Millisecond, 2*time.Millisecond)
		time.Sleep(time.Minute)
		owner, replicas := w.nodesOf(dir.Shard())
		for replica := range replicas {
			w.Net.SetLinkDelay(replica, owner, 20*time.Millisecond, 20*time.Millisecond)
		}
		var busy sync.WaitGroup
		var made, ended, missed, waited atomic.Uint64
		for i, c := range clients {
			busy.Go(func() {
				defer ended.Add(1)
				for n := range each {
					before := c.Stats().EarlyAnswers
					if _, err := c.Create(w.ctx, root, fsop.Create{Dir: dir, Name: fmt.Sprint(i, "-", n), Mode: syscall.S_IFDIR}); err != nil {
						w.Error(err)
					}
					if made.Add(1); n > 2 && c.Stats().EarlyAnswers == before { // The first ones revoke the founder's leases.
						waited.Add(1)
					}
				}
			})
		}
		for _, count := range []func() uint64{
			func() uint64 { return uint64(len(w.list(lister, dir))) },
			func() uint64 {
				inode, _, err := statter.Stat(w.ctx, dir)
				w.must(err)
				return uint64(inode.Nlink - 2)
			},
		} {
			busy.Go(func() {
				for time.Sleep(50 * time.Millisecond); ended.Load() == 0; time.Sleep(time.Millisecond) {
					if least := made.Load(); count() < least {
						missed.Add(1)
					}
				}
			})
		}
		busy.Wait()
		late, stale = waited.Load(), missed.Load()
	})
	return late, stale
}

func TestReadersOfABusyFolderMissNothingAndLeaveItsCreatesEarly(t *testing.T) {
	// A reader that comes between two records gets a lease, and the creates that revoke it are late.
	if late, stale := readBusyFolder(t); late > 40 || stale > 0 {
		t.Errorf("%d of 108 creates were not early, and %d looks were stale", late, stale)
	}
	defer commit.RuleAwaitEarly.Omit()()
	if _, stale := readBusyFolder(t); stale == 0 {
		t.Error("no look was stale without the rule")
	}
}
