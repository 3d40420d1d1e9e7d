package mount_test

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/mount"
)

func TestABadFolderIsNamed(t *testing.T) {
	a, _ := twoMounts(t)
	for dir, want := range map[string]string{
		filepath.Join(t.TempDir(), "missing"): "does not exist",
		os.Args[0]:                            "is not a folder",
		a.dir:                                 "is already mounted",
	} {
		err := mount.Serve(context.Background(), mount.Options{Dir: dir})
		if err == nil || !strings.Contains(err.Error(), want) || !strings.Contains(err.Error(), filepath.Base(dir)) {
			t.Errorf("mounting on %s gave %v, want it to say that it %s", dir, err, want)
		}
	}
}

func TestADeadMountIsCleared(t *testing.T) {
	a, _ := twoMounts(t)
	a.write("kept", "data")
	a.signal(t, unix.SIGKILL)
	_ = a.process.Wait() // it was killed
	wantError(t, unix.Statfs(a.dir, new(unix.Statfs_t)), unix.ENOTCONN)
	startMountOn(t, a.dir)
	a.wantContent("kept", "data")
}

func TestAMountInUseStops(t *testing.T) {
	a, b := twoMounts(t)
	a.write("held", "old")
	coolDown()
	held := b.open("held", os.O_RDONLY)
	readAt(t, held, 0, 3)
	b.signal(t, unix.SIGTERM)
	must(t, b.process.Wait())
	b.wantAbsent("held")
	a.write("held", "new")
	_, err := held.ReadAt(make([]byte, 3), 0)
	wantError(t, err, unix.ENOTCONN)
}

// A change waits for a frozen mount's lease to run out, which takes seconds.
func TestAStuckJobCanBeKilled(t *testing.T) {
	a, b := twoMounts(t)
	a.write("file", "")
	coolDown()
	b.stat("file")
	b.freeze(t)
	job := exec.Command("chmod", "600", a.path("file"))
	must(t, job.Start())
	time.Sleep(300 * time.Millisecond)
	must(t, job.Process.Signal(unix.SIGTERM))
	if err := job.Wait(); err == nil {
		t.Fatal("the job was not stuck")
	}
	wantEqual(t, "the mode while the change still waits", a.stat("file").Mode&0o777, 0o644)
}
