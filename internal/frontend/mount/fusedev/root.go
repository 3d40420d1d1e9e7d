package fusedev

import (
	"errors"
	"os"
	"strconv"
	"time"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/base/rule"
)

// A file system outlives its place in the tree: after umount -l, and in bind mounts after a plain umount. Another may
// have been mounted on its folder since.

// RuleMountAgain is what lets root's mount reach its own files wherever it has gone.
var RuleMountAgain = rule.Declare("a mount that has left its folder makes another mount of itself")

// ErrNoWayIn means that a user's mount is in no folder that this process can see.
var ErrNoWayIn = errors.New("the mount has been detached, and only root's can then reach its own files")

// OpenRoot returns an O_PATH descriptor of the root of this very mount. It makes no request. While that is open, umount fails.
func (c *Conn) OpenRoot() (int, error) {
	if !c.ShunsDir.Load() {
		if root, ok := c.openRootAt(c.dir, 0); ok {
			return root, nil
		}
	}
	if os.Geteuid() == 0 && RuleMountAgain.Kept() {
		if root, err := c.OpenRootApart(); err == nil {
			return root, nil
		}
	}
	c.way.Lock()
	defer c.way.Unlock()
	if root, ok := c.openRootAt(c.way.path, 0); ok {
		return root, nil
	}
	if time.Since(c.way.missedAt) > time.Second {
		mounts, _ := mountinfo.GetMounts(func(m *mountinfo.Info) (skip, stop bool) {
			return FolderOf(m) != "/" || deviceOf(m) != c.Device(), false
		})
		for _, m := range mounts {
			if root, ok := c.openRootAt(m.Mountpoint, time.Second); ok {
				c.way.path = m.Mountpoint
				return root, nil
			}
		}
		c.way.missedAt = time.Now()
	}
	return 0, ErrNoWayIn
}

func (c *Conn) openRootAt(path string, patience time.Duration) (root int, ok bool) {
	root, err := c.walk(path, patience)
	if err != nil {
		return 0, false
	}
	var stat unix.Statx_t
	if unix.Statx(root, "", unix.AT_EMPTY_PATH|unix.AT_STATX_DONT_SYNC, unix.STATX_INO, &stat) != nil || unix.Mkdev(stat.Dev_major, stat.Dev_minor) != c.Device() ||
		stat.Ino != uint64(RootID) && stat.Ino != c.rootIno { // one of its folders may be bound there
		_ = unix.Close(root)
		return 0, false
	}
	return root, true
}

// mountAgain makes a mount of the same file system that is in no tree, and ends with its descriptors. The kernel finds the
// file system by its device (fuse_get_tree in fs/fuse/inode.c).
func (c *Conn) mountAgain() (int, error) { return c.mountDetached(func(int) error { return nil }) }

// OpenRootApart is OpenRoot on such a mount, which only root can make. It is not in the way of umount.
func (c *Conn) OpenRootApart() (int, error) {
	root, err := c.mountAgain()
	if err != nil {
		return 0, err
	}
	return c.enterTop(root)
}

// mountDetached returns the root of a new mount of the device, whose other options configure sets.
func (c *Conn) mountDetached(configure func(setup int) error) (int, error) {
	setup, err := unix.Fsopen("fuse", unix.FSOPEN_CLOEXEC)
	if err != nil {
		return 0, err
	}
	defer func() { _ = unix.Close(setup) }()
	if err := errors.Join(unix.FsconfigSetString(setup, "fd", strconv.Itoa(c.fd)), configure(setup), unix.FsconfigCreate(setup)); err != nil {
		return 0, err
	}
	return unix.Fsmount(setup, unix.FSMOUNT_CLOEXEC, unix.MOUNT_ATTR_NOSUID|unix.MOUNT_ATTR_NODEV)
}
