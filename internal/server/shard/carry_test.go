package shard_test

import (
	"maps"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

// The owner hands the shard to itself, with another replica, while most of the writes wait for its link.
func TestWritesThatQueueAreNotSentAgainWhenAReplicaIsReplaced(t *testing.T) {
	const size, writes = 256 << 10, 24
	simulate(t, simcluster.Options{Seed: 7, Nodes: 6, Shards: 6}, func(w world) {
		c := w.client("writer")
		f := c.Open(w.create(c, ident.Root, "simulation", syscall.S_IFREG))
		defer f.Close()
		owner, replicas := w.nodesOf(f.Ino().Shard())
		w.Net.SetSpeed(owner, 8*size)
		data, before := noise(1, writes*size), w.Net.Sent("writer").Bytes
		var writing sync.WaitGroup
		var last time.Time
		var mu sync.Mutex
		for at := 0; at < len(data); at += size {
			writing.Go(func() {
				if _, err := f.Write(w.ctx, root, data[at:at+size], uint64(at)); err != nil {
					t.Error(err)
				}
				mu.Lock()
				defer mu.Unlock()
				last = time.Now()
			})
		}
		time.Sleep(time.Second / 2)
		victim := slices.Sorted(maps.Keys(replicas))[0]
		w.Crash(simcluster.Target(victim), true)()
		for replicas[victim] {
			time.Sleep(10 * time.Millisecond)
			_, replicas = w.nodesOf(f.Ino().Shard())
		}
		replaced := time.Now()
		writing.Wait()
		if now, _ := w.nodesOf(f.Ino().Shard()); now != owner || last.Sub(replaced) < 2*time.Second {
			t.Fatalf("nothing was staged: the shard went from %s to %s, and the writes ended %v later", owner, now, last.Sub(replaced))
		}
		if times := float64(w.Net.Sent("writer").Bytes-before) / float64(len(data)); times > 1.2 {
			t.Errorf("each write was sent %.1f times", times)
		}
		w.Net.SetSpeed(owner, 0)
		w.expect(w.client("reader").Open(f.Ino()), data)
	})
}
