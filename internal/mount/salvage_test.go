package mount_test

import (
	"errors"
	"os"
	"os/exec"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/creds"
	"github.com/shoal-fs/shoal/internal/devcluster"
)

// The mount stays while a write, an rmdir and a rename over a folder are lost with every journal.
func TestAMountGoesBackWithASalvage(t *testing.T) {
	t.Parallel()
	needCluster(t)
	dir, err := os.MkdirTemp(scratch, "farm-")
	must(t, err)
	c, err := devcluster.Up(t.Context(), devcluster.Options{Dir: dir, Binary: program, Nodes: 3, Shards: 1, DieWithCaller: true})
	must(t, err)
	t.Cleanup(func() { must(t, errors.Join(c.Abort(), os.RemoveAll(dir))) })
	shoal := func(args ...string) {
		t.Helper()
		if said, err := exec.Command(program, append(args, "--dir", dir)...).CombinedOutput(); err != nil {
			t.Fatalf("shoal %v: %v: %s", args, err, said)
		}
	}
	point, err := os.MkdirTemp(scratch, "mnt-")
	must(t, err)
	self, err := os.Executable()
	must(t, errors.Join(err, os.Symlink(self, installedFor(point))))
	a := folder{mounted: startChild(t, c, kept, point, c.CredentialFile(creds.Client), nil), t: t, root: point}

	a.mkdirs("removed", "replaced", "other")
	a.write("removed/old", "")
	frame := a.open("frame", os.O_WRONLY|os.O_CREATE)
	a.write("texture", "flushed")
	a.open("texture", os.O_RDWR)
	a.open("removed", os.O_RDONLY)
	a.open("replaced", os.O_RDONLY)
	shoal("flush")
	must(t, c.Fault(t.Context(), devcluster.Kill, "bucket")) // so that nothing more is flushed
	unborn := a.open("unborn", os.O_WRONLY|os.O_CREATE)
	_, err = frame.WriteString("lost")
	must(t, errors.Join(err, frame.Sync(), os.RemoveAll(a.path("removed")), unix.Rename(a.path("other"), a.path("replaced"))))

	must(t, c.Fault(t.Context(), devcluster.Kill, "nodes"))
	must(t, c.Fault(t.Context(), devcluster.Start, "bucket"))
	for _, zone := range []string{"zone-a", "zone-b", "zone-c"} {
		must(t, c.Fault(t.Context(), devcluster.Destroy, zone))
	}
	shoal("salvage", "--accept-loss")
	must(t, c.Scale(t.Context(), 3))

	// A descriptor that could store is idle, and must not keep other jobs from the file's pages.
	copied := a.open("copy", os.O_WRONLY|os.O_CREATE)
	if n, err := unix.Sendfile(int(copied.Fd()), int(a.open("texture", os.O_RDONLY).Fd()), nil, 100); err != nil || n != len("flushed") {
		t.Errorf("sendfile gives %d bytes and %v", n, err)
	}
	for deadline := time.Now().Add(time.Minute); !errors.Is(unborn.Sync(), unix.EIO); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("fsync of a file that is lost whole never gives EIO")
		}
	}
	for _, meanwhile := range []func(){func() {}, a.crash} {
		meanwhile()
		wantEqual(t, "the frame's size", a.stat("frame").Size, 0)
		if err := frame.Sync(); !errors.Is(err, unix.EIO) {
			t.Errorf("fsync of the lost write gives %v", err)
		}
		for _, name := range []string{"removed/old", "replaced/new"} {
			if err := os.WriteFile(a.path(name), nil, 0o644); err != nil {
				t.Errorf("in a folder that is back: %v", err)
			}
		}
	}
	rerun := a.open("frame", os.O_WRONLY)
	_, err = rerun.WriteString("again")
	must(t, errors.Join(err, rerun.Sync()))
}
