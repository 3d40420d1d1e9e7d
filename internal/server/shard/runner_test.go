package shard_test

import (
	"errors"
	"fmt"
	"syscall"
	"testing"

	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/frontend/fsclient"
	"github.com/shoal-fs/shoal/internal/ops/admin"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/server/shard"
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

func TestADeposedRunnerNamesNothingInItsJobsFolder(t *testing.T) {
	namedLate := func() (named bool) {
		simulateAlone(t, simcluster.Options{Seed: 2, Nodes: 3, Shards: 2}, func(w world) {
			runner, err := fsclient.Dial(w.ctx, fsclient.Options{
				Addrs: w.Addrs(), Credential: w.Credential(creds.Node), Network: w.Net.Host("runner"), Clock: w.Clock("runner"), Background: true,
			})
			w.must(err)
			defer runner.Close()
			reader := w.client("reader")
			elsewhere := w.folderBornOn(reader, ident.Root, "elsewhere", 1)
			cfg, err := admin.Config(w.ctx, w.Bucket)
			w.must(err)
			ctx := runner.ActFor(w.ctx, &fsop.Principal{Shard: 0, Epoch: cfg.Shards[0].Newest().Epoch})
			name := func(dir ident.Ino, name string) error {
				_, err := runner.Create(ctx, root, fsop.Create{Dir: dir, Name: name, Mode: syscall.S_IFIFO})
				return err
			}
			w.must(name(ident.Root, "in time"))
			owner, _ := w.nodesOf(0)
			w.Kill(simcluster.Target(owner))
			w.must(name(elsewhere, "another shard's"))
			err = name(ident.Root, "late")
			found, failure := reader.Lookup(w.ctx, ident.Root, "late")
			if w.must(failure); (found.Ino == 0) != errors.Is(err, syscall.ECANCELED) {
				w.Errorf("the create gave %v, and the name stands for %d", err, found.Ino)
			}
			named = found.Ino != 0
		})
		return named
	}
	if namedLate() {
		t.Error("a later owner has taken the runner's change")
	}
	defer shard.RuleFenceRunner.Omit()()
	if !namedLate() {
		t.Error("the change was refused without the rule too")
	}
}
