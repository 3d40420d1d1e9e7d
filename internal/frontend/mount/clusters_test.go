package mount_test

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/lab/devcluster"
	"github.com/shoal-fs/shoal/internal/lab/fakes3"
	"github.com/shoal-fs/shoal/internal/testkit/devtest"
)

// The tests of one process share a folder and, unless they make faults, a local cluster.
var (
	scratch string
	cluster *devcluster.Cluster

	makeScratch = sync.OnceValue(func() (err error) {
		if scratch, err = os.MkdirTemp("", "shoal-mount-"); err != nil {
			return err
		}
		return os.Chmod(scratch, 0o755)
	})
	startCluster = sync.OnceValue(func() (err error) {
		ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
		defer cancel()
		cluster, err = up(ctx, devcluster.Options{Dir: filepath.Join(scratch, "cluster"), Shards: 8})
		return err
	})
)

func needScratch(t testing.TB) {
	t.Helper()
	devtest.NeedFUSE(t)
	must(t, makeScratch())
}

func needCluster(t testing.TB) {
	t.Helper()
	needScratch(t)
	must(t, startCluster())
}

func clearScratch() (err error) {
	if cluster != nil {
		err = cluster.Abort()
	}
	return errors.Join(err, os.RemoveAll(scratch))
}

// startOwnCluster starts a cluster that no other test uses, and returns its folder too.
func startOwnCluster(ctx context.Context, t *testing.T, o devcluster.Options) (c *devcluster.Cluster, dir string) {
	t.Helper()
	needScratch(t)
	dir, err := os.MkdirTemp(scratch, "farm-")
	must(t, err)
	o.Dir = dir
	c, err = up(ctx, o)
	must(t, err)
	t.Cleanup(func() { must(t, errors.Join(c.Abort(), os.RemoveAll(dir))) })
	return c, dir
}

// up starts three nodes. Their bucket gets its usual latency only once they serve, since a start makes dozens of requests in turn.
func up(ctx context.Context, o devcluster.Options) (*devcluster.Cluster, error) {
	o.Binary, o.Nodes, o.DieWithCaller, o.Store = program, 3, true, &fakes3.Settings{}
	c, err := devcluster.Up(ctx, o)
	if err == nil {
		_, err = c.ChangeStore(ctx, func(s *fakes3.Settings) { *s = fakes3.DefaultSettings() })
	}
	return c, err
}
