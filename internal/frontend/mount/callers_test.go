package mount_test

import (
	"os"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/frontend/mount"
)

// The mount still takes the caller for the folder's owner, and so leaves its groups out. Others may write there, but that group may not.
func TestAGroupThatIsShutOutStaysOutOfAFolderThatWasItsMembers(t *testing.T) {
	needRoot(t)
	a, b := twoMounts(t, mount.RuleNoGates)
	const user, group = 1234, 5678
	a.mkdirs("dir")
	a.write("dir/frame", "")
	must(t, os.Chown(a.path("dir"), user, user))
	finish := b.heldUp(mount.AtChange, "frame", func() error {
		return as(user, user, []int{group}, func() error { return unix.Unlink(b.path("dir/frame")) })
	})
	must(t, os.Chown(a.path("dir"), 0, group))
	must(t, os.Chmod(a.path("dir"), 0o757))
	wantError(t, finish(), unix.EACCES)
}

func TestRootChangesItsOwnFolderThatHasNoWritePermission(t *testing.T) {
	needRoot(t)
	a, b := twoMounts(t)
	must(t, os.Mkdir(b.path("dir"), 0o555))
	b.write("dir/draft", "text")
	must(t, b.rename("dir/draft", "dir/frame"))
	a.wantContent("dir/frame", "text")
	must(t, os.Remove(b.path("dir/frame")))
}

// The mount's own chmod leaves the name its timeout, so the other's rename must still wait that out.
func TestARenameWaitsOutABusyFoldersNameAfterItsMountsChmod(t *testing.T) {
	a, b := twoMounts(t, mount.RuleShortFolderTimeout, mount.RuleFollow)
	a.mkdirs("old")
	for range 50 {
		b.stat("old")
	}
	must(t, os.Chmod(b.path("old"), 0o750))
	must(t, a.rename("old", "new"))
	b.wantAbsent("old")
}
