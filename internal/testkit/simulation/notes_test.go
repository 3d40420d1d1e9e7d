package simulation_test

import (
	"syscall"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/server/probe"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

func TestNotesOfCommitsTakeNoSyncsOfTheirOwn(t *testing.T) {
	const writes, apart = 100, 110 * time.Millisecond
	inWorld(t, simcluster.Options{Seed: 1, Nodes: 3, Shards: 1}, func(w world) {
		c := w.client("writer")
		open := c.Open(w.create(c, ident.Root, "log", syscall.S_IFREG))
		defer open.Close()
		n, err := w.Node("n0")
		w.must(err)
		time.Sleep(5 * time.Second)
		began, before := time.Now(), n.Syncs()
		for i := range uint64(writes) {
			_, err := open.Write(w.ctx, root, []byte("line\n"), 5*i)
			w.must(err)
			time.Sleep(apart)
		}
		// A note at each heartbeat would add 36. The few to spare are for a checkpoint.
		if syncs, probes := n.Syncs()-before, int64(time.Since(began)/probe.Interval); syncs > writes+probes+10 {
			w.Errorf("%d writes and %d probes took %d syncs", writes, probes, syncs)
		}
	})
}
