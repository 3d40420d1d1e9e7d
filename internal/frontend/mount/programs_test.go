package mount_test

import (
	"errors"
	"os"
	"os/exec"
	"sync"
	"testing"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/lab/devcluster"
)

// install makes a copy of sleep.
func (f folder) install(name string) {
	f.t.Helper()
	sleep, err := os.ReadFile("/bin/sleep")
	must(f.t, errors.Join(err, os.WriteFile(f.path(name), sleep, 0o755)))
}

func (f folder) start(name string) (stop func()) {
	f.t.Helper()
	running := exec.Command(f.path(name), "600")
	must(f.t, running.Start())
	stop = sync.OnceFunc(func() { _, _ = running.Process.Kill(), running.Wait() })
	f.t.Cleanup(stop)
	return stop
}

func TestAProgramThatRunsOnAnotherMountCannotBeOverwritten(t *testing.T) {
	a, b := withKeeper(t)
	a.install("sleep")
	for range 3 {
		stop := b.start("sleep")
		var writers errgroup.Group
		for range 8 {
			writers.Go(func() error {
				if err := a.create("sleep", unix.O_TRUNC); !errors.Is(err, unix.ETXTBSY) {
					return errors.Join(errors.New("an open did not fail with ETXTBSY"), err)
				}
				return nil
			})
		}
		must(t, writers.Wait())
		wantError(t, os.Truncate(a.path("sleep"), 0), unix.ETXTBSY)
		stop()
		a.install("sleep")
	}
	b.start("sleep")
	b.restart()
	eventually(t, "a successor keeps writers out", func() bool { return errors.Is(a.create("sleep", 0), unix.ETXTBSY) })
}

func TestAProgramIsProtectedAfterScalingAndFailover(t *testing.T) {
	f := startFarm(t)
	f.a.install("sleep")
	f.b.start("sleep")
	must(t, f.Scale(f.ctx, 6))
	wantError(t, f.a.create("sleep", 0), unix.ETXTBSY)
	f.fault(devcluster.Kill, "nodes")
	f.fault(devcluster.Start, "nodes")
	eventually(t, "a new owner keeps writers out", func() bool { return errors.Is(f.a.create("sleep", 0), unix.ETXTBSY) })
}
