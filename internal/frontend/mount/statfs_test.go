package mount_test

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/frontend/mount/thread"
	"github.com/shoal-fs/shoal/internal/lab/devcluster"
	"github.com/shoal-fs/shoal/internal/testkit/knownbug"
)

func TestAProgramNamedDFGetsNoOldAttributesInACut(t *testing.T) {
	f := startFarm(t)
	linked, copied := filepath.Join(t.TempDir(), "df"), filepath.Join(t.TempDir(), "df")
	must(t, errors.Join(os.Symlink("/usr/bin/stat", linked), exec.Command("cp", "/usr/bin/stat", copied).Run(), os.Chmod(f.b.root, 0o755)))
	f.fault(devcluster.Cut, "mount-1")
	must(t, os.Chmod(f.a.root, 0o711))
	for _, folder := range []string{"bin", "checks"} {
		installed := filepath.Join(t.TempDir(), folder, "df")
		must(t, exec.Command("install", "-D", "/usr/bin/df", installed).Run())
		must(t, exec.Command("timeout", "-s", "KILL", "60", installed, f.b.root).Run())
	}
	var programs errgroup.Group
	for _, df := range []string{linked, copied} {
		programs.Go(func() error {
			mode, err := exec.Command(df, "--printf=%a", f.b.root).Output()
			if string(mode) != "711" {
				t.Errorf("the root's mode is %s, want 711", mode)
			}
			return err
		})
	}
	time.Sleep(clock.LeaseTerm) // in which they must not be answered
	f.fault(devcluster.Heal, "mount-1")
	must(t, programs.Wait())
}

func TestTheLookAtAProgramNamedDFAsksNoServer(t *testing.T) {
	a, _ := twoMounts(t)
	must(t, exec.Command("cp", "/usr/bin/sleep", a.path("df")).Run())
	df := exec.Command(a.path("df"), "600")
	must(t, df.Start())
	t.Cleanup(func() { _, _ = df.Process.Kill(), df.Wait() })
	eventually(t, "the program has its name", func() bool { return thread.ID(df.Process.Pid).Name() == "df" })
	a.freeze(t)
	defer a.signal(t, syscall.SIGCONT)
	verdict := make(chan bool, 1)
	go func() { verdict <- thread.ID(df.Process.Pid).RunsUtility("df", "Mounted on") }()
	select {
	case isDF := <-verdict:
		wantEqual(t, "whether it passes for df", isDF, false)
	case <-time.After(20 * time.Second):
		t.Error("the look waits for the frozen mount")
	}
}

func TestACopyOfDFInAnotherMountReturnsInACut(t *testing.T) {
	knownbug.Open(t, "X33", "signal: killed")
	f := startFarm(t)
	must(t, exec.Command("cp", "/usr/bin/df", f.a.path("df")).Run())
	f.fault(devcluster.Cut, "mount-1")
	must(t, os.Chmod(f.a.root, 0o711))
	err := exec.Command("timeout", "-s", "KILL", "10", f.a.path("df"), f.b.root).Run()
	f.fault(devcluster.Heal, "mount-1")
	must(t, err)
}
