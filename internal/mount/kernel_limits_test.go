package mount_test

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/knownbug"
	"github.com/shoal-fs/shoal/internal/mount"
)

func TestALockOnAFolderBindsOtherMounts(t *testing.T) {
	t.Parallel()
	knownbug.Open(t, "U5")
	a, b := inNewFolder(t, startMount(t), startMount(t))
	lock := func(f folder) error { return unix.Flock(int(f.open(".", os.O_RDONLY).Fd()), unix.LOCK_EX|unix.LOCK_NB) }
	must(t, lock(a))
	wantError(t, lock(b), unix.EWOULDBLOCK)
}

func TestAWalkThroughAFoldersOldNameLeavesItsMounts(t *testing.T) {
	t.Parallel()
	knownbug.Open(t, "U7")
	a, b := inNewFolder(t, startMount(t), startMount(t, mount.RuleNoGates))
	a.mkdirs("old/tmp")
	b.mountBelow("old/tmp")
	finish := b.heldUp(mount.AtLookup, "old", func() error { return unix.Stat(b.path("old"), new(unix.Stat_t)) })
	must(t, a.rename("old", "new"))
	b.stat("new")
	wantError(t, finish(), unix.ENOENT)
	b.wantContent("new/tmp/scratch", "local")
}

func TestAJobBehindAStuckRenameCanBeKilled(t *testing.T) {
	t.Parallel()
	knownbug.Open(t, "U8")
	a, b := inNewFolder(t, startMount(t), startMount(t, mount.RuleNoGates))
	a.mkdirs("x/first", "y", "p/second", "q")
	finish := b.heldUp(mount.AtChange, "first", func() error { return b.rename("x/first", "y/first") })
	job := exec.Command("mv", b.path("p/second"), b.path("q/second"))
	must(t, job.Start())
	eventually(t, "the job waits for the rename's lock", func() bool {
		call, _ := os.ReadFile(fmt.Sprint("/proc/", job.Process.Pid, "/syscall"))
		time.Sleep(500 * time.Millisecond)
		later, _ := os.ReadFile(fmt.Sprint("/proc/", job.Process.Pid, "/syscall"))
		waitsIn, _ := os.ReadFile(fmt.Sprint("/proc/", job.Process.Pid, "/wchan"))
		return len(call) > len("running\n") && bytes.Equal(call, later) && !bytes.Contains(waitsIn, []byte("request_wait"))
	})
	must(t, job.Process.Kill())
	gone := make(chan error, 1)
	go func() { gone <- job.Wait() }()
	time.Sleep(7 * time.Second)
	stays := len(gone) == 0
	must(t, finish())
	wantEqual(t, "whether the killed job stayed", stays, false)
}
