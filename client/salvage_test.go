package client_test

import (
	"syscall"
	"testing"

	"github.com/shoal-fs/shoal/client"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/ops/salvage"
	"github.com/shoal-fs/shoal/internal/testkit/knownbug"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

func TestSyncTellsOfASalvage(t *testing.T) {
	withClients(t, func(t *testing.T, cluster *simcluster.Cluster, a, _ *client.FS) {
		frame := must(a.Create("frame"))
		defer frame.Close()
		expect(t, cluster.Admin().Flush(t.Context(), nil), nil)
		must(frame.Write([]byte("lost")))
		unborn := must(a.Create("unborn"))
		defer unborn.Close()
		expect(t, frame.Sync(), nil)

		cluster.Wipe(simcluster.AllNodes)
		expect(t, must(salvage.Examine(t.Context(), cluster.Bucket, ident.SeededRandom(1), nil)).Apply(t.Context()), nil)
		cluster.Start(simcluster.AllNodes)
		expect(t, frame.Sync(), syscall.EIO)
		expect(t, unborn.Sync(), syscall.ESTALE)
	})
}

func TestCloseTellsOfASalvage(t *testing.T) {
	knownbug.Open(t, "O49")
	withClients(t, func(t *testing.T, cluster *simcluster.Cluster, a, _ *client.FS) {
		frame := must(a.Create("frame"))
		expect(t, cluster.Admin().Flush(t.Context(), nil), nil)
		must(frame.Write([]byte("lost")))

		cluster.Wipe(simcluster.AllNodes)
		expect(t, must(salvage.Examine(t.Context(), cluster.Bucket, ident.SeededRandom(1), nil)).Apply(t.Context()), nil)
		cluster.Start(simcluster.AllNodes)
		expect(t, frame.Close(), syscall.EIO)
	})
}
