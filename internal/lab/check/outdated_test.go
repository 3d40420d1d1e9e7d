package check

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/client"
	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/base/level"
	"github.com/shoal-fs/shoal/internal/lab/devcluster"
	"github.com/shoal-fs/shoal/internal/ops/admin"
	"github.com/shoal-fs/shoal/internal/testkit/devtest"
)

// The previous release runs a tree that it has not finalized. While its nodes run, this release refuses every part in that.
// While they are paused it cannot tell, and raises the tree. What they save after they have woken must still be kept.
func TestATreeThatIsNotFinalizedIsRefusedUntilItsNodesFallSilent(t *testing.T) {
	devtest.NeedFUSE(t)
	o, current := devtest.Options(t, devcluster.Options{Mounts: 1}), devtest.Binary(t)
	o.Binary, o.Level, o.DieWithCaller = devtest.ReleasedBinary(t, level.Previous), level.Previous-1, false
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
	defer cancel()
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	if _, err := devcluster.Up(ctx, o); !errors.Is(err, level.ErrOutdated) {
		t.Fatalf("a status of the new tree gives %v", err)
	}
	must(runProgram(ctx, o.Binary, "dev", "up", "--dir", o.Dir, "--mounts", "1", "--detach"))
	cluster, err := devcluster.Open(o.Dir)
	must(err)
	save := func(name string) { must(os.WriteFile(filepath.Join(cluster.Mounts()[0], name), []byte(name), 0o644)) }
	dial := func() (*client.FS, error) {
		return client.Dial(ctx, client.Options{Addrs: cluster.Addrs(), CredentialFile: cluster.CredentialFile(creds.Client)})
	}
	save("before")

	cluster.Program = current
	must(cluster.Fault(ctx, devcluster.Kill, "n0"))
	_, dialing := dial()
	for what, refusal := range map[string]error{
		"a node":    cluster.Fault(ctx, devcluster.Start, "n0"),
		"a client":  dialing,
		"a command": runProgram(ctx, current, "upgrade", "finalize", "--dir", cluster.Dir()),
	} {
		if err := expectFailure(refusal, level.ErrOutdated.Error()); err != nil {
			t.Errorf("%s: %v", what, err)
		}
	}
	save("refused")

	sleepers := []string{"n1", "n2"}
	each := func(action devcluster.Action) {
		for _, name := range sleepers {
			must(cluster.Fault(ctx, action, name))
		}
	}
	each(devcluster.Pause)
	must(cluster.Fault(ctx, devcluster.Start, "n0"))
	store, err := cluster.Bucket(ctx)
	must(err)
	for raised := false; !raised; time.Sleep(lookEvery) {
		c, err := admin.Config(ctx, store)
		must(err)
		raised = !c.Outdated()
	}
	each(devcluster.Resume)
	save("woken")

	each(devcluster.Kill)
	each(devcluster.Start)
	save("raised")
	tree, err := dial()
	must(err)
	defer tree.Close()
	for _, name := range []string{"before", "refused", "woken", "raised"} {
		if got, err := tree.ReadFile(name); string(got) != name {
			t.Errorf("the file %s has %q: %v", name, got, err)
		}
	}
}
