package mount_test

import (
	"fmt"
	"os"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shoal-fs/shoal/internal/lab/devcluster"
	"github.com/shoal-fs/shoal/internal/testkit/devtest"
	"github.com/shoal-fs/shoal/internal/testkit/knownbug"
)

func TestWritesGoOnSoonAfterACrashOnSaturatedLinks(t *testing.T) {
	devtest.Costly(t)
	crashOnSaturatedLinks(t, 32)
}

func TestWritesGoOnSoonAfterACrashBehindALongQueue(t *testing.T) {
	knownbug.OnRequest(t, "J17")
	crashOnSaturatedLinks(t, 60)
}

// crashOnSaturatedLinks has some jobs keep every link full, and kills a node.
func crashOnSaturatedLinks(t *testing.T, writers int) {
	t.Helper()
	c, _ := startOwnCluster(t.Context(), t, devcluster.Options{Mounts: 4, Shards: 1024, Hardware: &devcluster.Hardware{LinkSpeed: 10e6}})

	frames := make([]*os.File, writers)
	for i := range frames {
		tree := folder{t: t, root: c.Mounts()[i%len(c.Mounts())]}
		tree.mkdirs(fmt.Sprint(i))
		frames[i] = tree.open(fmt.Sprint(i, "/frame"), os.O_WRONLY|os.O_CREATE)
	}
	piece, crash := []byte(randomText(1, 1<<20)), time.Now().Add(20*time.Second)
	var jobs errgroup.Group
	for _, frame := range frames {
		jobs.Go(func() error {
			for k := int64(0); time.Since(crash) < 30*time.Second; k++ {
				began := time.Now()
				if _, err := frame.WriteAt(piece, k%16<<20); err != nil {
					return err
				}
				if took := time.Since(began); time.Now().After(crash) && took > 10*time.Second {
					return fmt.Errorf("a write took %v", took)
				}
			}
			return nil
		})
	}
	time.Sleep(time.Until(crash))
	must(t, c.Fault(t.Context(), devcluster.Kill, "n1"))
	must(t, jobs.Wait())
}
