package shard_test

import (
	"syscall"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/lab/check/workload"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

func TestNodeClosesWithAChangeThatCannotCommit(t *testing.T) {
	simulate(t, simcluster.Options{Seed: 5, Shards: 1}, func(w world) {
		c := w.client("writer")
		w.create(c, ident.Root, "first", syscall.S_IFREG)
		w.Net.Partition([]string{"n0"}, []string{"n1", "n2"})
		w.Net.Partition([]string{"n1"}, []string{"n2"})
		go func() {
			_, _ = c.Create(w.ctx, root, fsop.Create{Dir: ident.Root, Name: "second", Mode: syscall.S_IFREG})
		}()
		time.Sleep(100 * time.Millisecond)
		w.must(workload.Within(w.ctx, func() { w.Kill(simcluster.AllNodes) }))
	})
}
