package mount_test

import (
	"context"
	"errors"
	"log/slog"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/base/bucket"
	"github.com/shoal-fs/shoal/internal/base/bucket/s3bucket"
	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/rule"
	"github.com/shoal-fs/shoal/internal/lab/devcluster"
	"github.com/shoal-fs/shoal/internal/lab/fakes3"
	"github.com/shoal-fs/shoal/internal/ops/keyring"
	"github.com/shoal-fs/shoal/internal/ops/restore"
)

// restoreOf makes a new tree from a stopped local cluster, in a folder that then has only bucket/ and creds/.
func restoreOf(ctx context.Context, t *testing.T, stopped *devcluster.Cluster) (dir string) {
	dir, err := os.MkdirTemp(scratch, "restored-")
	must(t, err)
	t.Cleanup(func() { must(t, os.RemoveAll(dir)) })
	store, err := fakes3.Open(fakes3.Options{Dir: filepath.Join(dir, "bucket"), Bucket: "shoal", Random: ident.NewRandom(), Log: slog.New(slog.DiscardHandler)})
	must(t, err)
	defer store.Close()
	server := httptest.NewServer(store)
	defer server.Close()

	var backup bucket.Bucket
	o := restore.Options{Random: ident.NewRandom()}
	backup, err = stopped.Bucket(ctx)
	must(t, err)
	o.Source, err = restore.FromStoppedBucket(ctx, backup)
	must(t, err)
	o.Target, err = s3bucket.New(ctx, s3bucket.Options{URL: "s3://shoal", Endpoint: server.URL, AccessKey: "a", SecretKey: "s"})
	must(t, err)
	_, err = keyring.Dir(filepath.Join(dir, "creds")).Restore(ctx, o)
	must(t, err)
	return dir
}

func startLocal(ctx context.Context, t *testing.T, dir string) *devcluster.Cluster {
	c, err := devcluster.Up(ctx, devcluster.Options{Dir: dir, Binary: program, Nodes: 3, DieWithCaller: true})
	must(t, err)
	t.Cleanup(func() { must(t, c.Abort()) })
	return c
}

func mountOf(t *testing.T, c *devcluster.Cluster, omitted ...*rule.Rule) folder {
	point, err := os.MkdirTemp(scratch, "mnt-")
	must(t, err)
	self, err := os.Executable()
	must(t, errors.Join(err, os.Symlink(self, installedFor(point))))
	return folder{mounted: startChild(t, c, kept, point, c.CredentialFile(creds.Client), omitted), t: t, root: point}
}

func (f folder) handleOf(name string) unix.FileHandle {
	handle, _, err := unix.NameToHandleAt(unix.AT_FDCWD, f.path(name), 0)
	must(f.t, err)
	return handle
}

func (f folder) openHandle(handle unix.FileHandle) error {
	fd, err := unix.OpenByHandleAt(int(f.open(".", os.O_RDONLY).Fd()), handle, unix.O_RDONLY|unix.O_CLOEXEC)
	if err != nil {
		return err
	}
	return unix.Close(fd)
}

// A restored tree has the backup's inode numbers, and goes on to give out those of the run that it undoes.
func TestAHandleFromBeforeARestoreIsStale(t *testing.T) {
	needRoot(t)
	ctx, c, old, shoal := ownCluster(t)
	old.mkdirs("shot")
	old.write("shot/frame", "sunday")
	handles := map[string]unix.FileHandle{"shot": old.handleOf("shot"), "shot/frame": old.handleOf("shot/frame")}
	if generation := new(handles["shot"]).Bytes()[8:12]; string(generation) != "\x00\x00\x00\x00" {
		t.Errorf("a tree that was formatted has the generation %x", generation)
	}
	shoal("stop")

	restored := startLocal(ctx, t, restoreOf(ctx, t, c))
	a, b := mountOf(t, restored), mountOf(t, restored)
	for name, handle := range handles {
		wantError(t, b.openHandle(handle), unix.ESTALE) // the kernel asks the mount
		current := a.handleOf(name)
		wantError(t, a.openHandle(handle), unix.ESTALE) // the kernel has the inode
		must(t, errors.Join(a.openHandle(current), b.openHandle(current)))
	}
	a.write("shot/new", "friday")
	must(t, errors.Join(b.openHandle(a.handleOf("shot/new")), b.openHandle(a.handleOf("."))))
}

// The umount of util-linux 2.38 begins with a stat of the folder.
func TestAMountThatOutlivesARestoreCanBeUnmounted(t *testing.T) {
	needRoot(t)
	ctx, c, a, shoal := ownCluster(t)
	shoal("stop")
	startLocal(ctx, t, restoreOf(ctx, t, c))
	time.Sleep(5 * time.Second) // for the leases

	impostor := filepath.Join(t.TempDir(), "umount")
	must(t, os.Symlink("/usr/bin/stat", impostor))
	if exec.Command("timeout", "-s", "KILL", "2", impostor, a.root).Run() == nil {
		t.Error("another program of that name has been given the folder's old attributes")
	}

	timeout, cancel := context.WithTimeout(ctx, 20*time.Second)
	defer cancel()
	must(t, exec.CommandContext(timeout, "umount", a.root).Run())
	must(t, a.process.Wait())
}
