package shard_test

import (
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

func TestANodeFreesTheMetadataOfShardsThatHaveLeft(t *testing.T) {
	const shards = 12
	simulate(t, simcluster.Options{Seed: 1, Shards: shards}, func(w world) {
		c := w.client("writer")
		dirs := w.folderPerShard(c, shards)
		w.must(w.Admin().Flush(w.ctx, nil))
		c.Close()
		reader := w.client("reader")
		for _, dir := range dirs {
			_, _, err := reader.Stat(w.ctx, dir)
			w.must(err)
		}
		reader.Close()
		w.must(w.Scale(w.ctx, 4))
		before := w.Joined("n0").Stats().Tier.MemoryBytes
		time.Sleep(11 * time.Minute)
		if after := w.Joined("n0").Stats().Tier.MemoryBytes; after == 0 || after >= before {
			t.Errorf("with some of its shards gone, the node's blocks have gone from %d bytes to %d", before, after)
		}
	})
}
