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

	"github.com/shoal-fs/shoal/internal/devcluster"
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

// The job ends while its mount is still cut off, and its change does not follow once the mount is back.
func TestAStuckJobCanBeKilled(t *testing.T) {
	f := startFarm(t)
	f.a.write("file", "")
	job := exec.Command("sh", "-c", "read go; echo dead")
	job.Stdout = f.b.open("file", os.O_WRONLY)
	goOn, err := job.StdinPipe()
	must(t, err)
	must(t, job.Start())
	f.fault(devcluster.Cut, "mount-1")
	must(t, goOn.Close())
	time.Sleep(300 * time.Millisecond)
	must(t, job.Process.Signal(unix.SIGTERM))
	if err := job.Wait(); err == nil {
		t.Fatal("the job was not stuck")
	}
	f.fault(devcluster.Heal, "mount-1")
	f.b.write("later", "")
	time.Sleep(time.Second)
	f.a.wantContent("file", "")
}
