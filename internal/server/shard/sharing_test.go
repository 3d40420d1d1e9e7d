package shard_test

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/bucket"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

// flood has a new client keep so many writes in flight until stop is called, and counts those that are done.
func (w world) flood(name string, writes, size int) (done *atomic.Int64, stop func()) {
	c, data := w.client(name), noise(1, size)
	f := c.Open(w.create(c, ident.Root, name, syscall.S_IFREG))
	ctx, cancel := context.WithCancel(w.ctx)
	done = new(atomic.Int64)
	var writers sync.WaitGroup
	for i := range writes {
		writers.Go(func() {
			for ctx.Err() == nil {
				if _, err := f.Write(ctx, root, data, uint64(i*size)); err == nil {
					done.Add(1)
				}
			}
		})
	}
	return done, func() { cancel(); writers.Wait() }
}

func TestSmallChangesPassAFullJournal(t *testing.T) { passAFullJournal(t, 64<<20) }

func TestSmallChangesPassASmallJournalThatIsFull(t *testing.T) { passAFullJournal(t, 8<<20) }

func passAFullJournal(t *testing.T, journalBytes int64) {
	simulate(t, simcluster.Options{Seed: 51, Shards: 1, JournalBytes: journalBytes}, func(w world) {
		artist := w.client("artist")
		w.CutBucket(simcluster.AllNodes)
		_, stop := w.flood("farm", 8, fsop.MaxIO)
		defer stop() // or after a failure the writers spin on a closed client, and no time passes
		time.Sleep(time.Minute)
		if fill := w.Joined("n0").Stats().Volume; fill.UsedBytes < fill.Limit/2 {
			w.Fatalf("the journal holds only %d bytes", fill.UsedBytes)
		}
		ctx, cancel := context.WithTimeout(w.ctx, 5*time.Second)
		defer cancel()
		for i := range 100 {
			_, err := artist.Create(ctx, root, fsop.Create{Dir: ident.Root, Name: fmt.Sprint(i), Mode: syscall.S_IFREG})
			w.must(err)
		}
		began := time.Now()
		if stop(); time.Since(began) > time.Second {
			w.Errorf("the waiting writes took %v to give up", time.Since(began))
		}
	})
}

func TestClientsShareASlowJournalEvenly(t *testing.T) {
	simulate(t, simcluster.Options{Seed: 52, Shards: 1, JournalBytes: 8 << 20}, func(w world) {
		w.Bucket.SetOptions(bucket.MemoryOptions{MinLatency: time.Second})
		greedy, stopGreedy := w.flood("greedy", 64, 64<<10)
		defer stopGreedy()
		time.Sleep(5 * time.Second)
		modest, stopModest := w.flood("modest", 4, 64<<10)
		defer stopModest()
		before := greedy.Load()
		time.Sleep(30 * time.Second)
		if many, few := greedy.Load()-before, modest.Load(); many > 4*few {
			w.Errorf("a client with 64 writes in flight made %d, and one with 4 made %d", many, few)
		}
	})
}
