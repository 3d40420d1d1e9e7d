package client_test

import (
	"fmt"
	"io/fs"
	"strings"
	"syscall"
	"testing"

	"github.com/shoal-fs/shoal/client"
	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/ops/admin"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

func TestASnapshotFromBeforeItsProjectDoesNotExistForAVendor(t *testing.T) {
	withClients(t, func(t *testing.T, cluster *simcluster.Cluster, a, _ *client.FS) {
		expect(t, a.Mkdir("reef", 0o755), nil)
		expect(t, cluster.Admin().CreateSnapshot(t.Context(), "old", func(admin.Progress) {}), nil)
		vendor := dialAs(t, cluster, vendorOf(t, cluster, "/reef"))
		defer vendor.Close()
		expect(t, errOf(vendor.Snapshot("old")), syscall.ENOENT)
	})
}

func TestAFolderOfADeletedSnapshotIsStale(t *testing.T) {
	withClients(t, func(t *testing.T, cluster *simcluster.Cluster, a, _ *client.FS) {
		operator := cluster.Admin()
		expect(t, a.Mkdir("shot", 0o755), nil)
		expect(t, operator.CreateSnapshot(t.Context(), "night", func(admin.Progress) {}), nil)
		shot, _ := must(must(a.Snapshot("night")).Open("shot")).(fs.ReadDirFile)
		expect(t, operator.DeleteSnapshots(t.Context(), must(operator.FindSnapshots(t.Context(), "night")), func(admin.Progress) {}), nil)
		expect(t, errOf(shot.ReadDir(-1)), syscall.ESTALE)
	})
}

func TestAnEntryOfADeletedSnapshotIsStale(t *testing.T) {
	withClients(t, func(t *testing.T, cluster *simcluster.Cluster, a, _ *client.FS) {
		operator := cluster.Admin()
		expect(t, a.Mkdir("shot", 0o755), nil)
		for frame := range 200 { // Long links overflow the smallest cache.
			expect(t, a.Symlink(strings.Repeat("x", 4000), fmt.Sprint("shot/", frame)), nil)
		}
		expect(t, operator.CreateSnapshot(t.Context(), "night", func(admin.Progress) {}), nil)
		forgetful := dialWithCache(t, cluster, creds.Identity{Role: creds.Client, Name: "forgetful"}, 1)
		defer forgetful.Close()
		entries := must(fs.ReadDir(must(forgetful.Snapshot("night")), "shot"))
		expect(t, operator.DeleteSnapshots(t.Context(), must(operator.FindSnapshots(t.Context(), "night")), func(admin.Progress) {}), nil)
		stale := 0
		for _, entry := range entries {
			if _, err := entry.Info(); err != nil { // A few are still cached.
				expect(t, err, syscall.ESTALE)
				stale++
			}
		}
		if stale == 0 {
			t.Error("every entry was cached")
		}
	})
}
