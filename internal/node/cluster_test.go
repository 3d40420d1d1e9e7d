package node_test

import (
	"context"
	"fmt"
	"log/slog"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shoal-fs/shoal/internal/admin"
	"github.com/shoal-fs/shoal/internal/fsclient"
	"github.com/shoal-fs/shoal/internal/fsop"
	"github.com/shoal-fs/shoal/internal/ident"
	"github.com/shoal-fs/shoal/internal/simcluster"
)

// world is a simulated cluster of real nodes, with a client and a directory on each shard.
type world struct {
	*testing.T
	*simcluster.Cluster
	ctx    context.Context
	client *fsclient.Client
	dirs   map[ident.Shard]ident.Ino
}

func simulate(t *testing.T, nodes int, test func(w *world)) {
	const shards = 12
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Minute)
		defer cancel()
		log := slog.New(slog.NewTextHandler(t.Output(), nil))
		cluster, err := simcluster.Up(ctx, simcluster.Options{Seed: 1, Nodes: nodes, Shards: shards, Log: log})
		check(t, err)
		defer cluster.Close()
		w := &world{T: t, Cluster: cluster, ctx: ctx, dirs: map[ident.Shard]ident.Ino{}}
		w.client, err = cluster.Client(ctx, "client", "a")
		check(t, err)
		for i := 0; len(w.dirs) < shards; i++ {
			dir, err := w.client.Create(ctx, fsop.User{}, fsop.Create{Dir: ident.Root, Name: fmt.Sprint("d", i), Mode: syscall.S_IFDIR | 0o755})
			check(t, err)
			w.dirs[dir.Ino.Shard()] = dir.Ino
		}
		test(w)
	})
}

func (w *world) status() *admin.Status {
	w.Helper()
	status, err := w.Admin().Status(w.ctx)
	check(w.T, err)
	return status
}

func TestOpsOutliveTheirOwners(t *testing.T) {
	simulate(t, 6, func(w *world) {
		time.Sleep(2 * time.Second)
		before := w.status().Ops
		for _, dir := range w.dirs {
			_, err := w.client.Create(w.ctx, fsop.User{}, fsop.Create{Dir: dir, Name: "f", Mode: syscall.S_IFREG})
			check(w.T, err)
		}
		check(w.T, w.Scale(w.ctx, 3))
		if gained := int(w.status().Ops - before); gained != len(w.dirs) {
			w.Errorf("%d creates and a shrink added %d operations", len(w.dirs), gained)
		}
	})
}
