package shard_test

import (
	"fmt"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shoal-fs/shoal/internal/base/bucket"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

const drainedFrame = 1<<20 + 1 // It is worth a PUT.

func drainable(nodes int) simcluster.Options {
	return simcluster.Options{Seed: 9, Nodes: nodes, Shards: 24, JournalBytes: 256 << 20, CacheBytes: 64 << 20, FlushAfter: time.Hour}
}

// framePerShard leaves an unflushed frame on each shard.
func (w world) framePerShard() []ident.Ino {
	c := w.client("writer")
	frames := w.folderPerShard(c, 24)
	for i, dir := range frames {
		frames[i] = w.create(c, dir, "frame", syscall.S_IFREG)
		w.write(c, frames[i], 0, noise(uint64(i), drainedFrame))
	}
	return frames
}

func TestFramesThatADrainHasFlushedAreReadWithoutTheBucket(t *testing.T) {
	for _, nodes := range []int{6, 12} { // Half of six flush for themselves, and a quarter of twelve leave that to the others.
		for name, drain := range map[string]func(world, []ident.NodeName){
			"by command": func(w world, leavers []ident.NodeName) { w.must(w.Admin().Drain(w.ctx, nil, leavers...)) },
			"by signal":  world.quitWithinNotice,
		} {
			t.Run(fmt.Sprint(nodes, " nodes ", name), func(t *testing.T) {
				simulate(t, drainable(nodes), func(w world) {
					frames := w.framePerShard()
					drain(w, laterHalf)
					for _, name := range laterHalf {
						w.Wipe(simcluster.Target(name))
					}
					time.Sleep(5 * time.Second)
					w.CutBucket(simcluster.AllNodes)
					reader := w.client("reader")
					w.within(10*time.Second, "reading the frames", func() {
						for i, ino := range frames {
							w.expect(reader.Open(ino), noise(uint64(i), drainedFrame))
						}
					})
				})
			})
		}
	}
}

func TestADrainThatIsDueSendsItsPacksBeforeItsCopiesForTheCaches(t *testing.T) {
	options := drainable(3)
	// An epoch outlasts a heartbeat, so the deadline is known before the drain begins.
	options.Bucket = &bucket.MemoryOptions{MinLatency: 400 * time.Millisecond, MaxLatency: 400 * time.Millisecond}
	simulate(t, options, func(w world) {
		w.framePerShard()
		leaver := w.Joined("n2")
		var held atomic.Bool
		release := make(chan struct{})
		w.SetProxy("n2", func(bodyBytes int) error {
			if bodyBytes >= drainedFrame {
				held.Store(true)
				<-release
			}
			return nil
		})
		var quit errgroup.Group
		quit.Go(func() error { return leaver.Quit(w.ctx) })
		for began := time.Now(); !held.Load() && time.Since(began) < time.Minute; {
			time.Sleep(10 * time.Millisecond)
		}
		time.Sleep(time.Second)
		if pushed := leaver.Stats().Cache.Pushed; pushed > 0 || !held.Load() {
			t.Errorf("the leaver has pushed %d chunks, with packs under way: %v", pushed, held.Load())
		}
		close(release)
		w.must(quit.Wait())
	})
}
