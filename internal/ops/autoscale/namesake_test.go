package autoscale_test

import (
	"context"
	"fmt"
	"log/slog"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shoal-fs/shoal/internal/base/bucket"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/ops/admin"
	"github.com/shoal-fs/shoal/internal/ops/autoscale"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/server/planner"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

// A draining machine comes back with an empty disk, joins under its name to stay, and is given shards.
// The stop hook takes the name, and must not end a node that is needed.
func TestANodeThatCameBackEmptyIsNotStoppedUndrained(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		must := func(err error) {
			t.Helper()
			if err != nil {
				t.Fatal(err)
			}
		}
		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Minute)
		defer cancel()
		cluster, err := simcluster.Up(ctx, simcluster.Options{Seed: 1, Nodes: 6, Shards: 16})
		must(err)
		defer cluster.Close()
		writer, err := cluster.Client(ctx, "writer", "a")
		must(err)
		for i := range 32 { // dirty data, which the drain must flush into a slow bucket
			dir, err := writer.Create(ctx, fsop.User{}, fsop.Create{Dir: ident.Root, Name: fmt.Sprint(i), Mode: syscall.S_IFDIR})
			must(err)
			frame, err := writer.Create(ctx, fsop.User{}, fsop.Create{Dir: dir.Ino, Name: "frame", Mode: syscall.S_IFREG})
			must(err)
			_, err = writer.Open(frame.Ino).Write(ctx, fsop.User{}, []byte("pixels"), 0)
			must(err)
		}
		cluster.Bucket.SetOptions(bucket.MemoryOptions{MinLatency: 50 * time.Millisecond, MaxLatency: 200 * time.Millisecond, RequestsPerSecond: 4})
		fleet := &autoscale.Machines{
			Prefix: "n", Zones: simcluster.Zones, JoinTimeout: time.Minute, Log: slog.New(slog.DiscardHandler),
			Drain: func(ctx context.Context, names ...ident.NodeName) error {
				return cluster.Admin().Drain(ctx, nil, names...)
			},
			Stop: func(ctx context.Context, name ident.NodeName, _ ident.Zone) error {
				cluster.Bucket.SetOptions(bucket.MemoryOptions{})
				c, err := admin.Config(ctx, cluster.Bucket)
				if err != nil {
					return err
				}
				if n := c.NodeByName(name); n != nil {
					t.Errorf("%s is stopped while it is %v, with %+v", name, n.State, planner.Holdings(c)[n.Volume])
				}
				return nil
			},
		}
		status, err := cluster.Admin().Status(ctx)
		must(err)
		resized := make(chan error, 1)
		go func() { resized <- fleet.Resize(ctx, status, 3) }()
		time.Sleep(time.Second)
		cluster.Wipe("n3")
		cluster.Start("n3")
		time.AfterFunc(time.Minute, func() { cluster.Bucket.SetOptions(bucket.MemoryOptions{}) })
		must(<-resized)
	})
}
