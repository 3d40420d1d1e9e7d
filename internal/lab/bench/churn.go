package bench

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/spf13/cobra"

	"github.com/shoal-fs/shoal/internal/base/bucket"
	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/lab/bench/referee"
	"github.com/shoal-fs/shoal/internal/lab/pattern"
)

// churn overwrites and deletes files, and watches the bucket shrink.
type churn struct {
	files, rounds int
	watch         time.Duration
}

const (
	churnThreads = 128
	oneLargeIn   = 500
)

func churnCommand() *cobra.Command {
	c := &churn{}
	command := trialCommand("churn", "Overwrite and delete files in an otherwise empty file system, and watch the bucket shrink", c.run)
	command.Flags().IntVar(&c.files, "files", 100_000, "files at the start: 1 to 16 KiB, and one in 500 of 1 to 12 MiB")
	command.Flags().IntVar(&c.rounds, "rounds", 4, "how often to overwrite 40% of them, and delete 15%")
	command.Flags().DurationVar(&c.watch, "watch", 4*time.Minute, "how long to watch the bucket afterwards")
	return command
}

func (c *churn) run(ctx context.Context, t *trial) error {
	dirs := t.makeDirs(ctx, max(c.files, 0)/100+1)
	versions := make([]int, max(c.files, 0)) // negative once deleted
	file := func(i int) (string, pattern.Stream, int64) {
		name := fmt.Sprintf("%s/file%d", dirs[i%len(dirs)], i)
		stream := pattern.For(0, name, uint64(versions[i]))
		if i%oneLargeIn == 0 {
			return name, stream, stream.Size(1<<20, 12<<20)
		}
		return name, stream, stream.Size(1<<10, 16<<10)
	}
	for round := range c.rounds + 1 {
		t.Each(ctx, t.views, churnThreads, len(versions), func(i int, tree referee.Tree) {
			switch draw := rand.Float64(); {
			case versions[i] < 0:
			case round == 0 || draw < 0.4:
				versions[i]++
				tree.Put(file(i))
			case draw < 0.55:
				name, _, _ := file(i)
				tree.Remove(name)
				versions[i] = -1
			}
		})
		if err := cmp.Or(t.Err(ctx), t.flush(ctx)); err != nil {
			return err
		}
	}
	var live int64
	for i := range versions {
		if _, _, size := file(i); versions[i] > 0 {
			live += size
		}
	}
	for began, step := time.Now(), c.watch/8; ; {
		stored, err := t.bucketBytes(ctx)
		if err != nil {
			return err
		}
		t.say("after %4.0f s the bucket has %d MB for %d MB of files: %.3f times", time.Since(began).Seconds(), stored/1e6, live/1e6, float64(stored)/float64(live))
		if time.Since(began) >= c.watch || clock.Sleep(ctx, step) != nil {
			break
		}
	}
	t.Each(ctx, t.views, churnThreads, len(versions), func(i int, tree referee.Tree) {
		if versions[i] > 0 {
			tree.Check(file(i))
		}
	})
	return nil
}

func (t *trial) bucketBytes(ctx context.Context) (total int64, _ error) {
	store, err := t.local.Bucket(ctx)
	for after, more := "", err == nil; more; {
		var page []bucket.Object
		page, more, err = store.List(ctx, "", after)
		for _, object := range page {
			after, total = object.Key, total+object.Size
		}
	}
	return total, err
}
