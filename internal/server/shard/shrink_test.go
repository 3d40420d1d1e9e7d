package shard_test

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/bucket"
	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/frontend/fsclient"
	"github.com/shoal-fs/shoal/internal/ops/admin"
	"github.com/shoal-fs/shoal/internal/proto/config"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

// keepBusy has a client read a texture through the nodes' caches, fast enough for a shrink to be prepared.
func (w world) keepBusy(texture ident.Ino, want []byte) (stop func()) {
	c, err := w.ClientWith(w.ctx, "renderer", fsclient.Options{Zone: "a", CacheBytes: 1})
	w.must(err)
	ctx, cancel := context.WithCancel(w.ctx)
	var reading sync.WaitGroup
	reading.Go(func() {
		f, got := c.Open(texture), make([]byte, len(want))
		defer f.Close()
		for clock.Sleep(ctx, 100*time.Millisecond) == nil {
			if n, err := f.Read(w.ctx, got, 0); err != nil || !slices.Equal(got[:n], want) {
				w.Errorf("the texture gave %d bytes, and the error %v", n, err)
				return
			}
		}
	})
	return func() { cancel(); reading.Wait() }
}

func (w world) owners() (owners []ident.Boot) {
	for _, shard := range w.Joined("n0").Config().Shards {
		owners = append(owners, shard.Newest().Owner)
	}
	return owners
}

// busyNight grows a cluster from three nodes to six under load, and returns its shards' owners from before.
func (w world) busyNight() (day []ident.Boot, stop func()) {
	day = w.owners()
	w.must(w.Scale(w.ctx, 6))
	c, data := w.client("artist"), noise(1, 2<<20)
	texture := w.create(c, ident.Root, "texture", syscall.S_IFREG)
	w.write(c, texture, 0, data)
	w.must(w.Admin().Flush(w.ctx, nil))
	stop = w.keepBusy(texture, data)
	time.Sleep(10 * time.Second)
	return day, stop
}

func TestABusyClusterPreparesItsShrinkAndSaysSo(t *testing.T) {
	simulate(t, simcluster.Options{Seed: 1, Shards: 12}, func(w world) {
		day, stop := w.busyNight()
		defer stop()
		var stages []config.ShrinkStage
		shown := false
		w.must(w.Admin().Drain(w.ctx, func(now admin.DrainProgress) {
			stages, shown = append(stages, w.Joined("n0").Config().Shrink.Stage), shown || now.Stage != ""
		}, "n3", "n4", "n5"))
		if !shown || !slices.Contains(stages, config.Moving) || !slices.Contains(stages, config.Lending) {
			t.Errorf("the stages were %q, and the progress has shown one: %v", slices.Compact(stages), shown)
		}
		if now := w.owners(); !slices.Equal(now, day) {
			t.Errorf("the shards have gone to %v, and had been with %v", now, day)
		}
	})
}

func TestASignalHurriesAShrinkThatIsUnderWay(t *testing.T) {
	const notice = 10 * time.Second
	simulate(t, simcluster.Options{Seed: 2, Shards: 256, Notice: notice}, func(w world) {
		_, stop := w.busyNight()
		defer stop()
		drained := make(chan error)
		go func() { drained <- w.Admin().Drain(w.ctx, nil, "n3", "n4", "n5") }()
		for w.Joined("n0").Config().Shrink.Stage != config.Moving && w.ctx.Err() == nil {
			time.Sleep(10 * time.Millisecond)
		}
		w.within(notice/2, "the drain by signal", func() { w.must(w.Joined("n5").Quit(w.ctx)) })
		w.must(<-drained)
	})
}

func TestLooksGoOnAtOnceAfterALeaverIsKilledInAPreparedShrink(t *testing.T) {
	const shards = 48
	simulate(t, simcluster.Options{Seed: 2, Shards: shards, Bucket: &bucket.MemoryOptions{MinLatency: 20 * time.Millisecond}}, func(w world) {
		folders := w.folderPerShard(w.client("artist"), shards)
		_, stop := w.busyNight()
		defer stop()
		c, drained := w.client("looker"), make(chan error)
		go func() { drained <- w.Admin().Drain(w.ctx, nil, "n3", "n4", "n5") }()
		for _, name := range w.Names(simcluster.AllNodes) {
			for !w.Joined(name).Config().NodeByName("n5").Leaving && w.ctx.Err() == nil {
				time.Sleep(time.Millisecond)
			}
		}
		if now := w.Joined("n0").Config(); !now.OwnsOpenSegment(now.NodeByName("n5").Boot) {
			t.Error("the leaver has no shard left")
		}
		w.Crash("n5", true)()
		w.within(time.Second, "the looks", func() {
			for _, folder := range folders {
				_, err := c.Lookup(w.ctx, folder, "missing")
				w.must(err)
			}
		})
		w.must(<-drained)
	})
}

func TestLookUpsAfterAHandoffDoNotWaitForTheBucket(t *testing.T) {
	const files = 3000
	// The newest runs, which any handoff copies, hold only a little of this shard.
	options := simcluster.Options{Seed: 3, Shards: 1, RunBytes: 4 << 10, FlushAfter: time.Hour}
	for name, memory := range map[string]int64{"since its hot blocks are copied": 8 << 20, "or borrowed": 64 << 10} {
		t.Run(name, func(t *testing.T) {
			options := options
			options.MetadataBytes = memory
			simulate(t, options, func(w world) {
				writer := w.client("writer")
				for i := range files {
					w.create(writer, ident.Root, fmt.Sprint(i), syscall.S_IFREG)
				}
				w.must(w.Admin().Flush(w.ctx, nil))
				slowLookUps := func(name string) (slow int) {
					c := w.client(name)
					for i := 0; i < files; i += 30 {
						began := time.Now()
						found, err := c.Lookup(w.ctx, ident.Root, fmt.Sprint(i))
						if w.must(err); found.Ino == 0 {
							t.Fatalf("file %d is missing", i)
						} else if time.Since(began) >= 50*time.Millisecond {
							slow++
						}
					}
					return slow
				}
				slowLookUps("before")
				cfg := w.Joined("n0").Config()
				owner := cfg.NodeByBoot(w.owners()[0]).Name
				store := config.NewStore(w.Bucket, ident.SeededRandom(1))
				stored, err := store.Load(w.ctx)
				w.must(err)
				draft := stored.Draft()
				next := draft.Nodes[slices.IndexFunc(draft.Nodes, func(n config.Node) bool { return n.Name != owner })]
				volumes := []ident.Volume{draft.Nodes[0].Volume, draft.Nodes[1].Volume, draft.Nodes[2].Volume}
				w.must(draft.DeclareHandoff(0, next.Boot, volumes))
				_, err = store.Commit(w.ctx, stored, draft)
				w.must(err)
				for w.owners()[0] != next.Boot {
					time.Sleep(time.Second)
				}
				w.must(w.AwaitSettled(w.ctx))
				lent := w.Joined(owner).Stats().Tier.Lent
				if slow := slowLookUps("after"); slow > 0 {
					t.Errorf("%d look-ups have waited for the bucket", slow)
				}
				if borrowed := w.Joined(owner).Stats().Tier.Lent - lent; borrowed > 0 != (memory < 1<<20) {
					t.Errorf("%d blocks were borrowed after the handoff", borrowed)
				}
			})
		})
	}
}
