package cli

import (
	"bytes"
	"errors"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shoal-fs/shoal/internal/base/bucket"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/ops/salvage"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

type fullDisk struct{}

func (fullDisk) Write([]byte) (int, error) { return 0, syscall.ENOSPC }

// Output that cannot be written stands for a command that is killed as it prints.
func TestASalvageWhoseReportIsLostGivesItAgain(t *testing.T) {
	for name, lost := range map[string][]simcluster.Target{"beside a running node": {"n0", "n1"}, "with no node": {"n0", "n1", "n2"}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) { salvageTwice(t, lost) })
		})
	}
}

func salvageTwice(t *testing.T, lost []simcluster.Target) {
	ctx := t.Context()
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	cluster, err := simcluster.Up(ctx, simcluster.Options{Seed: 1, Shards: 1})
	must(err)
	defer cluster.Close()
	client, err := cluster.Client(ctx, "user", "a")
	must(err)
	attr, err := client.Create(ctx, fsop.User{}, fsop.Create{Dir: ident.Root, Name: "frame", Mode: syscall.S_IFREG | 0o644})
	must(err)
	file := client.Open(attr.Ino)
	_, err = file.Write(ctx, fsop.User{}, []byte("pixels"), 0)
	file.Close()
	must(err)
	must(cluster.Admin().Flush(ctx, nil))
	time.Sleep(5 * time.Second)

	objects, _, err := cluster.Bucket.List(ctx, "", "")
	must(err)
	for _, listed := range objects {
		if object, _, _ := cluster.Bucket.Get(ctx, listed.Key, bucket.Range{}); bytes.Contains(object, []byte("pixels")) {
			must(cluster.Bucket.Delete(ctx, []string{listed.Key}))
		}
	}
	for _, node := range lost {
		cluster.Wipe(node)
	}
	for _, node := range lost {
		must(cluster.Destroy(ctx, node))
	}

	options := salvage.Options{Bucket: cluster.Bucket, Random: ident.SeededRandom(1)}
	if err := runSalvage(ctx, fullDisk{}, cluster.Admin(), options, true); !errors.Is(err, syscall.ENOSPC) {
		t.Errorf("a salvage that cannot print ends with %v", err)
	}
	var out strings.Builder
	must(runSalvage(ctx, &out, cluster.Admin(), options, true))
	for _, want := range []string{`"/frame" has bytes in a pack`, "keep all that was acknowledged before", "Salvaged."} {
		if strings.Count(out.String(), want) != 1 {
			t.Errorf("its repeat does not say %q once:\n%s", want, &out)
		}
	}
}
