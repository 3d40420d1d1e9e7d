package simulation_test

import (
	"fmt"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

// earlyShare slows a cluster that has been quick, and returns how many in a hundred of a crowd's writes are then answered early.
func earlyShare(w world, slow func()) uint64 {
	const writers, each = 8, 40
	c := w.client("writer")
	var files []ident.Ino
	for i := range writers {
		files = append(files, w.create(c, ident.Root, fmt.Sprint("frame", i), syscall.S_IFREG))
	}
	slow()
	time.Sleep(20 * time.Second) // for the nodes to notice
	var before uint64
	for range 2 { // The first round changes the usual time of a commit.
		var group errgroup.Group
		before = c.Stats().EarlyAnswers
		for i, ino := range files {
			group.Go(func() (err error) {
				time.Sleep(time.Duration(i) * time.Millisecond)
				open := c.Open(ino)
				defer open.Close()
				for piece := uint64(0); piece < each && err == nil; piece++ {
					_, err = open.Write(w.ctx, root, []byte("piece"), 5*piece)
				}
				return err
			})
		}
		w.must(group.Wait())
	}
	return 100 * (c.Stats().EarlyAnswers - before) / (writers * each)
}

func TestWritesAreStillAnsweredEarlyWhenLoadSlowsTheNetwork(t *testing.T) {
	inWorld(t, simcluster.Options{Seed: 1, Nodes: 3, Shards: 1}, func(w world) {
		if share := earlyShare(w, func() { w.Net.SetDelay(2*time.Millisecond, 3*time.Millisecond) }); share < 90 {
			w.Errorf("%d%% of the writes were answered early", share)
		}
	})
}

func TestWritesThatQueueForDisksAreLeftToTheirOwner(t *testing.T) {
	inWorld(t, simcluster.Options{Seed: 1, Nodes: 3, Shards: 1}, func(w world) {
		if share := earlyShare(w, func() {
			for _, name := range w.Names("nodes") {
				w.Disk(name).SetLatency(10 * time.Millisecond)
			}
		}); share > 50 {
			w.Errorf("%d%% of the writes were answered early", share)
		}
	})
}
