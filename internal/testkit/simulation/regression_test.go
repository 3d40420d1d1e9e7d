package simulation_test

import (
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/bucket"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/lab/check/history"
	"github.com/shoal-fs/shoal/internal/ops/admin"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

// Both of the owner's fellow replicas are gone, and the planner knows of only one when it replaces that by a handoff.
func TestHandoffThatCannotCommitGivesWayToATakeover(t *testing.T) {
	t.Parallel()
	inWorld(t, simcluster.Options{Seed: 1, Nodes: 6, Shards: 1}, func(w world) {
		writer := w.client("writer")
		f := w.newFile(writer, ident.Root, "f", 100)
		var others []ident.NodeName
		c := w.config()
		for _, volume := range c.Shards[0].Volumes() {
			if n := c.NodeByVolume(volume); n.Boot != c.Shards[0].Newest().Owner {
				others = append(others, n.Name)
				w.Kill(simcluster.Target(n.Name))
			}
		}
		w.Wipe(simcluster.Target(others[1]))
		began := time.Now()
		wrote := background(func() error { return f.append(w.ctx, writer, 100) })
		w.Start(simcluster.Target(others[1]))
		for !w.config().Shards[0].Newest().Handoff {
			w.must(w.ctx.Err())
		}
		w.Start(simcluster.Target(others[0]))
		_, err := admin.Lost(w.ctx, w.Bucket, others[1])
		w.must(err)
		w.must(wrote())
		if stall := time.Since(began); stall > history.StallLimit {
			w.Errorf("the write took %v", stall)
		}
	})
}

func TestColdListingLoadsItsInodesTogether(t *testing.T) {
	t.Parallel()
	const files, latency = 200, 200 * time.Millisecond
	inWorld(t, simcluster.Options{Seed: 1, Shards: 1, RunBytes: 4 << 10, MetadataBytes: 16 << 10}, func(w world) {
		writer := w.client("writer")
		for i := range files {
			w.create(writer, ident.Root, fmt.Sprint(i), syscall.S_IFREG)
		}
		w.restore()
		w.Bucket.SetOptions(bucket.MemoryOptions{MinLatency: latency})
		began := time.Now()
		page, err := w.client("reader").List(w.ctx, ident.Root, 0, true)
		if took := time.Since(began); err != nil || len(page.Entries) != files || took > history.StallLimit {
			w.Errorf("the listing took %v, and gave %d entries and the error %v", took, len(page.Entries), err)
		}
	})
}
