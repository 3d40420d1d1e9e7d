package mount_test

import (
	"context"
	"strings"
	"syscall"
	"testing"

	gofs "github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/shoal-fs/shoal/internal/frontend/mount"
)

// refusedTop is the top of a mount whose release the nodes refuse.
type refusedTop struct{ gofs.Inode }

func (*refusedTop) Opendir(context.Context) syscall.Errno { return syscall.EIO }

func TestARestartOfAMountThatFailsEveryCallNamesTheStepThatWorks(t *testing.T) {
	needRoot(t)
	dir := t.TempDir()
	server, err := gofs.Mount(dir, &refusedTop{}, &gofs.Options{MountOptions: fuse.MountOptions{DirectMountStrict: true}})
	must(t, err)
	defer func() { must(t, syscall.Unmount(dir, syscall.MNT_DETACH)); server.Wait() }()
	if err := mount.Restart(t.Context(), dir); err == nil || !strings.Contains(err.Error(), "Send SIGUSR1") {
		t.Errorf("the restart gives %v", err)
	}
}
