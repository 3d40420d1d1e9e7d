package shard_test

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/server/shard"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

func TestChangesDoNotWaitForTheTurnOfADrainsFlush(t *testing.T) {
	shard.PaceFlushes(t, 1<<10)
	shard.ShrinkFullOverlay(t, 16<<10)
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Minute)
		defer cancel()
		cluster, err := simcluster.Up(ctx, simcluster.Options{Seed: 9, Nodes: 6, Shards: 1})
		if err != nil {
			t.Fatal(err)
		}
		defer cluster.Close()
		w := world{T: t, Cluster: cluster, ctx: ctx}
		c := w.client("writer")
		w.write(c, w.create(c, ident.Root, "frame", syscall.S_IFREG), 0, noise(1, 128<<10))

		before := w.Joined("n0").Config()
		var holders []ident.NodeName
		for _, replica := range before.Shards[0].Newest().Replicas {
			holders = append(holders, before.NodeByVolume(replica.Volume).Name)
		}
		var draining sync.WaitGroup
		defer draining.Wait()
		defer cancel()
		draining.Go(func() { _ = w.Admin().Drain(ctx, nil, holders...) }) // The test may end first.
		for slices.Contains(holders, w.owner()) {
			time.Sleep(time.Second)
		}
		time.Sleep(5 * time.Second)
		for i := range 200 {
			w.within(5*time.Second, "a create", func() { w.create(c, ident.Root, fmt.Sprint(i), syscall.S_IFREG) })
		}
	})
}
