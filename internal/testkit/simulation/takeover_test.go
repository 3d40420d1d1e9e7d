package simulation_test

import (
	"errors"
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/frontend/fsclient"
	"github.com/shoal-fs/shoal/internal/proto/fsop"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

// Every node is killed in turn, so the planner and the other watchers are among them. With this quick bucket, a read has no
// time to wait for the next poll.
func TestReadsResumeWithinASecondOfAProcessBeingKilled(t *testing.T) {
	t.Parallel()
	inWorld(t, simcluster.Options{Seed: 1, Nodes: 6, Shards: 6}, func(w world) {
		writer := w.client("writer")
		for round := range 6 {
			victim := w.config().BySeniority()[round%2*2].Name
			var dir ident.Ino
			for i := 0; dir == 0 || w.owner(dir) != string(victim); i++ {
				dir = w.create(writer, ident.Root, fmt.Sprint(round, "-", i), syscall.S_IFDIR)
			}
			f, reader := w.newFile(writer, dir, "f", 1000), w.client(fmt.Sprint("reader", round))
			time.Sleep(time.Second + time.Duration(round)*40*time.Millisecond)
			w.Crash(simcluster.Target(victim), true)()
			killed := time.Now()
			w.must(f.check(w.ctx, reader))
			read := time.Since(killed)
			w.must(f.append(w.ctx, writer, 100))
			changed := time.Since(killed)
			if w.Logf("%s: a read took %v, and a change %v", victim, read, changed); read > 100*time.Millisecond || changed > 4*time.Second {
				w.Error("that is too long")
			}
			w.must(f.check(w.ctx, reader)) // The early read has left it a lease.
			w.Start(simcluster.Target(victim))
			w.must(w.AwaitSettled(w.ctx))
		}
	})
}

func TestADeadWorkersSilenceOutlastsItsOwner(t *testing.T) {
	for _, c := range []struct {
		name  string
		owner bool // Otherwise a replica dies, and the owner hands the shard to itself.
		after time.Duration
	}{{"owner at once", true, 0}, {"owner later", true, 3 * time.Second}, {"replica", false, 2 * time.Second}} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			inWorld(t, simcluster.Options{Seed: 1, Shards: 1}, func(w world) {
				dead, living, rival := w.client("dead"), w.client("living"), w.client("rival")
				first, second := w.create(dead, ident.Root, "first", syscall.S_IFREG), w.create(living, ident.Root, "second", syscall.S_IFREG)
				w.must(errors.Join(dead.Open(first).TryLock(w.ctx, exclusive), living.Open(second).TryLock(w.ctx, exclusive)))
				time.Sleep(time.Minute + 500*time.Millisecond)
				victim := w.owner(first)
				if !c.owner {
					victim = w.nodesBut(victim)[0]
				}
				w.Cut("dead")
				cut := time.Now()
				time.Sleep(c.after)
				w.Kill(simcluster.Target(victim))
				w.must(rival.Open(first).WaitLock(w.ctx, exclusive))
				if waited := time.Since(cut); waited < fsop.KeepLocksFor-time.Second || waited > fsop.KeepLocksFor+100*time.Millisecond {
					w.Errorf("the lock was freed %v after its holder fell silent", waited)
				}
				if err := rival.Open(second).TryLock(w.ctx, exclusive); !errors.Is(err, syscall.EAGAIN) {
					w.Errorf("asking for the living worker's lock gave %v", err)
				}
				w.Heal("dead")
			})
		})
	}
}

// readBesideAnOldLease is a schedule. A silent holder keeps a committed append hidden at an owner that is then killed.
func readBesideAnOldLease(w world, writer *fsclient.Client, f *file) error {
	owner, holder, reader := w.owner(f.ino), w.client("holder"), w.client("reader")
	time.Sleep(time.Second)
	w.attr(holder, f.ino)
	w.Cut("holder")
	wrote := background(func() error { return f.append(w.ctx, writer, 100) })
	time.Sleep(400 * time.Millisecond)
	w.Crash(simcluster.Target(owner), true)()
	first := w.attr(reader, f.ino).Size
	defer time.AfterFunc(time.Second, func() { w.Heal("holder") }).Stop()
	second := w.attr(holder, f.ino).Size
	w.must(wrote())
	if second < first {
		return fmt.Errorf("the size went back from %d to %d", first, second)
	}
	return nil
}
