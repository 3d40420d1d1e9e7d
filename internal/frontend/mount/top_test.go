package mount_test

import (
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/lab/devcluster"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
)

func TestAMountCountsJobsForEachOfTwoWindows(t *testing.T) {
	c, _ := startOwnCluster(t.Context(), t, devcluster.Options{Mounts: 1, Shards: 2})
	tree := folder{t: t, root: c.Mounts()[0]}
	operator, err := c.Admin(t.Context())
	must(t, err)
	defer operator.Client.Close()
	page, err := c.Admin(t.Context())
	must(t, err)
	defer page.Client.Close()
	var others sync.WaitGroup
	defer others.Wait()
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Second)
	defer cancel()
	others.Go(func() { _, _ = page.Top(ctx, time.Minute) })
	others.Go(func() {
		for ctx.Err() == nil {
			tree.write("frame", "pixels")
		}
	})
	for seen := 0; seen < 3; { // The first may come before the long window has opened.
		top, err := operator.Top(ctx, time.Second)
		if err != nil {
			t.Fatalf("beside a long window, only %d short ones saw the job: %v", seen, err)
		} else if slices.ContainsFunc(top.Jobs, func(job fsop.Job) bool { return job.Written > 0 }) {
			seen++
		}
	}
}
