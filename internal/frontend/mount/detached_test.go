package mount_test

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/frontend/mount"
	"github.com/shoal-fs/shoal/internal/frontend/mount/fusedev"
)

// detach takes a mount away from its folder, as umount -l does. The result is for the programs that are still inside.
func (f folder) detach() folder {
	if os.Geteuid() != 0 {
		f.t.Skip("only root can call umount")
	}
	f.root = fmt.Sprint("/proc/self/fd/", f.open(".", unix.O_PATH).Fd())
	must(f.t, unix.Unmount(f.dir, unix.MNT_DETACH))
	return f
}

func TestADetachedMountLowersItsSizes(t *testing.T) {
	a, b := twoMounts(t, mount.RulePromptReads)
	b = b.detach()
	startMountOn(t, b.dir) // which its own calls must not reach
	wantEqual(t, "the wrong sizes", wrongAfterResizes(a, b), 0)
}

// A user's mount cannot make another mount of itself.
func TestAMountThatCannotReachItselfPadsNoCopy(t *testing.T) {
	a, b := twoMounts(t, mount.RulePromptReads, fusedev.RuleMountAgain)
	b = b.detach()
	a.write("file", strings.Repeat("x", 500_000))
	held := b.open("file", os.O_RDONLY)
	must(t, os.Truncate(a.path("file"), 100))
	if copied, err := sent(held); !errors.Is(err, unix.EIO) {
		must(t, err)
		wantEqual(t, "the length of a copy", len(copied), 100)
	}
}
