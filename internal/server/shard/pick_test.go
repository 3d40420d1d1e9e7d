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
	"github.com/shoal-fs/shoal/internal/ops/admin"
	"github.com/shoal-fs/shoal/internal/server/shard"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

func TestANewOwnerFetchesOnlyTheRecordsOfTheFrameThatIsRead(t *testing.T) {
	const frames, pieces, piece = 16, 12, 8 << 10
	shard.PaceFlushes(t, 1<<10)
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		cluster, err := simcluster.Up(ctx, simcluster.Options{Seed: 9, Nodes: 6, Shards: 1})
		if err != nil {
			t.Fatal(err)
		}
		defer cluster.Close()
		w := world{T: t, Cluster: cluster, ctx: ctx}
		c := w.client("writer")
		var inos [frames]ident.Ino
		for at := 0; at < pieces*piece; at += piece {
			for i := range inos {
				if at == 0 {
					inos[i] = w.create(c, ident.Root, fmt.Sprint(i), syscall.S_IFREG)
				}
				w.write(c, inos[i], at, noise(uint64(i), pieces*piece)[at:][:piece])
			}
		}

		before, err := admin.Config(ctx, w.Bucket)
		w.must(err)
		var holders []ident.NodeName
		for _, replica := range before.Shards[0].Newest().Replicas {
			holders = append(holders, before.NodeByVolume(replica.Volume).Name)
		}
		var draining sync.WaitGroup
		defer draining.Wait()
		defer cancel()
		draining.Go(func() { _ = w.Admin().Drain(ctx, nil, holders...) }) // It waits for the flush until the test ends.
		for slices.Contains(holders, w.owner()) {
			time.Sleep(time.Second)
		}
		reader, err := w.Client(ctx, "reader", "") // One with a zone would read from its replica there.
		w.must(err)
		time.Sleep(time.Second)

		sent := func() (bytes int) {
			for _, name := range holders {
				bytes += w.Net.Sent(string(name)).Bytes
			}
			return bytes
		}
		earlier := sent()
		w.expect(reader.Open(inos[3]), noise(3, pieces*piece))
		if got := sent() - earlier; got < pieces*piece || got > 3*pieces*piece {
			t.Errorf("the old replicas have sent %d bytes for a frame of %d", got, pieces*piece)
		}
	})
}
