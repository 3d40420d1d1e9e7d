package mount_test

import (
	"fmt"
	"os"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/frontend/mount"
)

// openerByHandle returns a function that opens and closes what a name now stands for. The kernel keeps the inode meanwhile, as it
// does for a while after any look-up.
func (f folder) openerByHandle(name string) func() error {
	needRoot(f.t)
	f.open(name, unix.O_PATH)
	handle, _, err := unix.NameToHandleAt(unix.AT_FDCWD, f.path(name), 0)
	must(f.t, err)
	top := f.open(".", os.O_RDONLY)
	return func() error {
		fd, err := unix.OpenByHandleAt(int(top.Fd()), handle, unix.O_RDONLY|unix.O_CLOEXEC)
		if err != nil {
			return err
		}
		return unix.Close(fd)
	}
}

// openReplacedByHandle has b open a file by its handle, after a has published another under its name.
func openReplacedByHandle(a, b folder) error {
	a.write("texture", "old")
	open := b.openerByHandle("texture")
	must(a.t, open())
	a.write("texture.new", "new")
	must(a.t, a.rename("texture.new", "texture"))
	return open()
}

func TestAReplacedFilesHandleIsStaleOnAnotherMountAtOnce(t *testing.T) {
	a, b := twoMounts(t)
	wantError(t, openReplacedByHandle(a, b), unix.ESTALE)
}

func TestWithoutItsRuleAReplacedFilesHandleStillOpens(t *testing.T) {
	a, b := twoMounts(t, mount.RuleStaleHandles)
	must(t, openReplacedByHandle(a, b))
}

func TestARemovedFoldersHandleIsStaleOnAnotherMountAtOnce(t *testing.T) {
	a, b := twoMounts(t)
	a.mkdirs("shot")
	open := b.openerByHandle("shot")
	must(t, open())
	must(t, unix.Rmdir(a.path("shot")))
	wantError(t, open(), unix.ESTALE)
}

func TestAHandleLastsUntilItsFilesLastNameIsRemoved(t *testing.T) {
	a, b := twoMounts(t)
	a.write("first", "old")
	must(t, os.Link(a.path("first"), a.path("second")))
	open, held := b.openerByHandle("first"), b.open("first", unix.O_PATH)
	must(t, os.Remove(a.path("first")))
	must(t, open())
	must(t, os.Remove(a.path("second")))
	wantError(t, open(), unix.ESTALE)

	content, err := os.ReadFile(fmt.Sprint("/proc/self/fd/", held.Fd()))
	must(t, err)
	wantEqual(t, "what a descriptor still leads to", string(content), "old")
}
