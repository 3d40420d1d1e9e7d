package simulation_test

import (
	"context"
	"flag"
	"fmt"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/frontend/fsclient"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

var everyStep = flag.Bool("every-step", false, "crash at every step of the long procedures too")

// A procedure readies a cluster, and returns what is to be interrupted and what must hold afterwards.
type procedure struct {
	nodes, shards int
	// stride thins out the steps of a long procedure, most of which are heartbeats and polls.
	stride int
	ready  func(w world, c *fsclient.Client) (act func() error, verify func(*fsclient.Client))
}

// twoDirs returns directories on two nodes, neither of which owns the root.
func twoDirs(w world, c *fsclient.Client) (a, b ident.Ino) {
	a = w.dirApart(c, ident.Root, "a", ident.Root)
	return a, w.dirApart(c, ident.Root, "b", ident.Root, a)
}

func (w world) expect(what string, got, want any) {
	w.Helper()
	if got != want {
		w.Errorf("%s is %v, not %v", what, got, want)
	}
}

// filesEverywhere writes a file on each node that has a shard, and returns a check of them all.
func filesEverywhere(w world, c *fsclient.Client, owners int) (files []*file, verify func(*fsclient.Client)) {
	dirs := []ident.Ino{ident.Root}
	for len(dirs) < owners {
		dirs = append(dirs, w.dirApart(c, ident.Root, fmt.Sprint("d", len(dirs)), dirs...))
	}
	for _, dir := range dirs {
		files = append(files, w.newFile(c, dir, "frame", 5000))
	}
	return files, func(reader *fsclient.Client) {
		for _, f := range files {
			w.must(f.check(w.ctx, reader))
		}
	}
}

// appendDuring keeps changes in flight while act runs.
func appendDuring(w world, c *fsclient.Client, files []*file, act func() error) error {
	ctx, stop := context.WithCancel(w.ctx)
	var appending sync.WaitGroup
	for _, f := range files {
		appending.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(150 * time.Millisecond) {
				if err := f.append(w.ctx, c, 100); err != nil {
					w.Error(err)
				}
			}
		})
	}
	defer appending.Wait()
	defer stop()
	return act()
}

var procedures = map[string]procedure{
	"rename of a file over another": {3, 3, 1, func(w world, c *fsclient.Client) (func() error, func(*fsclient.Client)) {
		a, b := twoDirs(w, c)
		moved, replaced := w.newFile(c, a, "x", 100), w.newFile(c, b, "x", 100)
		return func() error { return c.Rename(w.ctx, root, fsop.Rename{Dir: a, Name: "x", NewDir: b, NewName: "x"}) },
			func(reader *fsclient.Client) {
				w.expect("the old name", w.lookup(reader, a, "x"), ident.Ino(0))
				w.expect("the new name", w.lookup(reader, b, "x"), moved.ino)
				w.expect("the moved file's links", int(w.attr(reader, moved.ino).Nlink), 1)
				w.expect("the replaced file's links", int(w.attr(reader, replaced.ino).Nlink), 0)
				w.must(moved.check(w.ctx, reader))
			}
	}},
	"rename of a directory": {3, 3, 1, func(w world, c *fsclient.Client) (func() error, func(*fsclient.Client)) {
		a, b := twoDirs(w, c)
		moved := w.dirApart(c, a, "x", a, b)
		return func() error { return c.Rename(w.ctx, root, fsop.Rename{Dir: a, Name: "x", NewDir: b, NewName: "x"}) },
			func(reader *fsclient.Client) {
				w.expect("the old name", w.lookup(reader, a, "x"), ident.Ino(0))
				w.expect("the new name", w.lookup(reader, b, "x"), moved)
				w.expect("the parent", w.attr(reader, moved).Parent, b)
				w.expect("the old parent's links", int(w.attr(reader, a).Nlink), 2)
				w.expect("the new parent's links", int(w.attr(reader, b).Nlink), 3)
			}
	}},
	"mkdir": {3, 3, 1, func(w world, c *fsclient.Client) (func() error, func(*fsclient.Client)) {
		// The owner picks a new directory's shard, so they are made until one is on another.
		var made []ident.Ino
		act := func() error {
			for len(made) == 0 || made[len(made)-1].Shard() == ident.Root.Shard() {
				attr, err := c.Create(w.ctx, root, fsop.Create{Dir: ident.Root, Name: fmt.Sprint(len(made)), Mode: syscall.S_IFDIR | 0o755})
				if err != nil {
					return err
				}
				made = append(made, attr.Ino)
			}
			return nil
		}
		return act, func(reader *fsclient.Client) {
			for i, dir := range made {
				w.expect("the name", w.lookup(reader, ident.Root, fmt.Sprint(i)), dir)
				w.expect("the parent", w.attr(reader, dir).Parent, ident.Root)
			}
			w.expect("the parent's links", int(w.attr(reader, ident.Root).Nlink), 2+len(made))
		}
	}},
	"rmdir": {3, 3, 1, func(w world, c *fsclient.Client) (func() error, func(*fsclient.Client)) {
		dir := w.dirApart(c, ident.Root, "x", ident.Root)
		return func() error { return c.Remove(w.ctx, root, fsop.Remove{Dir: ident.Root, Name: "x", IsDir: true}) },
			func(reader *fsclient.Client) {
				w.expect("the name", w.lookup(reader, ident.Root, "x"), ident.Ino(0))
				w.expect("the links", int(w.attr(reader, dir).Nlink), 0)
				w.expect("the parent's links", int(w.attr(reader, ident.Root).Nlink), 2)
			}
	}},
	"flush, checkpoint and trim": {3, 1, 3, func(w world, c *fsclient.Client) (func() error, func(*fsclient.Client)) {
		// The second flush replaces the first one's pack and run, and so also deletes.
		files, verify := filesEverywhere(w, c, 1)
		w.must(w.Admin().Flush(w.ctx, nil))
		w.must(files[0].append(w.ctx, c, 5000))
		return func() error { return appendDuring(w, c, files, func() error { return w.Admin().Flush(w.ctx, nil) }) }, verify
	}},
	"handoff": {3, 1, 3, func(w world, c *fsclient.Client) (func() error, func(*fsclient.Client)) {
		files, verify := filesEverywhere(w, c, 1)
		w.must(w.Admin().Flush(w.ctx, nil))
		w.must(files[0].append(w.ctx, c, 5000))
		return func() error {
			err := w.handOff()
			for i := 0; err == nil && i < 3; i++ { // these meet the pause
				err = files[0].append(w.ctx, c, 100)
			}
			for err == nil && !w.config().Shards[0].Newest().Started {
				err = w.ctx.Err()
			}
			return err
		}, verify
	}},
	"drain": {4, 4, 11, func(w world, c *fsclient.Client) (func() error, func(*fsclient.Client)) {
		files, verify := filesEverywhere(w, c, 4)
		return func() error {
			return appendDuring(w, c, files, func() error { return w.Admin().Drain(w.ctx, nil, "n3") })
		}, verify
	}},
}

// crashAt runs a procedure, crashes the victim at its step of that number, and reports whether it took so many.
func crashAt(t *testing.T, p procedure, victim simcluster.Target, step int) (crashed bool) {
	inWorld(t, simcluster.Options{Seed: 1, Nodes: p.nodes, Shards: p.shards}, func(w world) {
		actor, watcher := w.client("actor"), w.client("watcher")
		act, verify := p.ready(w, actor)
		_, err := watcher.List(w.ctx, ident.Root, 0, true) // so that there are leases to revoke or hand on
		w.must(err)

		var mu sync.Mutex
		var restarting sync.WaitGroup
		taken := 0
		w.Watch(func(s simcluster.Step) {
			mu.Lock()
			defer mu.Unlock()
			if victim != simcluster.AllNodes && victim != simcluster.Target(s.Node) {
				return
			}
			if taken++; taken == step {
				crashed = true
				gone := w.Crash(victim, false)
				restarting.Go(func() {
					gone()
					time.Sleep([]time.Duration{0, 3 * time.Second}[step%2]) // back before its shards are taken over, or after
					w.Start(victim)
				})
			}
		})
		err = act()
		time.Sleep(2 * time.Millisecond) // participants finish after the answer
		mu.Lock()
		taken = step
		mu.Unlock()
		w.must(err)

		verify(actor)
		verify(watcher)
		restarting.Wait()
		w.must(w.AwaitSettled(w.ctx))
		w.restore()
		verify(w.client("auditor"))
	})
	return crashed
}

func TestCrashAtEveryStep(t *testing.T) {
	t.Parallel()
	// Each lane takes its share of a victim's steps, until the procedure ends before the crash.
	lanes, thinning := 2, 1
	if !*everyStep && (simcluster.RaceDetector || testing.Short()) {
		lanes, thinning = 1, 13
	}
	for name, p := range procedures {
		if p.stride *= thinning; *everyStep {
			p.stride = 1
		}
		victims := []simcluster.Target{simcluster.AllNodes}
		for i := range p.nodes {
			victims = append(victims, simcluster.Target(simcluster.Name(i)))
		}
		for _, victim := range victims {
			for lane := range lanes {
				t.Run(fmt.Sprintf("%s/%s/%d", name, victim, lane), func(t *testing.T) {
					t.Parallel()
					crashes := 0
					for step, crashed := 1+p.stride/2+lane*p.stride, true; crashed && !t.Failed(); step += lanes * p.stride {
						t.Run(fmt.Sprint("step", step), func(t *testing.T) { crashed = crashAt(t, p, victim, step) })
						crashes++
					}
					t.Logf("%d crashes", crashes-1)
					if crashes == 1 && lane == 0 && victim == simcluster.AllNodes {
						t.Error("the procedure took no steps")
					}
				})
			}
		}
	}
}
