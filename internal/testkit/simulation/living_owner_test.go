package simulation_test

import (
	"context"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

func TestAnOwnerThatOutlivesBothOtherReplicasGoesOn(t *testing.T) {
	t.Parallel()
	inWorld(t, simcluster.Options{Seed: 1, Nodes: 6, Shards: 6, FlushAfter: time.Hour}, func(w world) {
		writer, owner := w.client("writer"), w.owner(ident.Root)
		f := w.newFile(writer, ident.Root, "f", 1000)
		c := w.config()
		var dead []simcluster.Target
		for _, replica := range c.Shards[ident.Root.Shard()].Newest().Replicas {
			if name := c.NodeByBoot(replica.Boot).Name; string(name) != owner {
				dead = append(dead, simcluster.Target(name))
				w.Kill(simcluster.Target(name))
			}
		}
		began := time.Now()
		ctx, cancel := context.WithTimeout(w.ctx, 10*time.Second)
		defer cancel()
		w.must(f.append(ctx, writer, 1000))
		w.Logf("the write took %v", time.Since(began))

		// The owner's disk had the only copy that is left of the first write, until it was flushed or copied.
		time.Sleep(10 * time.Second)
		w.must(w.Destroy(w.ctx, simcluster.Target(owner)))
		for _, target := range dead {
			w.must(w.Destroy(w.ctx, target))
		}
		ctx, cancel = context.WithTimeout(w.ctx, 20*time.Second)
		defer cancel()
		w.must(f.check(ctx, w.client("reader")))
	})
}
