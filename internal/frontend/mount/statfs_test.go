package mount_test

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/lab/devcluster"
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
