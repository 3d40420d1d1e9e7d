package fusedev

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"time"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"
)

// Jobs that find the mount point bare write their frames to the local disk. So a dead mount stays, failing every call,
// and root's next mount covers it. Only an order to unmount takes either away.

const (
	answerWait = 5 * time.Second

	abortChecks     = 20
	abortCheckEvery = 25 * time.Millisecond
)

// Prepare checks that dir can be mounted on, and returns its real path.
func Prepare(dir string) (string, error) {
	if _, err := os.Stat(device); err != nil {
		return "", fmt.Errorf("FUSE is not available (load the fuse module, or give the container the device): %w", err)
	}
	// Unlike stat, this asks nothing of a mount on the folder.
	folder, err := unix.Open(dir, unix.O_PATH|unix.O_DIRECTORY|unix.O_CLOEXEC, 0)
	switch {
	case errors.Is(err, unix.ENOENT):
		return "", fmt.Errorf("the folder %s does not exist: create it first", dir)
	case errors.Is(err, unix.ENOTDIR):
		return "", fmt.Errorf("%s is not a folder", dir)
	case err != nil:
		return "", fmt.Errorf("cannot mount on %s: %w", dir, err)
	}
	defer unix.Close(folder)
	if dir, err = os.Readlink(fmt.Sprint("/proc/self/fd/", folder)); err != nil {
		return "", err
	}
	if !showsFUSE(dir) {
		return dir, nil
	}
	dead := make(chan bool, 1)
	go func() { dead <- IsDead(dir) }()
	select {
	case isDead := <-dead:
		if !isDead {
			return "", fmt.Errorf("%s is already mounted: unmount it first", dir)
		}
		if !mountsAsRoot() {
			// fusermount3 refuses such a folder, and to clear it first would bare it under jobs that are still running.
			return "", fmt.Errorf("%s has a dead mount, which only root can mount over: end the programs that use it, "+
				"since they would write to the local disk, and then run %s -u -z on it", dir, fusermount)
		}
		return dir, nil
	case <-time.After(answerWait):
		return "", fmt.Errorf("the mount on %s does not answer: resume its process, or run umount -f -l on it", dir)
	}
}

// mountsOn returns those on a real path, the lowest first.
func mountsOn(dir string) []*mountinfo.Info {
	mounts, _ := mountinfo.GetMounts(func(m *mountinfo.Info) (skip, stop bool) { return m.Mountpoint != dir, false }) // a mount needs /proc anyway
	return mounts
}

func isFUSE(m *mountinfo.Info) bool { return strings.HasPrefix(m.FSType, "fuse") }

func showsFUSE(dir string) bool {
	top := TopMount(dir)
	return top != nil && isFUSE(top)
}

func deviceOf(m *mountinfo.Info) uint64 { return unix.Mkdev(uint32(m.Major), uint32(m.Minor)) }

// TopMount returns the mount that shows at a real path, or nil if that is no mount point.
func TopMount(dir string) *mountinfo.Info {
	if mounts := mountsOn(dir); len(mounts) > 0 {
		return mounts[len(mounts)-1]
	}
	return nil
}

// IsDead reports whether a folder shows a mount that no process serves. It asks with statfs, which unlike stat is never
// answered from the kernel's cache.
func IsDead(dir string) bool { return errors.Is(unix.Statfs(dir, new(unix.Statfs_t)), unix.ENOTCONN) }

// showsDeadMount is IsDead for the mount's own folder.
func (c *Conn) showsDeadMount() bool {
	folder, err := c.walk(c.dir, answerWait)
	if err != nil {
		return false
	}
	defer unix.Close(folder)
	return IsDead(fmt.Sprint("/proc/self/fd/", folder))
}

func unmount(dir string, evenIfBusy bool) error {
	switch root := os.Geteuid() == 0; {
	case root && evenIfBusy:
		return unix.Unmount(dir, unix.MNT_FORCE|unix.MNT_DETACH)
	case root:
		return unix.Unmount(dir, 0)
	case evenIfBusy:
		return run(exec.Command(fusermount, "-u", "-z", "--", dir))
	}
	return run(exec.Command(fusermount, "-u", "--", dir))
}

// beforeUnmounting lets a test put another mount on the folder.
var beforeUnmounting = func() {}

// Unmount takes the mount away, unless it has been detached. If programs still use it, they get errors from then on.
func (c *Conn) Unmount() (wasBusy bool, err error) {
	if !c.isListed() { // it was detached, and the folder may be another mount's by now
		return true, nil
	}
	if os.Geteuid() == 0 { // A user's helper takes only a path.
		if root, ok := c.openRootAt(c.dir, answerWait); ok {
			beforeUnmounting()
			return c.unmountBy(root)
		}
	}
	if !c.isAt(c.dir) {
		return true, nil
	}
	if unmount(c.dir, false) == nil {
		return false, nil
	}
	return true, unmount(c.dir, true)
}

// unmountBy closes a descriptor of the mount's root. Unlike the folder's path, that leads to no later mount.
func (c *Conn) unmountBy(root int) (wasBusy bool, _ error) {
	err := unix.Unmount(fmt.Sprint("/proc/self/fd/", root), unix.MNT_DETACH)
	if _ = unix.Close(root); err != nil && c.isListed() {
		return true, err
	}
	device := []unix.PollFd{{Fd: int32(c.fd)}}
	hasEnded := func() bool {
		_, err := unix.Poll(device, 0)
		return err == nil && device[0].Revents&unix.POLLERR != 0
	}
	if hasEnded() { // That descriptor was its last use.
		return false, nil
	}
	if abort, err := openAbort(c.Device()); err == nil { // The connection otherwise ends with this process.
		defer abort.Close()
		if !hasEnded() { // or else the device may be another mount's by now
			_, _ = abort.WriteString("1")
		}
	}
	return true, nil
}

// Abort ends a device's connection.
func Abort(device uint64) error {
	abort, err := openAbort(device)
	if err != nil {
		return err
	}
	_, err = abort.WriteString("1")
	return errors.Join(err, abort.Close())
}

// openAbort returns a file whose first write ends the connection that has a device now, and no later one with the same number.
// It mounts the control file system for itself, since /sys/fs/fuse/connections is often empty.
func openAbort(device uint64) (*os.File, error) {
	setup, err := unix.Fsopen("fusectl", unix.FSOPEN_CLOEXEC)
	if err != nil {
		return nil, err
	}
	defer unix.Close(setup)
	if err := unix.FsconfigCreate(setup); err != nil {
		return nil, err
	}
	control, err := unix.Fsmount(setup, unix.FSMOUNT_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	defer unix.Close(control)
	return os.OpenFile(fmt.Sprintf("/proc/self/fd/%d/%d/abort", control, unix.Minor(device)), os.O_WRONLY, 0)
}

// ClearCovered follows an unmount, and takes away the dead mounts that this one had covered. It asks nothing of any
// other mount that is there by now, since that may hang.
func (c *Conn) ClearCovered() error {
	covered := c.inbox.shared.covered.Load()
	if top := TopMount(c.dir); covered == 0 || top == nil || deviceOf(top) != covered {
		return nil
	}
	for c.showsDeadMount() {
		if err := unmount(c.dir, true); err != nil {
			return fmt.Errorf("clear the dead mount on %s: %w", c.dir, err)
		}
	}
	return nil
}

// Aborted reports whether a connection that has ended has left a dead mount, as it does unless it was unmounted.
func (c *Conn) Aborted() bool {
	// umount -f aborts first, and takes the mount away a moment later.
	for range abortChecks {
		if !c.isListed() {
			return false
		}
		time.Sleep(abortCheckEvery)
	}
	return true
}

// isListed reports whether the table of mounts has this one on its folder. Unlike a walk, that starts no automount.
func (c *Conn) isListed() bool {
	return slices.ContainsFunc(mountsOn(c.dir), func(m *mountinfo.Info) bool { return deviceOf(m) == c.Device() })
}

// WatchUnmount returns a cheap test of whether the table of mounts has changed since the last one, and lacks this mount.
func (c *Conn) WatchUnmount() (unmounted func() bool, stop func()) {
	table, _ := unix.Open("/proc/self/mountinfo", unix.O_RDONLY|unix.O_CLOEXEC, 0) // poll ignores -1
	return func() bool {
		changed, _ := unix.Poll([]unix.PollFd{{Fd: int32(table), Events: unix.POLLPRI}}, 0)
		return changed > 0 && !c.isListed()
	}, func() { _ = unix.Close(table) }
}
