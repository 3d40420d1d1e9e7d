package simulation_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/ops/admin"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

func TestStatusTellsOfSlowDowns(t *testing.T) {
	t.Parallel()
	inWorld(t, simcluster.Options{Seed: 1, Shards: 1}, func(w world) {
		writer, grudging := w.client("writer"), quickBucket
		grudging.SlowDowns = 0.5
		told := func(s *admin.Status) bool {
			return strings.Contains(strings.Join(s.Problems, "\n"), "answers SlowDown")
		}
		w.Bucket.SetOptions(grudging)
		for i, status := 0, new(admin.Status); !told(status); i++ {
			if i == 40 {
				w.Fatalf("the problems are %q", status.Problems)
			}
			w.newFile(writer, ident.Root, fmt.Sprint(i), 100)
			w.must(w.Admin().Flush(w.ctx, nil))
			var err error
			status, err = w.Admin().Status(w.ctx)
			w.must(err)
		}
		w.Bucket.SetOptions(quickBucket)
		_, err := w.Await(w.ctx, func(s *admin.Status) bool { return !told(s) })
		w.must(err)
	})
}
