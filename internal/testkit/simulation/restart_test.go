package simulation_test

import (
	"context"
	"syscall"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/testkit/knownbug"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

func TestAZoneThatDiesBeforeARestartedProcessHasJoinedStallsNoShard(t *testing.T) {
	t.Parallel()
	zoneDiesInARestart(t, true)
}

// After a reboot there are no receipts. The replica that is left cannot tell this from a run in which the owner came back with an old disk.
func TestAZoneThatDiesBeforeARestartedNodeHasJoinedStallsNoShard(t *testing.T) {
	knownbug.Open(t, "J5", "two zones run, and a create gave")
	zoneDiesInARestart(t, false)
}

func zoneDiesInARestart(t *testing.T, onlyTheProcess bool) {
	inWorld(t, simcluster.Options{Seed: 1, Shards: 1}, func(w world) {
		writer, owner := w.client("writer"), w.owner(ident.Root)
		w.Crash(simcluster.Target(owner), onlyTheProcess)()
		w.Start(simcluster.Target(owner))
		w.Kill(simcluster.Target(w.nodesBut(owner)[0]))
		ctx, cancel := context.WithTimeout(w.ctx, 10*time.Second)
		defer cancel()
		if _, err := writer.Create(ctx, root, fsop.Create{Dir: ident.Root, Name: "f", Mode: syscall.S_IFREG | 0o644}); err != nil {
			w.Errorf("two zones run, and a create gave %v", err)
		}
	})
}
