package mount_test

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/frontend/mount"
	"github.com/shoal-fs/shoal/internal/lab/devcluster"
	"github.com/shoal-fs/shoal/internal/testkit/knownbug"
)

// install makes a copy of sleep. This process must not have it open for writing, since any test's child would inherit that.
func (f folder) install(name string) {
	f.t.Helper()
	if said, err := exec.Command("cp", "/bin/sleep", f.path(name)).CombinedOutput(); err != nil {
		f.t.Fatalf("%v: %s", err, said)
	}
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

func TestAProgramIsProtectedFromTheFirstWriterAfterAFailover(t *testing.T) {
	knownbug.OnRequest(t, "U6") // The writer races the mount that runs the program.
	f := startFarm(t)
	f.a.install("sleep")
	f.b.start("sleep")
	for range 5 {
		f.fault(devcluster.Kill, "nodes")
		f.fault(devcluster.Start, "nodes")
		wantError(t, f.a.create("sleep", 0), unix.ETXTBSY)
	}
}

func TestAProgramThatIsOpenForWritingOnAnotherMountCannotBeStarted(t *testing.T) {
	a, b := twoMounts(t)
	a.install("sleep")
	// A shell has the file open, since any test's child would inherit this process's descriptor for a moment.
	for name, script := range map[string]string{"sleep": "exec 3>>sleep", "new": "exec 3>new; cat sleep >&3; chmod +x new"} {
		run := func() error { return exec.Command(b.path(name), "0").Run() }
		_ = run() // The mount then has the lease of an earlier start.
		writer := exec.Command("sh", "-ec", script+"; echo; cat")
		writer.Dir = a.root
		input, inputErr := writer.StdinPipe()
		output, outputErr := writer.StdoutPipe()
		must(t, errors.Join(inputErr, outputErr, writer.Start(), errorOf(output.Read(make([]byte, 1)))))
		refusal := run()
		must(t, errors.Join(input.Close(), writer.Wait()))
		wantError(t, refusal, unix.ETXTBSY)
		must(t, run())
	}
}

// wantNoKnockOn repeats a call that must work while another is being refused again and again.
func wantNoKnockOn(t *testing.T, refused, allowed func() error) {
	t.Helper()
	var done atomic.Bool
	var loser errgroup.Group
	loser.Go(func() error {
		for !done.Load() {
			if err := refused(); !errors.Is(err, unix.ETXTBSY) {
				return errors.Join(errors.New("a call did not fail with ETXTBSY"), err)
			}
		}
		return nil
	})
	var err error
	for round := 0; round < 100 && err == nil; round++ {
		err = allowed()
	}
	done.Store(true)
	must(t, errors.Join(err, loser.Wait()))
}

func TestARefusedWriterRefusesNoStart(t *testing.T) {
	a, b := twoMounts(t)
	a.install("sleep")
	b.start("sleep")
	wantNoKnockOn(t, func() error { return a.create("sleep", 0) }, func() error { return exec.Command(b.path("sleep"), "0").Run() })
}

func TestARefusedStartRefusesNoWriter(t *testing.T) {
	a, b := twoMounts(t)
	a.install("sleep")
	a.open("sleep", os.O_WRONLY)
	wantNoKnockOn(t, func() error { return exec.Command(b.path("sleep"), "0").Run() }, func() error { return a.create("sleep", 0) })
}

func TestARunningProgramThatHasLostItsXBitsCannotBeOverwritten(t *testing.T) {
	a, b := twoMounts(t)
	a.install("sleep")
	b.start("sleep")
	must(t, os.Chmod(a.path("sleep"), 0o644))
	wantError(t, a.create("sleep", 0), unix.ETXTBSY)
}

// The Go client asks only as it opens the file, so this writer gets past a sound mount.
func TestAProgramThatHasBeenOverwrittenRunsNoNewBytes(t *testing.T) {
	a, b := twoMounts(t)
	must(t, exec.Command("cp", "/bin/cat", a.path("cat")).Run())
	writer, err := dialGoClient(t).OpenFile("/"+filepath.Base(a.root)+"/cat", os.O_WRONLY, 0)
	must(t, err)
	eventually(t, "the copy has been released", func() bool { return exec.Command(b.path("cat")).Run() == nil })
	job := exec.Command(b.path("cat"))
	job.Dir = t.TempDir() // for any core dump
	input, inputErr := job.StdinPipe()
	output, outputErr := job.StdoutPipe()
	must(t, errors.Join(inputErr, outputErr, job.Start(), errorOf(input.Write([]byte("x"))), errorOf(output.Read(make([]byte, 1)))))
	must(t, errors.Join(errorOf(writer.WriteAt([]byte("new"), a.stat("cat").Size-3)), writer.Close()))
	b.stat("cat") // A starved mount drops the pages only now.
	must(t, input.Close())
	_ = job.Wait() // Its state tells.
	status, _ := job.ProcessState.Sys().(syscall.WaitStatus)
	wantEqual(t, "the program's signal", status.Signal(), unix.SIGBUS)
}

// The kernel keeps writers out only once the open of a start has been answered.
func TestAProgramThatIsWrittenHereAsItStartsRuns(t *testing.T) {
	_, b := twoMounts(t, mount.RuleNoGates)
	b.install("sleep")
	finish := b.heldUp(mount.AtRun, "file", func() error { return exec.Command("env", b.path("sleep"), "0").Run() })
	b.install("sleep")
	must(t, finish())
}
