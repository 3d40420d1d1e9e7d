package shard_test

import (
	"fmt"
	"syscall"
	"testing"

	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/frontend/fsclient"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

// A runner never polls, so a node that awaited it would keep removed files for a day.
func TestANodeThatJoinsDuringAJobAwaitsNoRunner(t *testing.T) {
	simulate(t, simcluster.Options{Seed: 1, Nodes: 3, Shards: 8}, func(w world) {
		runner, err := fsclient.Dial(w.ctx, fsclient.Options{
			Addrs: w.Addrs(), Credential: w.Credential(creds.Node), Network: w.Net.Host("runner"), Clock: w.Clock("runner"), Background: true,
		})
		w.must(err)
		defer runner.Close()
		ctx := runner.ActFor(w.ctx, &fsop.Principal{})
		w.must(w.Scale(w.ctx, 4))
		for i := range 32 {
			_, err := runner.Create(ctx, root, fsop.Create{Dir: ident.Root, Name: fmt.Sprint(i), Mode: syscall.S_IFDIR, Beside: runner.Bulk(0).Anywhere(uint64(i))})
			w.must(err)
		}
		if holders := w.Joined(simcluster.Name(3)).Stats().Leases.Holders; holders != 0 {
			t.Errorf("the new node knows %d clients", holders)
		}
	})
}
