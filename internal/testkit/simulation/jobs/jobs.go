// Package jobs clones, removes and repairs trees on the production nodes, in virtual time, beside renames, faults and a salvage.
//
//	go test ./internal/testkit/simulation/jobs -run Seeds -seeds 500-599
//	PACKAGE=jobs internal/testkit/simulation/sweep.sh 1 2000
package jobs

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"math/rand/v2"
	"strings"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shoal-fs/shoal/internal/base/bucket"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/frontend/fsclient"
	"github.com/shoal-fs/shoal/internal/ops/fsck"
	"github.com/shoal-fs/shoal/internal/ops/salvage"
	"github.com/shoal-fs/shoal/internal/ops/trees"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

var root fsop.User

// Outcome counts what a run has met, so that a test can tell that it was not spared.
type Outcome struct {
	// Rescued and Refused count the moves out of a tree that was being removed.
	Clones, Rescued, Refused, Salvages int
}

// run is the simulation of one seed.
type run struct {
	*simcluster.Cluster
	ctx     context.Context
	random  *rand.Rand
	log     *slog.Logger
	client  *fsclient.Client
	nodes   int
	shot    shot
	outcome Outcome
}

// Run simulates one seed, and must be called inside a testing/synctest bubble. Every log line and fault goes to trace.
func Run(ctx context.Context, seed uint64, trace io.Writer) (_ Outcome, err error) {
	ctx, cancel := context.WithTimeout(ctx, 10*time.Minute)
	defer cancel()
	defer simcluster.Watchdog(fmt.Sprint("seed ", seed), 15*time.Minute)()
	r := &run{ctx: ctx, random: ident.SeededRandom(seed), log: slog.New(slog.NewTextHandler(trace, nil))}
	r.nodes = 3 + r.random.IntN(2)
	r.Cluster, err = simcluster.Up(ctx, simcluster.Options{
		Seed: seed, Nodes: r.nodes, Shards: 1 + r.random.IntN(5), DiskLatency: r.upTo(2 * time.Millisecond), Log: r.log,
		Bucket: &bucket.MemoryOptions{Seed: seed, MinLatency: time.Millisecond, MaxLatency: time.Millisecond + r.upTo(50*time.Millisecond)},
	})
	if err != nil {
		return r.outcome, fmt.Errorf("starting the cluster: %w", err)
	}
	defer r.Close()
	if r.client, err = r.Client(ctx, "worker", "a"); err == nil {
		err = r.makeShot()
	}
	for round := 0; round < 3 && err == nil; round++ {
		name := fmt.Sprint("copy", round)
		if err = r.beside(func() error { return r.clone(name) }); err == nil && round == 0 && seed%3 == 0 {
			err = r.salvageBeside(name)
		} else if err == nil {
			err = r.beside(func() error { return r.remove(name) })
		}
	}
	return r.outcome, err
}

func (r *run) upTo(most time.Duration) time.Duration {
	return time.Duration(r.random.Int64N(int64(most)))
}

func (r *run) job() *trees.Job { return trees.NewJob(r.client, root) }

// beside does some work while the shot keeps changing, and perhaps during a fault and a repair.
func (r *run) beside(work func() error) error {
	var all errgroup.Group
	working, stop := context.WithCancel(r.ctx)
	for _, step := range r.shot.steps {
		all.Go(func() error { return r.repeat(working, step) })
	}
	all.Go(r.fault)
	if r.random.IntN(3) == 0 {
		all.Go(func() error {
			if done, _ := r.repair(); len(done) > 0 { // It may refuse, since a shard is not served or names keep changing.
				return fmt.Errorf("a sound tree was repaired: %+v", done)
			}
			return nil
		})
	}
	err := work()
	stop()
	return errors.Join(err, all.Wait())
}

func (r *run) fault() error {
	time.Sleep(r.upTo(60 * time.Millisecond))
	kind, target := r.random.IntN(10), simcluster.Target(simcluster.Name(r.random.IntN(r.nodes)))
	r.log.Info("== fault", "kind", kind, "target", target)
	switch pairs := [][2]func(simcluster.Target){{r.Kill, r.Start}, {r.Pause, r.Resume}, {r.Cut, r.Heal}}; {
	case kind < len(pairs):
		pairs[kind][0](target)
		time.Sleep(r.upTo(8 * time.Second))
		pairs[kind][1](target)
	case kind == len(pairs):
		r.nodes = 7 - r.nodes
		return r.Scale(r.ctx, r.nodes)
	}
	return r.AwaitSettled(r.ctx)
}

func (r *run) repair() ([]fsck.Problem, error) {
	operator := r.Admin()
	router, err := operator.Router(r.ctx)
	if err != nil {
		return nil, err
	}
	defer router.Close()
	return fsck.Repair(r.ctx, fsck.Options{Client: operator.Client, Router: router})
}

// clone demands a clone with every token.
func (r *run) clone(name string) error {
	r.log.Info("== cloning", "to", name)
	if err := r.job().Clone(r.ctx, "/shot", "/"+name); err != nil {
		return fmt.Errorf("the clone has failed: %w", err)
	}
	r.outcome.Clones++
	found, err := r.tokensAt("/" + name)
	if err == nil && len(found) != r.shot.tokens {
		err = fmt.Errorf("%s lacks some of %d tokens, and has %v", name, r.shot.tokens, found)
	}
	return err
}

// remove demands that a folder which is moved out meanwhile stays whole.
func (r *run) remove(name string) error {
	r.log.Info("== removing", "tree", name)
	top, _, err := r.job().Find(r.ctx, "/"+name)
	want, unread := r.tokensAt("/" + name + "/" + firstFolder)
	if err = errors.Join(err, unread); err != nil {
		return err
	}
	removal, running := errgroup.WithContext(r.ctx)
	removal.Go(func() error { return r.job().Remove(r.ctx, "/"+name) })
	_ = r.repeat(running, func() error { // This fails once the tree has left its place.
		_, _, err := r.job().Find(r.ctx, "/"+name)
		return err
	})
	time.Sleep(r.upTo(8 * time.Millisecond))
	moved := r.client.Rename(r.ctx, root, fsop.Rename{Dir: top.Ino, Name: firstFolder, NewDir: ident.Root, NewName: "from-" + name})
	if err := removal.Wait(); err != nil {
		return fmt.Errorf("the removal has failed: %w", err)
	} else if now, err := r.client.Bulk(0).Stat(r.ctx, top.Ino); err != nil || now.Nlink > 0 {
		return errors.Join(fmt.Errorf("%s is not removed", name), err)
	} else if errors.Is(moved, syscall.EBUSY) || errors.Is(moved, syscall.ENOENT) {
		r.outcome.Refused++
		return nil
	}
	r.outcome.Rescued++
	return errors.Join(moved, r.checkTokens("/from-"+name, want))
}

func (r *run) checkTokens(path string, want map[uint64]bool) error {
	found, err := r.tokensAt(path)
	if err != nil || !maps.Equal(found, want) {
		return errors.Join(fmt.Errorf("%s has lost tokens: it had %v, and has %v", path, want, found), err)
	}
	return nil
}

// salvageBeside calls a removal and a clone off just after a flush, and then loses all journals.
func (r *run) salvageBeside(name string) error {
	want, err := r.tokensAt("/" + name)
	if err = errors.Join(err, r.Admin().Flush(r.ctx, nil)); err != nil {
		return err
	}
	wanted, callOff := context.WithCancel(r.ctx)
	var commands sync.WaitGroup
	var removed error
	commands.Go(func() { removed = r.job().Remove(wanted, "/"+name) })
	commands.Go(func() { _ = r.job().Clone(wanted, "/shot", "/unwanted") })
	commands.Go(func() {
		time.Sleep(r.upTo(4 * time.Millisecond))
		err = r.Admin().Flush(r.ctx, nil)
	})
	time.Sleep(r.upTo(6 * time.Millisecond))
	callOff()
	commands.Wait()
	r.log.Info("== salvaging", "removal", removed)
	r.outcome.Salvages++
	r.Wipe(simcluster.AllNodes)
	plan, unplanned := salvage.Examine(r.ctx, r.Bucket, r.random, nil)
	if err = errors.Join(err, unplanned); err != nil {
		return err
	} else if err := plan.Apply(r.ctx); err != nil {
		return err
	}
	r.Start(simcluster.AllNodes)
	if err = r.AwaitSettled(r.ctx); err == nil {
		time.Sleep(2 * time.Second) // An owner takes its jobs up within a second.
		_, err = r.repair()
	}
	if err != nil || removed == nil || !strings.Contains(removed.Error(), "stays as it was") {
		return err
	}
	return r.checkTokens("/"+name, want)
}
