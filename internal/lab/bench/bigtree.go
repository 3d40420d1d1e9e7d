package bench

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/shoal-fs/shoal/client"
	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/lab/bench/populate"
	"github.com/shoal-fs/shoal/internal/lab/bench/referee"
	"github.com/shoal-fs/shoal/internal/lab/bench/target"
	"github.com/shoal-fs/shoal/internal/lab/devcluster"
)

const (
	plantedDirs = 5000
	roamThreads = 256
)

func plantCommand() *cobra.Command {
	var files, inOne int
	command := trialCommand("plant", "Stop the cluster, and write a tree of empty files straight into its bucket", func(ctx context.Context, t *trial) error {
		view, isClient := t.views[0].(target.Client)
		if !isClient {
			return errors.New("this workload needs --clients")
		}
		counts := map[ident.Ino]int{}
		for i, dir := range t.makeDirs(ctx, plantedDirs+1) {
			info, err := view.FS.Stat(dir)
			if err != nil {
				return errors.Join(t.Err(ctx), err)
			}
			ino := ident.Ino(info.Sys().(*client.Attr).Ino)
			if counts[ino] = files / plantedDirs; i == plantedDirs {
				counts[ino] = inOne
			}
		}
		if err := plant(ctx, t.local, counts); err != nil {
			return err
		}
		t.say("Planted. %s/%d is the large directory. Start the nodes with `shoal dev up`.", t.tree, plantedDirs)
		return nil
	})
	command.Flags().IntVar(&files, "files", 5_000_000, "files to spread over 5,000 directories")
	command.Flags().IntVar(&inOne, "in-one", 0, "further files, all in one more directory")
	return command
}

func roamCommand() *cobra.Command {
	var files int
	var warmUp time.Duration
	command := trialCommand("roam", "Look up and create files all over a planted tree, while a node joins and another dies", func(ctx context.Context, t *trial) error {
		if files < plantedDirs {
			return fmt.Errorf("--files must be what was planted, and at least %d", plantedDirs)
		}
		run, nodes := newSeed(), t.local.RunningNodes()
		phase := func(name string, change func() error) error {
			roaming, stop := context.WithCancel(ctx)
			var mu sync.Mutex // guards times
			var times []time.Duration
			var threads sync.WaitGroup
			threads.Go(func() {
				t.Run(ctx, roamThreads, func(thread int, caller *referee.Caller) {
					tree := caller.On(t.views[thread%len(t.views)])
					for i, ok := 0, true; ok && (i == 0 || roaming.Err() == nil); i++ {
						if dir := fmt.Sprintf("%s/%d/", t.tree, rand.IntN(plantedDirs)); i%10 == 9 {
							ok = tree.Put(fmt.Sprintf("%s%d-%s-%d-%d", dir, run, name, thread, i), 0, 0)
						} else {
							ok = tree.CheckStat(dir+populate.Name(rand.IntN(files/plantedDirs)), 0)
						}
						mu.Lock()
						times = append(times, caller.Take().Wait)
						mu.Unlock()
					}
				})
			})
			began := time.Now()
			err := change()
			took := time.Since(began)
			stop()
			if threads.Wait(); len(times) > 0 {
				t.say("%-8s took %v; %d calls, median %v, p99 %v, worst %v", name, took.Round(10*time.Millisecond), len(times),
					percentile(times, 0.5), percentile(times, 0.99), percentile(times, 1))
			}
			return err
		}
		if err := phase("steady", func() error { return clock.Sleep(ctx, warmUp) }); err != nil {
			return err
		}
		if err := phase("handoff", func() error { return t.local.Scale(ctx, nodes+1) }); err != nil {
			return err
		}
		return phase("takeover", func() error {
			err := t.local.Fault(ctx, devcluster.Kill, "n0")
			for status := new(devcluster.Status); err == nil && !status.Serving; {
				status, err = t.local.Status(ctx)
			}
			return err
		})
	})
	command.Flags().IntVar(&files, "files", 5_000_000, "as for plant")
	command.Flags().DurationVar(&warmUp, "warm-up", time.Minute, "how long to run before anything changes")
	return command
}
