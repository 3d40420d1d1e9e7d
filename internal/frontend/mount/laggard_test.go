package mount_test

import (
	"errors"
	"fmt"
	"os"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shoal-fs/shoal/internal/lab/devcluster"
	"github.com/shoal-fs/shoal/internal/testkit/devtest"
)

// One journal disk is slow, so 800 MiB of frames leave it far behind. Another node then crashes.
func TestSmallWritesGoOnSoonAfterACrashBehindALaggard(t *testing.T) {
	devtest.Costly(t)
	c, _ := startOwnCluster(t.Context(), t, devcluster.Options{Mounts: 1, Shards: 1024, JournalSize: 4 << 30})
	tree, logs := folder{t: t, root: c.Mounts()[0]}, make([]*os.File, 50)
	inEachFolder := func(work func(i int) error) {
		var jobs errgroup.Group
		for i := range logs {
			jobs.Go(func() error { return work(i) })
		}
		must(t, jobs.Wait())
	}
	for i := range logs {
		tree.mkdirs(fmt.Sprint(i))
		logs[i] = tree.open(fmt.Sprint(i, "/log"), os.O_WRONLY|os.O_CREATE)
	}
	must(t, c.Slow(t.Context(), "n2", 300*time.Millisecond))
	time.Sleep(30 * time.Second) // for it to hand its shards off
	frame := []byte(randomText(1, 4<<20))
	inEachFolder(func(i int) (err error) {
		for k := range 4 {
			err = errors.Join(err, os.WriteFile(tree.path(fmt.Sprint(i, "/frame", k)), frame, 0o644))
		}
		return err
	})

	must(t, c.Fault(t.Context(), devcluster.Kill, "n1"))
	began := time.Now()
	inEachFolder(func(i int) error {
		_, err := logs[i].WriteString("new")
		return err
	})
	if took := time.Since(began); took > 10*time.Second {
		t.Errorf("the small writes took %v", took)
	}
}
