package fusedev

import (
	"errors"
	"fmt"
	"os"
	"strconv"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/internal/frontend/mount/thread"
)

// From Linux 6.9 on, the reply to an open may name a backing file, to which the kernel then passes mmap. See
// Documentation/filesystems/fuse-passthrough.rst.

const (
	// These are FUSE_DEV_IOC_BACKING_OPEN and FUSE_DEV_IOC_BACKING_CLOSE.
	backingOpen  = 1<<30 | unsafe.Sizeof(fuse.BackingMap{})<<16 | 229<<8 | 1
	backingClose = 1<<30 | 4<<16 | 229<<8 | 2

	hiddenCapabilities = fuse.CAP_ASYNC_READ | fuse.CAP_EXPLICIT_INVAL_DATA | fuse.CAP_PARALLEL_DIROPS | fuse.CAP_MAX_PAGES
)

// BackingID names a backing file in the reply to an open.
type BackingID = int32

// PassesThrough reports whether the kernel has agreed to take backing files.
func (c *Conn) PassesThrough() bool { return c.inbox.shared.flags.Load()&fuse.CAP_PASSTHROUGH != 0 }

// AddBacking has the kernel keep an open file until RemoveBacking, or until the connection ends. It needs CAP_SYS_ADMIN.
func (c *Conn) AddBacking(fd int) (BackingID, error) {
	id, _, errno := unix.Syscall(unix.SYS_IOCTL, uintptr(c.fd), backingOpen, uintptr(unsafe.Pointer(&fuse.BackingMap{Fd: int32(fd)})))
	if errno != 0 {
		return 0, fmt.Errorf("register a backing file: %w", errno)
	}
	return BackingID(id), nil
}

// RemoveBacking does not block.
func (c *Conn) RemoveBacking(id BackingID) error {
	return unix.IoctlSetPointerInt(c.fd, backingClose, int(id))
}

// MarkBacked records that opens will name backing files, so that no program takes the connection over that would not serve those.
func (in *Inbox) MarkBacked() { in.shared.version.Store(backedInboxVersion) }

// IsBacked reports whether any process has called MarkBacked.
func (in *Inbox) IsBacked() bool { return in.shared.version.Load() == backedInboxVersion }

// OpenDevice returns a device for MountHidden.
func OpenDevice() (*os.File, error) {
	fd, err := unix.Open(device, unix.O_RDWR|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, fmt.Errorf("open %s: %w", device, err)
	}
	return os.NewFile(uintptr(fd), device), nil
}

// MountHidden mounts a file system on no folder, and returns an O_PATH descriptor of its root. The file system ends once
// neither that nor any of its files is open. The kernel checks no permissions on it, and it cannot use ReplyCached.
func MountHidden(device *os.File, opts Options) (c *Conn, root int, err error) {
	c = newConn(device, opts)
	root, err = c.mountDetached(func(setup int) error {
		err := unix.FsconfigSetFlag(setup, "allow_other")
		for name, value := range map[string]string{
			"source": opts.Source, "rootmode": strconv.FormatUint(unix.S_IFDIR, 8), "user_id": "0", "group_id": "0", "max_read": strconv.Itoa(MaxIO),
		} {
			err = errors.Join(err, unix.FsconfigSetString(setup, name, value))
		}
		return err
	})
	if err != nil {
		return nil, 0, err
	}
	var number uint64
	if err = c.handshake(hiddenCapabilities); err == nil {
		number, err = thread.DeviceOf(fmt.Sprint("/proc/self/fd/", root))
	}
	if err != nil {
		return nil, 0, errors.Join(err, unix.Close(root))
	}
	c.inbox.shared.device.Store(number)
	c.tuneReadAhead()
	return c, root, nil
}

// ResumeHidden is Resume for what MountHidden has made.
func ResumeHidden(device *os.File, from Succession, opts Options) (c *Conn, root int, err error) {
	if c, err = resume(device, from, opts); err == nil {
		root, err = c.mountAgain()
	}
	return c, root, err
}
