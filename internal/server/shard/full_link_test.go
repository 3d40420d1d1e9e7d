package shard_test

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shoal-fs/shoal/internal/base/bucket"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/ops/admin"
	"github.com/shoal-fs/shoal/internal/proto/chunk"
	"github.com/shoal-fs/shoal/internal/server/node"
	"github.com/shoal-fs/shoal/internal/server/tier"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

var laterHalf = []ident.NodeName{"n3", "n4", "n5"}

// quitWithinNotice has the leavers begin in one epoch, so that none is given another's shards.
func (w world) quitWithinNotice(leavers []ident.NodeName) {
	w.within(node.DefaultNotice, "the drain", func() {
		var quits errgroup.Group
		quits.Go(func() error { return w.Admin().Drain(w.ctx, nil, leavers...) })
		for first := w.Joined(leavers[0]); !first.Config().NodeByName(leavers[0]).Departing(); {
			time.Sleep(time.Millisecond)
		}
		for _, name := range leavers {
			leaver := w.Joined(name)
			quits.Go(func() error { return leaver.Quit(w.ctx) })
		}
		w.must(quits.Wait())
	})
}

// A leaver's packs end a second apart, so it needs over a third of the time until it is due.
func TestHalfOfAClusterStoresItsFramesOverItsOwnLinks(t *testing.T) {
	const shards, size = 48, 1<<20 + 1
	simulate(t, simcluster.Options{Seed: 9, Nodes: 6, Shards: shards, JournalBytes: 256 << 20, FlushAfter: time.Hour}, func(w world) {
		c, step := w.client("writer"), 4<<10
		before, err := admin.Config(w.ctx, w.Bucket)
		w.must(err)
		for _, dir := range w.folderPerShard(c, shards) { // A pack's size names its shard.
			w.write(c, w.create(c, dir, "frame", syscall.S_IFREG), 0, noise(1, size+int(dir.Shard())*step))
		}
		for _, name := range laterHalf {
			var mu sync.Mutex
			ends := map[int]time.Time{}
			w.SetProxy(name, func(bodyBytes int) error {
				shard := (bodyBytes - size) / step
				if bodyBytes < size || before.NodeByBoot(before.Shards[shard].Newest().Owner).Name != name {
					return nil
				}
				mu.Lock()
				if ends[shard].IsZero() { // A hedge or a probe is no quicker.
					ends[shard] = time.Now().Add(time.Duration(1+len(ends)) * time.Second)
				}
				wait := time.Until(ends[shard])
				mu.Unlock()
				time.Sleep(wait)
				return nil
			})
		}
		w.quitWithinNotice(laterHalf)
		for shard := range ident.Shard(shards) {
			segment, stored := before.Shards[shard].Newest(), false
			for seq := range uint32(4) {
				pack, _, _ := w.Bucket.Get(w.ctx, tier.Key(shard, chunk.Object{Epoch: segment.Epoch, Seq: seq}), bucket.Range{})
				stored = stored || len(pack) >= size
			}
			if owner := before.NodeByBoot(segment.Owner).Name; !stored && slices.Contains(laterHalf, owner) {
				t.Errorf("%s has left the frame of shard %d to its successor", owner, shard)
			}
		}
	})
}

func TestADrainThatIsDueLeavesCallsAShareOfTheLink(t *testing.T) {
	const shards, size = 96, 300 << 10
	simulate(t, simcluster.Options{Seed: 9, Nodes: 6, Shards: shards, JournalBytes: 256 << 20, FlushAfter: time.Hour}, func(w world) {
		c := w.client("writer")
		for _, dir := range w.folderPerShard(c, shards) {
			w.write(c, w.create(c, dir, "frame", syscall.S_IFREG), 0, noise(1, size))
		}
		var underWay atomic.Int64
		w.SetProxy("n0", func(bodyBytes int) error {
			if bodyBytes >= size {
				if packs := underWay.Add(1); packs > 20 {
					t.Errorf("%d packs are on the link at once", packs)
				}
				time.Sleep(3 * time.Second / 2)
				underWay.Add(-1)
			}
			return nil
		})
		w.quitWithinNotice(laterHalf)
	})
}

func TestNewFramesAvoidANodeAtWhichWritesQueue(t *testing.T) { createBesideAQueue(t, func(world) {}) }

// A vote takes two round trips, which is longer than a folder with no queue would wait.
func TestNewFramesAvoidAQueueThoughOtherShardsVoteLate(t *testing.T) {
	createBesideAQueue(t, func(w world) { w.Net.SetDelay(270*time.Millisecond, 270*time.Millisecond) })
}

// createBesideAQueue calls once when writes queue at the root's owner, and wants new files to be born elsewhere.
func createBesideAQueue(t *testing.T, once func(world)) {
	const size = 512 << 10
	simulate(t, simcluster.Options{Seed: 7, Nodes: 6, Shards: 24}, func(w world) {
		c, busy := w.client("writer"), w.owner()
		f := c.Open(w.create(c, ident.Root, "simulation", syscall.S_IFREG))
		defer f.Close()
		w.Net.SetSpeed(string(busy), 2*size)
		defer w.Net.SetSpeed(string(busy), 0)
		ctx, cancel := context.WithCancel(w.ctx)
		var writing sync.WaitGroup
		defer writing.Wait()
		defer cancel()
		for i := range uint64(12) {
			writing.Go(func() {
				for ctx.Err() == nil {
					if _, err := f.Write(w.ctx, root, noise(i, size), i*size); err != nil {
						t.Error(err)
					}
				}
			})
		}
		time.Sleep(2 * time.Second)
		other := w.client("other")
		once(w)
		for i := range 3 {
			if w.create(other, ident.Root, fmt.Sprint(i), syscall.S_IFREG).Shard() == ident.Root.Shard() {
				t.Errorf("frame %d has joined the queue", i)
			}
		}
	})
}
