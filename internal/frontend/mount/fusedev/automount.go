package fusedev

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"
)

// While an automounter mounts or expires a folder, the kernel holds everybody else who walks there, and the automounter may be
// waiting for this process. A walk after the expiry would have the folder mounted again. So a mount below autofs walks only
// through the kernel's cache, which fails where it would have to wait (autofs_d_manage in fs/autofs/root.c).

const (
	resolveCached  = 0x20 // RESOLVE_CACHED
	walkAgainAfter = 10 * time.Millisecond
)

// IsAutomounted reports whether the nearest mount on or above a real path is autofs. A direct map has it on the folder, and
// an indirect one above.
func IsAutomounted(dir string, mounts []*mountinfo.Info) bool {
	for dir = filepath.Clean(dir); dir != filepath.Dir(dir); dir = filepath.Dir(dir) {
		for _, m := range slices.Backward(mounts) {
			if m.Mountpoint == dir {
				return m.FSType == "autofs"
			}
		}
	}
	return false
}

// mayExpire reports whether an automounter may have made this process's mount on a real path, or one on the way there.
func mayExpire(dir string) bool {
	if dir == "" || os.Geteuid() != 0 {
		return false
	}
	mounts, _ := mountinfo.GetMounts(mountinfo.FSTypeFilter("autofs")) // A mount needs /proc anyway.
	return IsAutomounted(dir, mounts)
}

// walk returns an O_PATH descriptor of a mount point. If an automounter is in the way, it tries again for a while, for as
// long as a FUSE mount is there.
func (c *Conn) walk(path string, patience time.Duration) (int, error) {
	const flags = unix.O_PATH | unix.O_DIRECTORY | unix.O_CLOEXEC
	if !c.mayExpire {
		return unix.Open(path, flags, 0)
	}
	for start := time.Now(); ; time.Sleep(walkAgainAfter) {
		fd, err := unix.Openat2(unix.AT_FDCWD, path, &unix.OpenHow{Flags: flags, Resolve: resolveCached})
		if !errors.Is(err, unix.EAGAIN) || time.Since(start) >= patience || !showsFUSE(path) {
			return fd, err
		}
	}
}
