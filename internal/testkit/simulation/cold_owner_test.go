package simulation_test

import (
	"fmt"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

// The bucket is well, and five nodes reach it. docs/manual/troubleshoot.md says that cold reads then take about 6 s.
func TestAColdStatDoesNotWaitLongForAnOwnerThatHasLostTheBucket(t *testing.T) {
	t.Parallel()
	inWorld(t, simcluster.Options{Seed: 1, Nodes: 6, Shards: 12}, func(w world) {
		writer := w.client("writer")
		var files []*file
		for i := range 48 {
			files = append(files, w.newFile(writer, w.create(writer, ident.Root, fmt.Sprint(i), syscall.S_IFDIR), "f", 1000))
		}
		w.restore() // nothing is cached now
		reader, owner := w.client("reader"), simcluster.Target(w.owner(files[0].ino))

		w.CutBucket(owner)
		defer w.HealBucket(owner)
		took := make([]time.Duration, len(files))
		var stats sync.WaitGroup
		for i, f := range files {
			stats.Go(func() {
				began := time.Now()
				if _, _, err := reader.Stat(w.ctx, f.ino); err != nil {
					w.Error(err)
				}
				took[i] = time.Since(began)
			})
		}
		stats.Wait()
		late, longest := 0, time.Duration(0)
		for _, d := range took {
			if longest = max(longest, d); d > 10*time.Second {
				late++
			}
		}
		if late > 0 {
			w.Errorf("%d of %d calls took over 10 s, and the longest %v", late, len(files), longest.Round(100*time.Millisecond))
		}
	})
}

// A read may wait for its owner's handoff, and then for each layer whose holder has lost the bucket too.
func TestAColdReadOfLayersDoesNotWaitLongForAZoneThatHasLostTheBucket(t *testing.T) {
	t.Parallel()
	inWorld(t, simcluster.Options{Seed: 1, Nodes: 6, Shards: 12}, func(w world) {
		writer := w.client("writer")
		var files []*file
		for i := range 12 {
			files = append(files, w.newFile(writer, w.create(writer, ident.Root, fmt.Sprint(i), syscall.S_IFDIR), "f", 130<<10))
		}
		for layer := range 30 {
			w.must(w.Admin().Flush(w.ctx, nil))
			for _, f := range files {
				f.want[layer*100]++
				_, err := writer.Open(f.ino).Write(w.ctx, root, f.want[layer*100:][:1], uint64(layer*100))
				w.must(err)
			}
		}
		w.restore()
		reader := w.client("reader")

		w.CutBucket("zone-c")
		defer w.HealBucket("zone-c")
		var reads sync.WaitGroup
		for _, f := range files {
			reads.Go(func() {
				began := time.Now()
				if err := f.check(w.ctx, reader); err != nil || time.Since(began) > 10*time.Second {
					w.Errorf("a read gave %v after %v", err, time.Since(began))
				}
			})
		}
		reads.Wait()
	})
}

// The nodes have had no need of the bucket since they lost it, so nobody knows, and they are given shards of the one that dies.
func TestAFailoverIsNotHeldUpByNodesThatHaveLostTheBucket(t *testing.T) {
	t.Parallel()
	inWorld(t, simcluster.Options{Seed: 1, Nodes: 6, Shards: 30}, func(w world) {
		writer := w.client("writer")
		var files []*file
		for i := range 120 {
			files = append(files, w.newFile(writer, w.create(writer, ident.Root, fmt.Sprint(i), syscall.S_IFDIR), "f", 1000))
		}
		w.must(w.Admin().Flush(w.ctx, nil))
		w.CutBucket("zone-c")
		defer w.HealBucket("zone-c")
		time.Sleep(5 * time.Second)

		w.Kill("n3")
		crashed := time.Now()
		var appends sync.WaitGroup
		for _, f := range files {
			appends.Go(func() {
				if err := f.append(w.ctx, writer, 10); err != nil {
					w.Error(err)
				}
			})
		}
		if appends.Wait(); time.Since(crashed) > 10*time.Second {
			w.Errorf("the last append ended %v after the crash", time.Since(crashed).Round(100*time.Millisecond))
		}
	})
}
