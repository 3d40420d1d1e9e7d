package simulation_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/rule"
	"github.com/shoal-fs/shoal/internal/frontend/fsclient"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/server/journal"
	"github.com/shoal-fs/shoal/internal/server/shard/commit"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

// staysOver gives a change up after 100 ms, and fails if look sees anything happen after its call has ended.
func staysOver[T comparable](w world, change func(context.Context) error, look func() T) error {
	ctx, cancel := context.WithTimeout(w.ctx, 100*time.Millisecond)
	defer cancel()
	if err := change(ctx); err != nil && !errors.Is(err, syscall.EINTR) {
		w.Fatal(err)
	}
	first := look()
	time.Sleep(time.Minute)
	if later := look(); later != first {
		return fmt.Errorf("after the call had ended, %v became %v", first, later)
	}
	return nil
}

// lateAppend has the writer's bytes spend a while in the network.
func lateAppend(delay time.Duration) func(w world, writer *fsclient.Client, f *file) error {
	return func(w world, writer *fsclient.Client, f *file) error {
		reader := w.client("reader")
		for _, name := range w.Names(simcluster.AllNodes) { // or it would go through another
			w.Net.SetLinkDelay("writer", string(name), delay, delay)
		}
		return staysOver(w, func(ctx context.Context) error { return f.append(ctx, writer, 100) },
			func() uint64 { return w.attr(reader, f.ino).Size })
	}
}

// diesWhileSending has the writer's change spend a second in the network. Nothing that the writer sends afterwards arrives in the next hour.
func (w world) diesWhileSending(change func(context.Context) error) {
	delay := func(by time.Duration) {
		for _, name := range w.Names(simcluster.AllNodes) {
			w.Net.SetLinkDelay("writer", string(name), by, by)
		}
	}
	delay(time.Second)
	ctx, cancel := context.WithCancel(w.ctx)
	defer cancel()
	go func() { _ = change(ctx) }() // nobody is left to hear the outcome
	time.Sleep(100 * time.Millisecond)
	delay(time.Hour)
}

// removeLate has the dead writer's removal of "f" arrive after a rerun has written to that file.
func (w world) removeLate(writer *fsclient.Client, dir ident.Ino, f *file, meanwhile func()) error {
	rerun := w.client("rerun")
	w.diesWhileSending(func(ctx context.Context) error { return writer.Remove(ctx, root, fsop.Remove{Dir: dir, Name: "f"}) })
	written := make(chan error, 1)
	go func() { written <- f.append(w.ctx, rerun, 100) }() // Its answer may wait for the writer's lease to end.
	time.Sleep(50 * time.Millisecond)
	meanwhile()
	w.must(<-written)
	time.Sleep(fsop.OverAfter)
	if w.lookup(rerun, dir, "f") == 0 {
		return errors.New("the rerun's file is gone")
	}
	return nil
}

// stallDisks has the next sync of each journal outlast a call that is given up.
func (w world) stallDisks() {
	setLatency := func(latency time.Duration) {
		for _, name := range w.Names(simcluster.AllNodes) {
			w.Disk(name).SetLatency(latency)
		}
	}
	setLatency(fsop.OverAfter + time.Second)
	time.AfterFunc(time.Second, func() { setLatency(0) })
}

func TestCallsThatAreOverNeedTheirRules(t *testing.T) {
	if ranAlone(t) {
		return
	}
	for _, schedule := range []struct {
		name string
		rule *rule.Rule
		play func(w world, writer *fsclient.Client, f *file) error
	}{
		{"write arrives before its deadline", fsclient.RuleSeeOut, lateAppend(time.Second)},
		{"write arrives after its deadline", commit.RuleWanted, lateAppend(8 * time.Second)},

		{"dead client's write arrives after a rerun's", commit.RuleConfirmOvertaken, func(w world, writer *fsclient.Client, f *file) error {
			rerun := w.client("rerun")
			w.diesWhileSending(func(ctx context.Context) error { return f.append(ctx, writer, 100) })
			if _, err := rerun.SetAttr(w.ctx, root, fsop.SetAttr{Ino: f.ino, Size: new(uint64(7))}); err != nil {
				w.Fatal(err)
			}
			time.Sleep(fsop.OverAfter)
			if size := w.attr(rerun, f.ino).Size; size != 7 {
				return fmt.Errorf("the rerun's 7 bytes became %d", size)
			}
			return nil
		}},

		{"dead client's removal arrives after a rerun's publication", commit.RuleConfirmOvertaken, func(w world, writer *fsclient.Client, _ *file) error {
			rerun := w.client("rerun")
			w.newFile(rerun, ident.Root, "new", 100)
			w.diesWhileSending(func(ctx context.Context) error {
				return writer.Remove(ctx, root, fsop.Remove{Dir: ident.Root, Name: "f"})
			})
			if err := rerun.Rename(w.ctx, root, fsop.Rename{Dir: ident.Root, Name: "new", NewDir: ident.Root, NewName: "f"}); err != nil {
				w.Fatal(err)
			}
			time.Sleep(fsop.OverAfter)
			if w.lookup(rerun, ident.Root, "f") == 0 {
				return errors.New("the rerun's file is gone")
			}
			return nil
		}},

		{"dead client's removal arrives after a rewrite in place", commit.RuleConfirmOvertaken, func(w world, writer *fsclient.Client, f *file) error {
			return w.removeLate(writer, ident.Root, f, func() {})
		}},

		{"dead client's removal arrives after a rewrite in another shard", commit.RuleConfirmOvertaken, func(w world, writer *fsclient.Client, f *file) error {
			dir := w.dirApart(writer, ident.Root, "dir", ident.Root)
			w.must(writer.Rename(w.ctx, root, fsop.Rename{Dir: ident.Root, Name: "f", NewDir: dir, NewName: "f"}))
			return w.removeLate(writer, dir, f, func() {})
		}},

		{"dead client's removal arrives after its shard has moved", commit.RuleConfirmOvertaken, func(w world, writer *fsclient.Client, f *file) error {
			handOff := func() {
				for w.handOff() != nil && w.ctx.Err() == nil { // The last one may not be over.
					time.Sleep(10 * time.Millisecond)
				}
				time.Sleep(100 * time.Millisecond)
			}
			handOff() // From now on the shard goes to and fro between two nodes.
			w.must(f.append(w.ctx, writer, 1))
			return w.removeLate(writer, ident.Root, f, func() { handOff(); handOff() })
		}},

		{"dead client's rename arrives after a publication in another shard", commit.RuleConfirmOvertaken, func(w world, writer *fsclient.Client, _ *file) error {
			dir, rerun := w.dirApart(writer, ident.Root, "dir", ident.Root), w.client("rerun")
			w.diesWhileSending(func(ctx context.Context) error {
				return writer.Rename(ctx, root, fsop.Rename{Dir: ident.Root, Name: "f", NewDir: dir, NewName: "f"})
			})
			published := w.newFile(rerun, dir, "f", 100)
			time.Sleep(fsop.OverAfter)
			if w.lookup(rerun, dir, "f") != published.ino {
				return errors.New("the rerun's file is gone")
			}
			return nil
		}},

		{"votes arrive after the deadline", commit.RuleWanted, func(w world, writer *fsclient.Client, _ *file) error {
			dir, reader := w.dirApart(writer, ident.Root, "dir", ident.Root), w.client("reader")
			w.stallDisks()
			time.AfterFunc(50*time.Millisecond, func() { w.Cut("writer") })
			return staysOver(w, func(ctx context.Context) error {
				return writer.Rename(ctx, root, fsop.Rename{Dir: ident.Root, Name: "f", NewDir: dir, NewName: "f"})
			}, func() ident.Ino { return w.lookup(reader, ident.Root, "f") })
		}},

		{"write is logged in time and committed late", commit.RuleOverdue, func(w world, writer *fsclient.Client, f *file) error {
			reader := w.client("reader")
			w.attr(reader, f.ino) // so that the write revokes something, and is not an early one, for which reads wait anyway
			w.stallDisks()
			return staysOver(w, func(ctx context.Context) error { return f.append(ctx, writer, 100) },
				func() uint64 { return w.attr(reader, f.ino).Size })
		}},

		{"early write is logged in time and committed late", nil, func(w world, writer *fsclient.Client, f *file) error {
			reader := w.client("reader")
			w.stallDisks()
			return staysOver(w, func(ctx context.Context) error { return f.append(ctx, writer, 100) },
				func() uint64 { return w.attr(reader, f.ino).Size })
		}},
	} {
		t.Run(schedule.name, func(t *testing.T) {
			play := func() (violation error) {
				inWorld(t, simcluster.Options{Seed: 1, Shards: 3}, func(w world) {
					writer := w.client("writer")
					violation = schedule.play(w, writer, w.newFile(writer, ident.Root, "f", 100))
				})
				return violation
			}
			if violation := play(); violation != nil {
				t.Fatal(violation)
			}
			// A stalled disk stands for any backlog that holds a commit up while the owner keeps its lease.
			defer journal.RuleHungIsAbsent.Omit()()
			if violation := play(); violation != nil {
				t.Fatal(violation)
			}
			if schedule.rule == nil { // either of two rules will do
				return
			}
			defer schedule.rule.Omit()()
			if play() == nil {
				t.Fatalf("nothing went wrong without the rule that %s", schedule.rule.Name())
			}
		})
	}
}

func TestTheSimulatorCatchesAChangeAfterItsCall(t *testing.T) {
	if ranAlone(t) {
		return
	}
	defer fsclient.RuleSeeOut.Omit()()
	for seed := uint64(1); seed <= 20; seed++ {
		if _, err := simulate(t, seed, t.TempDir()); err != nil && strings.Contains(err.Error(), "not linearizable") {
			t.Logf("seed %d: %v", seed, err)
			return
		}
	}
	t.Error("no seed noticed")
}
