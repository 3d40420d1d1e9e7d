package sitecache_test

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/frontend/fsclient"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

// inOutage has a shot that only the site cache and the bucket have, and a file that only the bucket has, which is then down.
func inOutage(t *testing.T, run func(o office, desk *fsclient.Client, shot []file, cold file)) {
	inOffice(t, func(o office) {
		shot := []file{o.write(ident.Root, "1", 300_000), o.write(ident.Root, "2", 300_000), o.write(ident.Root, "3", 300_000)}
		o.serve("cache", o.TempDir())
		must(o.warm("cache"))
		cold := o.write(ident.Root, "cold", 300_000)
		check(o.cluster.Admin().Flush(o.ctx, nil))
		o.cluster.Kill(simcluster.AllNodes) // That empties their caches.
		o.cluster.Start(simcluster.AllNodes)
		check(o.cluster.AwaitSettled(o.ctx))
		desk := o.workstation("desk", "cache")
		for _, f := range append(shot, cold) {
			_, _, err := desk.Stat(o.ctx, f.ino)
			check(err)
		}
		o.read(desk, shot[0])
		o.cluster.CutBucket(simcluster.AllNodes)
		run(o, desk, shot[1:], cold)
	})
}

func (o office) readsWithin(d time.Duration, c *fsclient.Client, f file) bool {
	ctx, cancel := context.WithTimeout(o.ctx, d)
	defer cancel()
	open := c.Open(f.ino)
	defer open.Close()
	n, _ := open.Read(ctx, make([]byte, len(f.data)), 0)
	return n == len(f.data)
}

func TestAReadThatWaitsForTheBucketHidesNoCache(t *testing.T) {
	t.Parallel()
	inOutage(t, func(o office, desk *fsclient.Client, shot []file, cold file) {
		for i, wait := range []time.Duration{8 * time.Second, time.Minute} {
			if o.readsWithin(wait, desk, cold) {
				o.Fatal("the cold file is not cold")
			}
			if failing := desk.SiteCacheStats().Failing; !o.readsWithin(time.Second, desk, shot[i]) || failing > 0 {
				o.Errorf("after %v a warmed frame is not read at once: %+v", wait, desk.SiteCacheStats())
			}
		}
	})
}

func TestAReadThatWaitsAtTheNodesComesBackToItsCache(t *testing.T) {
	t.Parallel()
	inOutage(t, func(o office, desk *fsclient.Client, shot []file, _ file) {
		o.cluster.Net.Pause("cache")
		time.AfterFunc(3*time.Second, func() { o.cluster.Net.Resume("cache") })
		if !o.readsWithin(8*time.Second, desk, shot[0]) {
			o.Errorf("a warmed frame still waits for the bucket: %+v", desk.SiteCacheStats())
		}
	})
}

func TestAQueueOfAMinuteOnTheLinkIsWaitedOut(t *testing.T) {
	for _, caches := range [][]string{{"cache"}, nil} {
		t.Run(fmt.Sprint(caches), func(t *testing.T) {
			t.Parallel()
			inOffice(t, func(o office) {
				const files, size, speed = 12, 1 << 20, 150_000
				var frames []file
				for i := range files {
					frames = append(frames, o.write(ident.Root, fmt.Sprint(i), size))
				}
				o.serve("cache", o.TempDir())
				desk := o.workstation("desk", caches...)
				o.thinLink(speed)
				began := time.Now()
				var all sync.WaitGroup
				for _, f := range frames {
					all.Go(func() { o.read(desk, f) })
				}
				all.Wait()
				if took := time.Since(began); desk.SiteCacheStats().PassedBy > 0 || took > files*size*time.Second/speed*11/10 {
					o.Errorf("the reads took %v, and the mount has %+v", took, desk.SiteCacheStats())
				}
			})
		})
	}
}

func TestACacheThatGetsAnswersButNoBytesIsPassedBy(t *testing.T) {
	t.Parallel()
	inOffice(t, func(o office) {
		first, second := o.write(ident.Root, "1", 100_000), o.write(ident.Root, "2", 100_000)
		o.serve("cache", o.TempDir())
		desk := o.workstation("desk", "cache")
		o.read(desk, o.write(ident.Root, "small", 1))
		o.cluster.Net.SetMTU("cache", 9000, 0)
		if waited, later := o.timeRead(desk, first), o.timeRead(desk, second); waited > 7*time.Second || later > time.Second {
			o.Errorf("two reads took %v and %v", waited, later)
		}
	})
}
